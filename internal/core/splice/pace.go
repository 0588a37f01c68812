package splice

import (
	"cmp"
	"time"

	"github.com/hitless/hitless/internal/core/dating"
	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

// jitter learns the gaps that recur on a route, such as those of a lossy link's
// retransmissions. They are not worth a hedge.
type jitter struct {
	longest [3]time.Duration // in the current window, and in the two before
	since   time.Time
}

const (
	jitterWindow = 2500 * time.Millisecond
	// gapAllowance is what a gap may exceed the usual by. With a round trip to
	// the standby it makes up the hit of a silent failure.
	gapAllowance = 55 * time.Millisecond
	// patience is the further silence allowed while the group's end is far off,
	// when waiting costs the viewer nothing.
	patience = 300 * time.Millisecond
)

// The times that dating goes by too.
const (
	answerWithin  = dating.AnswerWithin
	lateAllowance = dating.LateAllowance
	workingSlack  = dating.WorkingSlack
	firstTransit  = dating.FirstTransit
	unknownSkew   = dating.UnknownSkew
	countLasts    = dating.CountLasts
	longGroup     = dating.LongGroup
	guessedPeriod = dating.GuessedPeriod
	lagStep       = dating.LagStep
	inStep        = dating.InStep
	nearGroups    = dating.NearGroups
	forever       = dating.Forever
)

func (j *jitter) heard(now time.Time, gap time.Duration) {
	if now.Sub(j.since) > jitterWindow {
		j.longest, j.since = [3]time.Duration{0, j.longest[0], j.longest[1]}, now
	}
	j.longest[0] = max(j.longest[0], gap)
}

// held is the latest frame that a source has said it holds back.
type held struct {
	seq        media.Seq // that was open
	due, heard time.Time
}

// noteHeld takes a new report. Word of a frame that the source holds back counts as that frame's arrival.
func (c *candidate) noteHeld(now time.Time, old *wire.Report) {
	r := &c.Report
	if r.Held == 0 || r.Held == old.Held && r.Head == old.Head {
		return
	}
	if c.held = (held{r.Head, r.Born.Add(r.Held), now}); c.Want.Carry && c.answered {
		c.heard = now
	}
}

// paced reports whether the source's frames are known to come at regular times. One group
// whose timestamps fill it shows that, before the groups are known to be regular.
// So does another source that keeps time.
func (c *candidate) paced() bool {
	return (c.Report.Steady || c.splicer.edge.Steady || c.splicer.stamped()) && c.Report.Gap > 0
}

// tolerated is the longest silence that is not yet evidence of anything.
func (c *candidate) tolerated() time.Duration {
	recurring := min(c.jitter.longest[1], c.jitter.longest[2], c.Report.Gap+patience)
	return max(c.Report.Gap, recurring) + gapAllowance
}

// longSilent reports whether the route has been silent for too long, wherever in its group it is.
func (c *candidate) longSilent(now time.Time) bool { return now.Sub(c.heard) > c.tolerated()+patience }

// allowing returns an allowance for the end of c's groups. Where a source sends many batches in a group,
// as a muxer does sound, that end falls anywhere in one, and the allowance is no less.
func (c *candidate) allowing(least time.Duration) time.Duration {
	if batch := min(c.usualGap, c.Report.Gap); batch < c.Report.Period/4 {
		return max(least, batch)
	}
	return least
}

// learnDelay takes a report that has just arrived, of a group's end or of the next one's start. What is
// usual is slow to rise, so that a route that slows down can't teach us to wait for
// it. It falls by halves, since the group may have been a short one, but at once to within a path's worth.
func (c *candidate) learnDelay(now time.Time) {
	r, frame, heldUp := &c.Report, c.splicer.frameTime(), c.splicer.pauses.heldUp(now)
	if !r.Whole {
		c.lateBy = max(now.Sub(latest(r.Born, c.held.due))-r.Gap-frame-c.transit-heldUp, 0)
		return
	}
	// The last frame is sent a frame before the period is over. Until a group has been delivered, only the gap tells how long that is.
	took := max(now.Sub(r.Born)-r.Period, -cmp.Or(frame, r.Gap))
	if c.transit == firstTransit { // which was only a guess
		c.transit = min(c.transit, max(took+frame, 0))
	}
	c.transit = min(max(took, (took+c.transit)/2), took+firstTransit, c.transit+r.Period/50, unknownSkew+c.indulgence())
	c.lateBy = max(took-c.transit-heldUp, 0)
	if c.usualGap += r.Period / 200; r.Gap > 0 {
		c.usualGap = min(c.usualGap, r.Gap)
	}
}

// began returns when c's source began the next group, of which c has g, or should have.
func (s *Splicer) began(c *candidate, g *feed.Copy) (born time.Time, known bool) {
	switch {
	case !s.output.Started && (g == nil || c.CouldSend.Before(c.Birth(g))):
		return c.CouldSend, true // any group since it was asked would have done
	case !s.output.Started && g.Whole:
		return c.Birth(g).Add(s.edge.Period), true // it is too old, and the next may come all at once
	case g != nil:
		return c.Birth(g), true
	case c.Clock != nil:
		return s.edge.Project(c.Clock.Mark, s.output.Next), true
	default:
		return time.Time{}, false
	}
}

// reported returns when c's source begins a group, going by what has come over c itself.
func (s *Splicer) reported(c *candidate, seq media.Seq) time.Time {
	born := s.edge.Project(dating.Mark{Seq: c.Report.Head, Born: c.Report.Born}, seq)
	if k := c.Clock; k != nil && k.Seq == c.Report.Head {
		return born.Add(k.LackedSince(seq))
	}
	return born
}

// dueBy returns when a group is usually whole by way of c.
func (s *Splicer) dueBy(c *candidate, born time.Time) time.Time {
	return born.Add(s.edge.Period + c.transit)
}

// lastFrame returns when c's source should send the next group's last frame, or zero. That goes by its birth before it was moved back.
func (s *Splicer) lastFrame(c *candidate) time.Time {
	if c.Clock == nil {
		return time.Time{}
	}
	return s.edge.Project(c.Clock.Mark, s.edge.Stride.Next(s.output.Next)).Add(c.Clock.Shift + c.uplinkDelay() - s.frameTime())
}

// reached returns when the latest frame of a carrying route should have come.
func (s *Splicer) reached(c *candidate) time.Time { return s.reachedIn(c, c.Hold.Copy(s.output.Next)) }

// reachedIn is reached for a route whose latest frame is of g.
func (s *Splicer) reachedIn(c *candidate, g *feed.Copy) time.Time {
	if g != nil && (s.stamped() || c.Report.Unstamped) {
		played := c.PlayTime(g)
		if c.Report.Unstamped { // its first frames may have waited for a batch
			played = max(played, time.Duration(len(g.Frames)-1)*s.frameTime())
		}
		if at := latest(c.Birth(g).Add(played), c.held.due).Add(s.frameTime() + c.transit); at.Before(c.heard) {
			return at
		}
	}
	return c.heard
}

// delay returns how much later than usual a route's reports are coming. They
// share its links' queues, so that tells how a route is doing before it carries.
func (s *Splicer) delay(now time.Time, c *candidate) time.Duration {
	if !s.edge.Steady || c.Clock == nil {
		return 0
	}
	return max(c.lateBy, now.Sub(s.dueBy(c, s.reported(c, c.InProgress()))))
}

// frameTime is a group's length over its frames, or 0 before the first.
func (s *Splicer) frameTime() time.Duration {
	if s.output.Frames == 0 {
		return 0
	}
	return s.edge.Period / time.Duration(s.output.Frames)
}

// stamped reports whether timestamps tell how far a group has got.
func (s *Splicer) stamped() bool {
	return s.output.Frames > 1 && (s.output.Played+s.frameTime()-s.edge.Period).Abs() < s.edge.Period/10
}

// learnSkews takes a group that the active source has just supplied, and its birth there.
func (s *Splicer) learnSkews(now time.Time, g *feed.Copy, born time.Time) {
	for _, c := range s.candidates {
		var lead time.Duration
		if c.Finished(g.Seq) {
			// One late group is no reason to wait longer for the next.
			lead = min(now.Sub(s.finishedAt(c, g.Seq)), max(c.skew+s.edge.Period/50, s.active.allowedTrail().transit))
		}
		if k := c.Clock; k != nil { // the sources' own skew, which a slow path can't hide
			lead = max(lead, born.Sub(s.edge.Project(k.Mark, g.Seq)))
		}
		lead = min(lead, unknownSkew+s.active.indulgence())
		joined := c.Clock != nil && c.Clock.First.Seq == g.Seq && len(g.Frames) < 2                                     // every source sends its latest frame when it is asked
		if c.skew == unknownSkew && c.Clock != nil && c.Report.Whole && (s.edge.Steady || c.Done == g.Seq && !joined) { // until the period is sure, other groups tell nothing
			c.skew = lead
		}
		c.skew = max(lead, c.skew-min(s.edge.Period/10, c.skew))
	}
}

// standbyLag is media.Group.StandbyLag and Alone, for a group of c's.
func (s *Splicer) standbyLag(now time.Time, c *candidate) (lag time.Duration, alone bool) {
	alone = true
	for _, other := range s.candidates {
		if other.Source != c.Source && other.Live() {
			lag, alone = max(lag, s.edge.Trails(other.Feed)-s.edge.Trails(c.Feed)), alone && !other.Progressing(now)
		}
	}
	return min(lag, media.MaxSkew), alone
}
