package dating

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

// A birth is when a group's first frame was due, which is once the time that the frame covers is over.
// So sources in step have different births if their frame rates differ. The splicer moves the
// births of a source with long frames back, to where they would be with frames of longFrame.
const longFrame = 100 * time.Millisecond

// shiftOf returns how far a report's cover moves its births back.
func shiftOf(r *wire.Report) time.Duration { return max(r.Cover-longFrame, 0) }

// Rebased returns c's latest report with its birth moved back, and notes by how much.
func (e *Edge) Rebased(c *Feed) wire.Report {
	r := *c.Hold.Report()
	if r.Life == 0 {
		return r
	}
	if r.Basis != media.Declared && e.Kind() == Other {
		r.Cover, c.Shift = 0, 0 // a caption covers no time before it is sent, however evenly they come
		return r
	}
	if c.Shift = shiftOf(&r); c.Shift == 0 && !c.sendsAtOnce {
		return r // as for any source of ordinary frames
	}
	compared, atOnce := false, false
	for _, other := range e.Feeds {
		switch its := other.Hold.Report(); {
		case !r.Steady || r.Cover == 0 || its.Cover == 0 || its.State != wire.Live:
		case other.Source == c.Source:
		case its.Cover == r.Cover:
			compared = true // an equal one takes back what a passing cover showed
		case its.Cover < r.Cover:
			trails := r.Born.Sub(its.Born.Add(e.Stride.Span(its.Head, r.Head, r.Period)))
			compared, atOnce = true, atOnce || trails.Abs() <= InStep && r.Cover-its.Cover-trails > InStep
		}
	}
	// All paths to a source set the same clock, so they share the finding.
	for _, other := range e.Feeds {
		if other.Source == c.Source {
			if compared {
				other.sendsAtOnce = atOnce
			}
			c.sendsAtOnce = c.sendsAtOnce || other.sendsAtOnce
		}
	}
	if c.sendsAtOnce {
		c.Shift = 0
	}
	r.Born = r.Born.Add(-c.Shift)
	return r
}

// Birth returns a copy's birth, moved back as c's reports are.
func (c *Feed) Birth(g *feed.Copy) time.Time { return g.Born.Add(-c.Shift) }

// ownBirth is birth, for dating a copy. Beside a source that has a cover, only longFrame is taken off dates.
// So a source that has none, such as one that is not yet steady, has the rest of its own frame taken off here.
func (e *Edge) ownBirth(c *Feed, g *feed.Copy) time.Time {
	if c.Report.Cover == 0 && slices.ContainsFunc(e.clocks, (*Clock).givesCover) {
		if frame, known := e.frameOf(c, g); known {
			return e.birthByLater(c, g, frame).Add(-max(frame-longFrame-c.Shift, 0))
		}
	}
	return c.Birth(g)
}

// birthByLater is birth, or what a later group of the same life shows. A group of long frames
// that was whole when its ingress asked for it is dated as if its last frame had only just been made.
func (e *Edge) birthByLater(c *Feed, g *feed.Copy, frame time.Duration) time.Time {
	born := c.Birth(g)
	if k := c.Clock; frame > longFrame && e.Steady && k != nil && !k.Steady && k.Life == g.Life && k.Seq > g.Seq {
		if at, known := e.bornBy(k, g.Seq); known && at.Before(born) {
			return at
		}
	}
	return born
}

func (k *Clock) givesCover() bool { return k.covered && !k.misaligned }

// frameOf returns the time that each frame of a copy covers, if the copy shows that.
func (e *Edge) frameOf(c *Feed, g *feed.Copy) (frame time.Duration, known bool) {
	period, n := e.LikelyPeriod(), len(g.Frames)
	if !g.Whole || e.Short(c, g) || n == 0 || n == 1 && !e.Steady && (e.Period == 0 || !e.Kind().Media()) {
		return 0, false
	}
	frame = period / time.Duration(n)
	// Times of arrival fill the period whenever a source is held up. An earlier life's timescale is not known.
	if !c.Report.Unstamped && g.Life == c.Report.Life {
		frame = min(frame, max(period-c.PlayTime(g), 0))
	}
	return frame, true
}

// learnCover finds how long before its birth a group's age began.
func (e *Edge) learnCover() {
	cover := Forever
	if !e.Declared && e.Kind() == Other {
		e.Cover = 0
		return
	}
	for _, c := range e.Feeds {
		for _, g := range c.Hold.Since(e.position.Next) {
			if frame, known := e.frameOf(c, g); known && (g.Life == c.Report.Life || e.Cover == 0) {
				cover = min(cover, frame)
			}
		}
	}
	if cover < Forever {
		e.Cover = cover
	}
	// A steady count dates every source's groups, and the rest of the cover has been taken off it.
	for _, k := range e.clocks {
		if k.givesCover() && (k.Shift > 0 || e.Cover > longFrame) {
			e.Cover = longFrame
		}
	}
}
