package splice

import (
	"math"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/format/media"
)

// One of the routes that carry is primary, and the others are spare: a link sends their frames only while no primary
// frame waits. So asking a second route harms nothing, and what is left to decide is which goes first. That is
// the one which will finish the next group soonest. It need not be the active route, which viewers are being sent.

const (
	// A link that carries floorSpeed copies of the track has room for a failover, and one that carries leastSpeed still works.
	floorSpeed, leastSpeed = 1.5, 1.1
	// speedShows is how long frames must come to show their speed, unless their batches are further apart.
	speedShows = 150 * time.Millisecond
	// swapTakes is how long the former primary's frames go on coming. A spare must gain more than that.
	swapTakes = 200 * time.Millisecond
	// maxLookAhead bounds the groups that arrival looks at.
	maxLookAhead = 16
)

// contest is between the routes that carry.
type contest struct {
	primary *candidate
	since   time.Time // from when frames show their speeds; zero while only one carries
}

// spare reports whether c gives way on the links. Between a primary's release and the next step, each route stays as it was.
func (k *contest) spare(c *candidate) bool {
	if k.primary == nil {
		return c.Want.Spare
	}
	return c != k.primary
}

// progress is how much of a group a route lacked when one of its frames came.
type progress struct {
	seq   media.Seq
	at    time.Time
	lacks time.Duration
}

// arrival is the next group that a route can bring in time, and when.
type arrival struct {
	seq media.Seq
	at  time.Time
}

func (f arrival) beats(other arrival) bool {
	return f.seq < other.seq || f.seq == other.seq && f.at.Add(swapTakes).Before(other.at)
}

// choosePrimary settles which route goes first.
func (s *Splicer) choosePrimary(now time.Time) {
	k := &s.contest
	p := k.primary
	switch c := s.failback.successor; {
	case c != nil && s.replacesPath(c):
		s.setPrimary(now, c) // it goes on from the next frame, and must catch up before the old path is gone
		return
	case p == nil || s.duty(p) != hedging || !s.mayBring(p):
		p = s.active
	}
	s.setPrimary(now, p)
	contested := false
	for _, c := range s.candidates {
		if duty := s.duty(c); c == p || duty != hedging && duty != serving {
			continue
		}
		if contested = true; k.since.IsZero() {
			k.since = now
		}
		if s.overtakes(now, c, p) {
			s.setPrimary(now, c)
			return
		}
	}
	if !contested {
		k.since = time.Time{}
	}
}

func (s *Splicer) setPrimary(now time.Time, c *candidate) {
	if k := &s.contest; c != k.primary {
		if k.primary, k.since = c, now; s.output.Started {
			k.since = now.Add(swapTakes)
		}
	}
}

// overtakes reports whether c, which is spare, should change places with the primary route.
func (s *Splicer) overtakes(now time.Time, c, p *candidate) bool {
	switch {
	case c.Clock == nil || !s.mayBring(c):
		return false
	case p.Clock == nil || !s.mayBring(p):
		return c.answered
	case !s.passed(now, s.contest.since.Add(-1)):
		return false
	}
	if c.Source != p.Source && c.healthy() && p.longSilent(now) && s.siblingLeft(p, c) {
		return true
	}
	own, spare := s.speed(p), s.speed(c)
	if s.output.Started && !p.longSilent(now) && s.arrival(now, p, feed.RoomyCopies).seq < s.arrival(now, c, feed.RoomyCopies).seq {
		return false // only the primary can bring the next group, however wide the link turns out to be
	}
	if !c.answered || !c.heard.After(s.contest.since) || now.Sub(c.heard) > c.tolerated() {
		// It gets no room, so nothing shows that the primary is slow for a reason of its own. That one may have lost the group, though.
		return s.output.Started && c.healthy() && !p.Report.Backlog.Shed && s.arrival(now, c, floorSpeed).seq < s.arrival(now, p, floorSpeed).seq
	}
	link := max(own+spare, floorSpeed)
	if b := p.Report.Backlog; own <= 0 || (p.queues() || b.Blind) && c.crosses(p.link(b.Link)) {
		own = link
	}
	return s.arrival(now, c, link).beats(s.arrival(now, p, own))
}

// arrival returns what c would bring at a speed, which is in copies of the track.
func (s *Splicer) arrival(now time.Time, c *candidate, speed float64) arrival {
	seq := s.output.Next
	if copies := c.Hold.Since(s.output.Floor()); len(copies) > 0 {
		seq = copies[0].Seq
	} else if !s.output.Started || s.edge.Span(seq, c.Report.Head) > s.budget {
		seq = c.Report.Head
	}
	for range maxLookAhead {
		g := c.Hold.Copy(seq)
		if g == nil { // it is yet to come, unless a later one has
			g = &feed.Copy{Seq: seq, Born: s.reported(c, seq).Add(c.Shift), Dead: len(c.Hold.Since(seq)) > 0}
		}
		lacks := s.lacks(c, g)
		at := now.Add(time.Duration(float64(lacks) / speed))
		if due := s.dueBy(c, c.Birth(g)); lacks > 0 && due.After(at) {
			at = due
		}
		if !g.Dead && !s.edge.Short(c.Feed, g) && s.fresh(at, s.bornOf(c, g)) {
			return arrival{seq, at}
		}
		seq = s.edge.Stride.Next(seq)
	}
	return arrival{seq: math.MaxInt64}
}

// lacks returns how much of a group, of which c has g, has yet to come.
func (s *Splicer) lacks(c *candidate, g *feed.Copy) time.Duration {
	switch period := s.edge.LikelyPeriod(); {
	case g == nil || g.Dead || len(g.Frames) == 0:
		return period
	case g.Whole:
		return 0
	case c.Report.Unstamped && s.output.Frames > 0:
		return max(period-s.frameTime()*time.Duration(len(g.Frames)), 0)
	default:
		return max(period-c.PlayTime(g)-s.frameTime(), 0)
	}
}

// speed returns how fast c's latest group has come during the contest, or 0 if that is not known.
func (s *Splicer) speed(c *candidate) float64 {
	var g *feed.Copy
	for _, own := range c.Hold.Since(s.output.Floor()) {
		if g == nil || own.Grew.After(g.Grew) {
			g = own
		}
	}
	if g == nil || g.Grew.Before(s.contest.since) {
		return 0
	}
	from, lacks := &c.progress, s.lacks(c, g)
	if from.seq != g.Seq || from.at.Before(s.contest.since) {
		*from = progress{g.Seq, g.Grew, lacks}
	}
	if took := g.Grew.Sub(from.at); took >= max(speedShows, c.Report.Gap) {
		return float64(from.lacks-lacks) / float64(took)
	}
	return 0
}

// siblingLeft reports whether another track of the channel has gone from one source to another during this one's trouble.
// That track's frames then go first, and would leave a spare route no room.
func (s *Splicer) siblingLeft(from, to *candidate) bool {
	return from == s.active && !s.failover.since.IsZero() && slices.ContainsFunc(s.channel.tracks, func(other *Splicer) bool {
		return other != s && other.active != nil && other.active.Source == to.Source && other.verdict.changed.After(s.failover.since)
	})
}
