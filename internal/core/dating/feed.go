package dating

import (
	"cmp"
	"time"

	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

// SourceID tells sources apart within a channel.
type SourceID = route.SourceID

// Role is why a route is held.
type Role uint8

// The roles of a route.
const (
	Planned Role = iota
	Detour       // the witness, or tried because every planned route failed
	Retired      // no longer in the plan
)

// Feed is one route's feed of a track, and what it has shown of its source.
type Feed struct {
	Source  SourceID
	Hold    feed.Hold
	Reserve bool // its source has a cost of its own

	// The splicer sets these.
	Role      Role
	Created   time.Time
	Want      wire.Want
	CouldSend time.Time // since when: it was asked to carry then, or this relay woke
	Astray    bool      // on a track of events or state, its source's media is misaligned
	Kept      bool      // an operator decides when to leave its source, so its publisher's doubts don't count

	Report wire.Report   // as last observed
	Clock  *Clock        // of Report.Life
	Done   media.Seq     // the highest group finished, if DoneAt is set
	DoneAt time.Time     // when we learnt that
	Shift  time.Duration // by which its births are moved back; see longFrame

	edge *Edge
	// sendsAtOnce: it is in step with a source of shorter frames only if it sends each frame as its time begins.
	sendsAtOnce bool
}

// NewFeed returns a feed that has reported nothing. It counts once it is among the edge's Feeds.
func (e *Edge) NewFeed(source SourceID) *Feed { return &Feed{Source: source, edge: e} }

// Planned reports whether its route is in the plan.
func (c *Feed) Planned() bool { return c.Role == Planned }

// Live reports whether its source is connected, and the path to it is up.
func (c *Feed) Live() bool { return c.Report.State == wire.Live }

// Waiting reports whether it has yet to answer.
func (c *Feed) Waiting() bool { return c.Report.State == wire.Waiting }

// Aligned reports whether its source's numbers are the track's, as far as is known.
func (c *Feed) Aligned() bool {
	return !c.Astray && (c.Clock == nil || !c.Clock.misaligned || c.edge.Events())
}

// Stray reports whether its ingress has been told that its numbers are not the channel's.
func (c *Feed) Stray() bool { return c.Live() && c.Report.Stray }

// InProgress returns the group that the source should finish next.
func (c *Feed) InProgress() media.Seq {
	if c.Report.Whole {
		return c.edge.Stride.Next(c.Report.Head)
	}
	return c.Report.Head
}

// Usable reports whether asking it for groups could bring any.
func (c *Feed) Usable() bool { return (c.Live() || c.Waiting()) && c.Aligned() }

// NoteDone reports whether the source has just finished a group.
func (c *Feed) NoteDone(now time.Time) bool {
	r := &c.Report
	done, ended := r.Head, r.Born.Add(cmp.Or(r.Period, GuessedPeriod))
	if !r.Whole {
		if done == 0 {
			return false
		}
		done, ended = done-1, r.Born
	}
	switch {
	case c.DoneAt.IsZero() && ended.Before(now):
		c.Done, c.DoneAt = done, ended // old news: we have only just subscribed
	case c.DoneAt.IsZero() || done > c.Done:
		c.Done, c.DoneAt = done, now
		return true
	}
	return false
}

// Finished reports whether the route has brought word that its source is past a group.
func (c *Feed) Finished(seq media.Seq) bool { return !c.DoneAt.IsZero() && c.Done >= seq }

// Progressing reports whether its source has lately begun or finished a group.
func (c *Feed) Progressing(now time.Time) bool {
	return c.Live() && c.Clock != nil && now.Sub(c.Clock.progress) < 2*max(c.Clock.Period, time.Second)+time.Second
}

// PlayTime returns how far a copy's timestamps have got beyond its first.
func (c *Feed) PlayTime(g *feed.Copy) time.Duration {
	return time.Duration(min(float64(g.Reach)/float64(max(c.Report.Timescale, 1))*float64(time.Second), float64(Forever)))
}
