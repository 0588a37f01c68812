package splice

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

// rebased returns c's latest report with its birth moved back, and notes by how much.
func (s *Splicer) rebased(c *candidate) wire.Report {
	r := *c.hold.Report()
	if r.Life == 0 || s.isState {
		return r
	}
	s.restoreStride(&r.Timing)
	if r.Basis != media.Declared && s.channel.kinds.isOther(s.track) {
		r.Cover, c.shift = 0, 0 // a caption covers no time before it is sent, however evenly they come
		return r
	}
	if r.Cover == 0 && r.Steady {
		r.Cover = s.coverByAnotherPath(c, &r)
	}
	c.shift = shiftOf(&r)
	compared, atOnce := false, false
	for _, other := range s.candidates {
		switch its := other.hold.Report(); {
		case !r.Steady || its.Cover == 0 || its.State != wire.Live:
		case r.Cover == 0:
			// It comes by way of a relay that gives no cover. Sources are mostly alike, and the gap shows one that is not.
			c.shift = max(c.shift, min(shiftOf(its), r.Gap-longFrame))
		case other.source != c.source && its.Cover <= r.Cover: // an equal one takes back what a passing cover showed
			trails := r.Born.Sub(its.Born.Add(s.edge.stride.Span(its.Head, r.Head, r.Period)))
			compared, atOnce = true, atOnce || trails.Abs() <= inStep && r.Cover-its.Cover-trails > inStep
		}
	}
	// All paths to a source set the same clock, so they share the finding.
	for _, other := range s.candidates {
		if other.source == c.source {
			if compared {
				other.sendsAtOnce = atOnce
			}
			c.sendsAtOnce = c.sendsAtOnce || other.sendsAtOnce
		}
	}
	if c.sendsAtOnce {
		c.shift = 0
	}
	r.Born = r.Born.Add(-c.shift)
	return r
}

// coverByAnotherPath returns the cover for a report that came without one, or 0. All paths to a source set the same clock.
func (s *Splicer) coverByAnotherPath(c *candidate, r *wire.Report) time.Duration {
	for _, other := range s.candidates {
		if its := other.hold.Report(); other.source == c.source && its.Life == r.Life && its.Cover > 0 && s.edge.stride.Next(its.Head) >= r.Head {
			start := its.Born.Add(s.edge.stride.Span(its.Head, r.Head, r.Period) - its.Cover)
			return max(r.Born.Sub(start), time.Microsecond)
		}
	}
	return 0
}

// birth returns a copy's birth, moved back as c's reports are.
func (c *candidate) birth(g *feed.Copy) time.Time { return g.Born.Add(-c.shift) }

// ownBirth is birth, for dating a copy. Beside a source that has a cover, only longFrame is taken off dates.
// So a source that has none, such as one that is not yet steady, has the rest of its own frame taken off here.
func (s *Splicer) ownBirth(c *candidate, g *feed.Copy) time.Time {
	if c.report.Cover == 0 && slices.ContainsFunc(s.edge.clocks, (*clock).givesCover) {
		if frame, known := s.frameOf(c, g); known {
			return s.birthByLater(c, g, frame).Add(-max(frame-longFrame-c.shift, 0))
		}
	}
	return c.birth(g)
}

// birthByLater is birth, or what a later group of the same life shows. A group of long frames
// that was whole when its ingress asked for it is dated as if its last frame had only just been made.
func (s *Splicer) birthByLater(c *candidate, g *feed.Copy, frame time.Duration) time.Time {
	born := c.birth(g)
	if k := c.clock; frame > longFrame && s.edge.steady && k != nil && !k.steady && k.life == g.Life && k.seq > g.Seq {
		if at, known := s.edge.bornBy(k, g.Seq); known && at.Before(born) {
			return at
		}
	}
	return born
}

func (k *clock) givesCover() bool { return k.covered && !k.misaligned }

// frameOf returns the time that each frame of a copy covers, if the copy shows that.
func (s *Splicer) frameOf(c *candidate, g *feed.Copy) (frame time.Duration, known bool) {
	e, period, n := &s.edge, s.edge.likelyPeriod(), len(g.Frames)
	if !g.Whole || s.short(c, g) || n == 0 || n == 1 && !e.steady && (e.period == 0 || !s.channel.kinds.isMedia(s.track)) {
		return 0, false
	}
	frame = period / time.Duration(n)
	// Times of arrival fill the period whenever a source is held up. An earlier life's timescale is not known.
	if !c.report.Unstamped && g.Life == c.report.Life {
		frame = min(frame, max(period-playTime(c, g), 0))
	}
	return frame, true
}

// learnCover finds how long before its birth a group's age began.
func (s *Splicer) learnCover() {
	e, cover := &s.edge, forever
	if !e.declared && s.channel.kinds.isOther(s.track) {
		e.cover = 0
		return
	}
	for _, c := range s.candidates {
		for _, g := range c.hold.Since(s.output.next) {
			if frame, known := s.frameOf(c, g); known && (g.Life == c.report.Life || e.cover == 0) {
				cover = min(cover, frame)
			}
		}
	}
	if cover < forever {
		e.cover = cover
	}
	// A steady count dates every source's groups, and the rest of the cover has been taken off it.
	for _, k := range e.clocks {
		if k.givesCover() && (k.shift > 0 || e.cover > longFrame) {
			e.cover = longFrame
		}
	}
}
