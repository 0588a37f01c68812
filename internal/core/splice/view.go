package splice

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/core/dating"
	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/core/splice/lead"
	"github.com/hitless/hitless/internal/format/media"
)

// view implements dating.Track, ending.Track and events.Track.
type view struct{ s *Splicer }

func (v view) Absent(since time.Time) []string { return v.s.channel.Absent(since) }
func (v view) Kind() dating.Kind {
	return v.s.channel.state.Kind(v.s.sound.Track(v.s.channel.Names()))
}
func (v view) Lateness() *dating.Lateness { return &v.s.channel.lateness }
func (v view) Playing() bool              { return v.s.playing() }
func (v view) Resumes() bool              { return v.s.resumesAt != nil }
func (v view) Entry() *lineup.Entry       { return &v.s.channel.Entry }
func (v view) LookAgain(now time.Time)    { v.s.lookAgain(now) }

func (v view) FirstCount(now time.Time) *dating.Feed { return v.s.firstCount(now).feed() }

func (v view) Feeds() []*dating.Feed              { return v.s.edge.Feeds }
func (v view) Ended() bool                        { return v.s.condition.now == contract.Ended }
func (v view) Paired() bool                       { return v.s.channel.Entry.HasPartner() }
func (v view) Paused() (time.Time, time.Duration) { return v.s.pauses.first, v.s.pauses.longest }

// HoldsLaterGroup looks again, since the group may have grown stale meanwhile, or gone with its route.
func (v view) HoldsLaterGroup(now time.Time) bool {
	s := v.s
	return !s.output.gap.IsZero() && slices.ContainsFunc(s.candidates, func(c *candidate) bool { return s.offered(now, c, true) != nil })
}

func (v view) Active() *dating.Feed                        { return v.s.active.Feed }
func (v view) Pictures(now time.Time) lead.Pictures        { return v.s.channel.pictures(now) }
func (v view) Born(c *dating.Feed, g *feed.Copy) time.Time { return v.s.bornOf(v.s.owner(c), g) }
func (v view) Fresh(now, born time.Time) bool              { return v.s.fresh(now, born) }
func (v view) Passed(now, deadline time.Time) bool         { return v.s.passed(now, deadline) }

func (v view) Refuses(c *dating.Feed, g *feed.Copy) bool {
	return v.s.sound.Refuses(v.s.channel.Names(), c.Source, g)
}

func (v view) Deliver(now time.Time, c *dating.Feed, g *feed.Copy, as media.Seq) {
	v.s.deliver(now, v.s.owner(c), g, as)
}

// owner returns the candidate whose feed c is.
func (s *Splicer) owner(c *dating.Feed) *candidate {
	return s.candidates[slices.Index(s.edge.Feeds, c)]
}
