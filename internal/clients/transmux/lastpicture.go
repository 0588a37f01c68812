package transmux

import (
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// pictureOverdue is how far sound goes on past a group's last picture before that is published with no wait for the next.
// Sound may trail its picture by 0.7 s, and the group must still fit a default budget.
const pictureOverdue = 400 * time.Millisecond

// gop follows a track's pictures since its latest keyframe. Each waits for the next, which shows its end and its length.
// If the encoder leaves out the next GOP, the last would wait until its group was too old.
type gop struct {
	start, end time.Duration // decode times
	step       time.Duration // the length of the latest picture, or 0 once they have been uneven
	heard      time.Duration // how much sound has come since
}

func (g *gop) take(s fmp4.Sample) {
	dts, step := s.Track.Time(s.DTS), s.Length()
	if s.Key {
		g.start = dts
	} else if s.Lost || (step-g.step).Abs() > g.step/4 {
		step = 0
	}
	g.end, g.step, g.heard = dts+s.Length(), step, 0
}

// overdue reports whether the picture that waits fills a group by both time and count, and sound has long gone on without another.
func (g *gop) overdue(group, sound time.Duration) bool {
	return (g.end+g.step-g.start-group).Abs() < g.step/2 && min(sound-g.end, g.heard) > g.step+pictureOverdue
}

// hear takes a block of sound.
func (f *Feed) hear(s fmp4.Sample) {
	f.sound = s.PTS()
	for _, t := range f.tracks {
		t.gop.heard += s.Length()
	}
}

// flushOverdue emits the last picture of each group whose next is overdue.
func (f *Feed) flushOverdue() {
	for _, t := range f.tracks {
		if t.video && t.listed && t.gop.overdue(f.cfg.Group, f.sound) && (f.ts == nil || f.ts.ended(t)) {
			t.pictures.Flush()
		}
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
