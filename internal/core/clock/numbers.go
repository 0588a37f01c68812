package clock

import (
	"cmp"
	"time"

	"github.com/hitless/hitless/internal/core/timetable"
	"github.com/hitless/hitless/internal/format/media"
)

const (
	// A declared period may be short by one part in rounding, as 2 s is for 2.005 s, and its source not fall behind for that.
	rounding = 40
	// rushedFrame is less than a picture lasts at 120 a second.
	rushedFrame = 8 * time.Millisecond
)

// beginByNumbers enters g after last, which may be nil, and returns how far it lies beyond all frames before it.
func (t *Track) beginByNumbers(now time.Time, last, g *Group) time.Duration {
	period := t.claims.Period
	if last == nil || t.numbers.Period != period || t.resumes && (g.Shifted || !t.numbers.Resume(now, g.Seq)) {
		t.numbers, last = timetable.Timetable{Period: period}, nil
	}
	t.opening.counted = t.opening.counted || last != nil && t.resumes
	switch {
	case t.word.Whole || last == nil:
		t.tick = g.First
	case g.Seq > last.Seq: // timestamps that nobody vouches for may be times of sending
		passed := media.Stride(0).Span(last.Seq, g.Seq, period)
		if last.turn = period; timetable.Keeps(g.First-last.First, passed, last.Step) {
			passed = min(max(g.First-last.First, passed), passed+passed/rounding)
		}
		t.tick += passed
	}
	expected := t.numbers.Born(g.Seq)
	if t.numbers.Begin(now, g.Seq, t.tick); !g.Stated.IsZero() {
		t.numbers.Set(g.Seq, g.Stated)
	}
	if last != nil && t.numbers.Born(g.Seq).Sub(expected) > lateAt {
		t.recount.leeway = 0 // it has been called live again
	}
	t.numbers.Frame(now, g.Seq, 0)
	return t.frameByNumbers()
}

// frameByNumbers returns how long a frame lasts by the count in a group, or 0 if that is not known.
func (t *Track) frameByNumbers() time.Duration {
	frames := t.claims.count()
	if frames == 0 {
		frames = t.filled
	}
	return t.claims.Period / time.Duration(cmp.Or(frames, media.MaxGroupFrames))
}

// endByNumbers takes a group that has ended. If it has all its frames and they came at once, the last was not made before its time.
func (t *Track) endByNumbers(g *Group) {
	if g.kind == Numbers && t.claims.Frames == 0 && g.Reach < time.Duration(g.Frames-1)*rushedFrame && len(t.rhythm.recent) > 0 && g.Frames >= t.rhythm.frames {
		t.numbers.Frame(g.Grew, g.Seq, t.lastFrame(g))
	}
	t.numbers.End()
}

// lastFrame returns how far into a whole group its last frame lies.
func (t *Track) lastFrame(g *Group) time.Duration {
	return t.claims.Period - t.claims.Period/time.Duration(max(g.Frames, 1))
}

// earliest is born, unless nobody saw g begin and its timestamps may not show how long it had been under way.
func (t *Track) earliest(g *Group, born time.Time) time.Time {
	if at := g.Grew.Add(-t.lastFrame(g)); g.kind == Numbers && g.undated && t.claims.Frames == 0 && at.Before(born) {
		return at
	}
	return born
}
