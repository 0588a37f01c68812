package transmux

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/scte35"
)

// ReadFile returns the pictures and sound of a whole file of MPEG-TS. program is as in Config.
func ReadFile(data []byte, program int, log *slog.Logger) ([]fmp4.Sample, error) {
	var all collector
	f := newFeed(Config{Group: 2 * time.Second, Program: program, Counts: new(Counts), Log: log}, &all)
	_, err := f.Write(data)
	err = cmp.Or(err, f.end(nil))
	return all, err
}

// collector is an output that keeps its samples.
type collector []fmp4.Sample

func (c *collector) WriteAt(samples []fmp4.Sample, _ time.Time) error {
	*c = append(*c, samples...)
	return nil
}

func (*collector) Describe(string, *fmp4.Track) error     { return nil }
func (*collector) Withdraw(uint32)                        {}
func (*collector) ExpectCues() error                      { return nil }
func (*collector) Cue(_, _ int64, _ scte35.Cue, _ []byte) {}
func (*collector) ListSubtitles([]string)                 {}
func (*collector) Subtitle(fmp4.Subtitle)                 {}
func (*collector) End(bool) error                         { return nil }
