package grouping

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/scte35"
)

// cueFeed is a feed of ten pictures a second, each of which is written when the next is read.
type cueFeed struct {
	t      *testing.T
	sent   cueLog
	memory CueMemory
	source *Source
	step   int64 // by which its times are ahead of the clock
	held   int64
}

func (f *cueFeed) connect() {
	log := slog.New(slog.DiscardHandler)
	f.source = &Source{Config: Config{Counts: new(Counts), Log: log, Cues: f.memory.Of("main")}, times: &timeline{mesh: new(word), steps: steps{log: log}}}
	f.source.cues = f.source.newCues(&f.sent)
}

// playTo reads pictures up to that of some second.
func (f *cueFeed) playTo(second float64) {
	const frame = wrapRate / 10
	track := &fmp4.Track{ID: 1, Timescale: wrapRate, Codec: groupAt(0)[0].Track.Codec}
	for f.sent.now < int64(second*wrapRate) {
		f.sent.now += frame
		s := f.source
		s.times.steps.mend([]fmp4.Sample{{Track: track, DTS: f.held, Duration: frame}}, time.Unix(1, f.sent.now*1e9/wrapRate))
		s.cues.follow(&s.times.steps, track.Time(f.held))
		if err := s.cues.send(s.times); err != nil {
			f.t.Fatal(err)
		}
		f.held = f.sent.now + f.step
	}
}

func (f *cueFeed) announce(name string, inSeconds int64) {
	f.source.Cue(f.held+inSeconds*wrapRate, f.held, scte35.Cue{Kind: scte35.Other, Timed: inSeconds > 0}, []byte(name))
}

func (f *cueFeed) want(want string) {
	f.t.Helper()
	if got := strings.Join(f.sent.sent, ", "); got != want {
		f.t.Errorf("got %q, want %q", got, want)
	}
}

func TestACueKeepsItsPictureThroughAStep(t *testing.T) {
	for _, step := range []int64{-3600, -5, 20, 3600} {
		f := &cueFeed{t: t, step: 5000 * wrapRate, held: 5000 * wrapRate}
		f.connect()
		f.playTo(18)
		f.announce("before", 6)
		f.playTo(20)
		f.announce("last", 6)
		f.step += step * wrapRate
		f.playTo(20.1)
		f.announce("now", 0)
		f.announce("first", 8)
		f.playTo(40)
		f.want("now 5020.1+0 sent 20.2, before 5024+0 sent 23.5, last 5026+0 sent 25.5, first 5028.1+0 sent 27.6")
	}
}

func TestCuesOutlastTheirSendersConnection(t *testing.T) {
	f := &cueFeed{t: t}
	f.connect()
	f.playTo(10)
	f.announce("later", 12)
	f.announce("now", 0)
	f.playTo(11)
	f.connect()
	f.playTo(12)
	f.announce("now", 0)
	f.playTo(30)
	f.want("now 10+0 sent 10.1, later 22+0 sent 21.5")
}
