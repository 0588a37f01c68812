package grouping

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/format/scte35"
)

// cueLog notes each cue: its section, its time in seconds, how far its number is above that, and when it was sent.
type cueLog struct {
	now, seq int64
	sent     []string
}

func (l *cueLog) Begin(seq uint64) error { l.seq = int64(seq); return nil }
func (l *cueLog) Finish() error          { return nil }
func (l *cueLog) Write(at int64, section []byte) error {
	l.sent = append(l.sent, fmt.Sprintf("%s %g+%d sent %g", section, float64(at)/wrapRate, l.seq-at, float64(l.now)/wrapRate))
	return nil
}

func TestACueIsSentOnceJustBeforeItsPicture(t *testing.T) {
	type announced struct {
		when, at float64 // in seconds; at is 0 for a cue that is immediate
		section  string
		cue      scte35.Cue
	}
	out := func(id uint32) scte35.Cue { return scte35.Cue{Kind: scte35.Out, ID: id, HasID: true} }
	in := scte35.Cue{Kind: scte35.In, ID: 1, HasID: true}
	cancel := scte35.Cue{Kind: scte35.Other, ID: 1, HasID: true, Cancel: true}
	for name, c := range map[string]struct {
		cues []announced
		want string
	}{
		"repeats, before and after":    {[]announced{{2, 10, "a", out(1)}, {4, 10, "a", out(1)}, {8, 10, "b", out(1)}, {12, 10, "a", out(1)}}, "b 1010+0 sent 9.5"},
		"only the last repeat is seen": {[]announced{{8, 10, "b", out(1)}}, "b 1010+0 sent 9.5"},
		"announced out of order":       {[]announced{{2, 20, "in", in}, {3, 10, "out", out(1)}}, "out 1010+0 sent 9.5, in 1020+0 sent 19.5"},
		"two at one time":              {[]announced{{2, 10, "in", in}, {2, 10, "out", out(2)}}, "in 1010+0 sent 9.5, out 1010+1 sent 9.5"},
		"moved a little":               {[]announced{{2, 10, "a", out(1)}, {3, 12, "b", out(1)}}, "b 1012+0 sent 11.5"},
		"one ID for every break":       {[]announced{{2, 10, "a", out(1)}, {3, 40, "b", out(1)}}, "a 1010+0 sent 9.5, b 1040+0 sent 39.5"},
		"cancelled in time":            {[]announced{{2, 10, "a", out(1)}, {3, 0, "no", cancel}, {4, 0, "no", cancel}}, ""},
		"cancelled too late":           {[]announced{{2, 10, "a", out(1)}, {11, 0, "no", cancel}}, "a 1010+0 sent 9.5, no 1011+0 sent 11"},
		"immediate, and used again":    {[]announced{{2, 0, "a", out(1)}, {3, 0, "a", out(1)}, {30, 0, "a", out(1)}}, "a 1002+0 sent 2, a 1030+0 sent 30"},
		"on another timeline":          {[]announced{{2, 5000, "a", out(1)}, {3, 10, "b", out(2)}}, "b 1010+0 sent 9.5"},
	} {
		var log bytes.Buffer
		sent := new(cueLog)
		q := cues{runs: &runClock{}, out: sent, counts: new(Counts), log: slog.New(slog.NewTextHandler(&log, nil))}
		for ; sent.now < 60*wrapRate; sent.now += wrapRate / 10 {
			for _, a := range c.cues {
				if a.cue.Timed = a.at > 0; int64(a.when*wrapRate) == sent.now {
					q.add(cue{a.cue, int64(cmp.Or(a.at, a.when) * wrapRate), []byte(a.section)})
				}
			}
			if err := q.sendUpTo(sent.now, 1000*wrapRate); err != nil {
				t.Fatal(err)
			}
		}
		if got := strings.Join(sent.sent, ", "); got != c.want || (log.Len() > 0) != (name == "on another timeline") {
			t.Errorf("%s: got %q, want %q; the log has %q", name, got, c.want, &log)
		}
	}
}
