package grouping

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/scte35"
)

// cueLog notes each cue: its section, its time in seconds, how far its number is above that, and when it was sent.
type cueLog struct {
	now, seq int64
	sent     []string
}

func (*cueLog) Made(int64, time.Time)    {}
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
	of := func(events ...scte35.Event) scte35.Cue { return scte35.Cue{Kind: events[0].Kind, Events: events} }
	one, signalled := scte35.EventID{Number: 1}, scte35.EventID{Number: 1, Segmentation: true}
	out := func(id uint32) scte35.Cue { return of(scte35.Event{Kind: scte35.Out, ID: scte35.EventID{Number: id}}) }
	in, short := of(scte35.Event{Kind: scte35.In, ID: one}), of(scte35.Event{Kind: scte35.Out, ID: one, Duration: 5 * time.Second})
	cancel := of(scte35.Event{Kind: scte35.Other, ID: one, Cancel: true})
	start, drop := scte35.Event{Kind: scte35.Out, ID: signalled, Type: 0x34}, scte35.Event{Kind: scte35.Other, ID: signalled, Cancel: true}
	advert := scte35.Event{Kind: scte35.Out, ID: signalled, Type: 0x30}
	programme := scte35.Event{Kind: scte35.Other, ID: scte35.EventID{Number: 2, Segmentation: true}, Type: 0x10}
	_, dropped := of(drop).Cancellations()
	for name, c := range map[string]struct {
		cues []announced
		want string
	}{
		"repeats, before and after":      {[]announced{{2, 10, "a", out(1)}, {4, 10, "a", out(1)}, {8, 10, "b", out(1)}, {12, 10, "a", out(1)}}, "b 1010+0 sent 9.5"},
		"only the last repeat is seen":   {[]announced{{8, 10, "b", out(1)}}, "b 1010+0 sent 9.5"},
		"announced out of order":         {[]announced{{2, 20, "in", in}, {3, 10, "out", out(1)}}, "out 1010+0 sent 9.5, in 1020+0 sent 19.5"},
		"two at one time":                {[]announced{{2, 10, "in", in}, {2, 10, "out", out(2)}}, "in 1010+0 sent 9.5, out 1010+1 sent 9.5"},
		"moved a little":                 {[]announced{{2, 10, "a", out(1)}, {3, 12, "b", out(1)}}, "b 1012+0 sent 11.5"},
		"one ID for every break":         {[]announced{{2, 10, "a", out(1)}, {3, 40, "b", out(1)}}, "a 1010+0 sent 9.5, b 1040+0 sent 39.5"},
		"cancelled in time":              {[]announced{{2, 10, "a", out(1)}, {3, 0, "no", cancel}, {4, 0, "no", cancel}}, "no 1010+0 sent 9.5"},
		"cancelled, and never heard of":  {[]announced{{3, 0, "no", cancel}, {4, 0, "no", cancel}}, "no 1003+0 sent 3"},
		"cancelled just in time":         {[]announced{{2, 10.25, "a", out(1)}, {10, 0, "no", cancel}}, "a 1010.25+0 sent 9.8, no 1010.25+1 sent 10"},
		"cancelled with its end":         {[]announced{{2, 10, "a", out(1)}, {2, 40, "in", in}, {3, 0, "no", cancel}}, "no 1010+0 sent 9.5"},
		"cancelled, and announced again": {[]announced{{2, 10, "a", out(1)}, {3, 0, "no", cancel}, {4, 10, "a", out(1)}, {5, 10, "a", out(1)}}, "no 1008+0 sent 7.5, a 1010+0 sent 9.5"},
		"cancelled, and put off":         {[]announced{{2, 10, "a", out(1)}, {3, 0, "no", cancel}, {4, 14, "b", out(1)}}, "no 1010+0 sent 9.5, b 1014+0 sent 13.5"},
		"one ID in both commands":        {[]announced{{2, 10, "a", out(1)}, {2, 10, "b", of(start)}, {2, 10, "c", of(advert)}}, "a 1010+0 sent 9.5, b 1010+1 sent 9.5, c 1010+2 sent 9.5"},
		"one of those is cancelled":      {[]announced{{2, 10, "a", out(1)}, {2, 11, "b", of(start)}, {3, 0, "no", cancel}}, "no 1010+0 sent 9.5, b 1011+0 sent 10.5"},
		"one of two events is cancelled": {[]announced{{2, 10, "a", of(start, programme)}, {3, 10, "no", of(drop)}}, "a 1010+0 sent 9.5, no 1010+1 sent 9.5"},
		"cancelled beside another event": {[]announced{{2, 30, "a", of(start)}, {3, 10, "b", of(drop, programme)}, {4, 10, "b", of(drop, programme)}}, "b 1010+0 sent 9.5, " + string(dropped) + " 1030+0 sent 29.5"},
		"short breaks with one ID":       {[]announced{{4, 12, "a", short}, {10, 18, "b", short}}, "a 1012+0 sent 11.5, b 1018+0 sent 17.5"},
		"those, each with its end":       {[]announced{{1, 12, "a", out(1)}, {2, 16, "x", in}, {3, 16, "b", out(1)}, {4, 20, "y", in}}, "a 1012+0 sent 11.5, x 1016+0 sent 15.5, b 1016+1 sent 15.5, y 1020+0 sent 19.5"},
		"cancelled too late":             {[]announced{{2, 10, "a", out(1)}, {11, 0, "no", cancel}}, "a 1010+0 sent 9.5, no 1011+0 sent 11"},
		"immediate, and used again":      {[]announced{{2, 0, "a", out(1)}, {3, 0, "a", out(1)}, {30, 0, "a", out(1)}}, "a 1002+0 sent 2, a 1030+0 sent 30"},
		"on another timeline":            {[]announced{{2, 5000, "a", out(1)}, {3, 10, "b", out(2)}}, "b 1010+0 sent 9.5"},
	} {
		var log bytes.Buffer
		sent := new(cueLog)
		q := cues{runs: &runClock{}, out: sent, counts: new(Counts), log: slog.New(slog.NewTextHandler(&log, nil))}
		for ; sent.now < 60*wrapRate; sent.now += wrapRate / 10 {
			for _, a := range c.cues {
				if a.cue.Timed = a.at > 0; int64(a.when*wrapRate) == sent.now {
					q.add(cue{Cue: a.cue, at: int64(cmp.Or(a.at, a.when) * wrapRate), section: []byte(a.section)})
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
