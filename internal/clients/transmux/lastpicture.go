package transmux

import (
	"time"

	"github.com/hitless/hitless/internal/clients/grouping"
	"github.com/hitless/hitless/internal/format/fmp4"
)

// gop follows a track's pictures since its latest keyframe. Each waits for the next, which shows its end and its length.
// If the encoder leaves out the next GOP, the last would wait until its group was too old.
type gop struct {
	start   time.Duration // a decode time
	step    time.Duration // the length of the latest picture, or 0 once they have been uneven
	overdue *time.Timer   // set while the picture that waits fills a group by both time and count
}

// follow takes a picture that a track has emitted.
func (f *Feed) follow(t *track, s fmp4.Sample) {
	g := &t.gop
	dts, step := s.Track.Time(s.DTS), s.Length()
	if s.Key {
		g.start = dts
	} else if s.Lost || (step-g.step).Abs() > g.step/4 {
		step = 0
	}
	g.stop()
	if g.step = step; (dts + 2*step - g.start - f.cfg.Group).Abs() < step/2 {
		var own *time.Timer
		own = time.AfterFunc(step+grouping.Overdue, func() {
			f.mu.Lock()
			defer f.mu.Unlock()
			if g.overdue == own {
				f.flush(t)
			}
		})
		g.overdue = own
	}
}

func (g *gop) stop() {
	if g.overdue != nil {
		g.overdue.Stop()
		g.overdue = nil
	}
}

// flush publishes a track's last picture, if all of it has come.
func (f *Feed) flush(t *track) {
	defer f.survive(&f.err)
	if f.err == nil && t.listed && (f.ts == nil || f.ts.ended(t)) {
		t.pictures.Flush()
		f.err = f.publish()
	}
}

// ended reports whether the latest packet of a track's stream is whole.
func (ts *transportStream) ended(t *track) bool {
	for pid, in := range ts.inputs {
		if in.track == t {
			return ts.demuxer.Ended(pid)
		}
	}
	return false
}
