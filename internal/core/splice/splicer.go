// Package splice makes one track out of several sources' feeds, at the edge.
//
// The active route carries; every other is watched. When the active route is in
// trouble a standby is asked to carry too, from the first group not yet
// delivered, and that group comes whole from whichever has it. So the group
// numbers fall into segments, one route each, and a segment ends only where a
// group does.
//
// A route is healthy while its reports keep up with the live edge, and usable while it could
// bring groups at all. Trouble is evidence about the next group only.
//
// The package is a pure state machine:
//
//	splicer.go    the state, and one step
//	candidate.go  a route and its feed
//	liveedge.go   how old a group is
//	cover.go      how frame rates bear on that
//	count.go      whose numbers count, and when they start again
//	skew.go       how much earlier a source that is not seen may be
//	deliver.go    which copy goes to the sink
//	measure.go    whether one of a source's first groups is short
//	pace.go       the gaps and the skew that are usual
//	failover.go   what counts as trouble
//	pause.go      what this relay's own pauses excuse
//	hedge.go      which other routes are asked then
//	crowd.go      which of them a full link has room for
//	standby.go    whether one of them can be counted on
//	detour.go     paths outside the plan, and the witness
//	verdict.go    when one of them takes over
//	ration.go     how many second copies a relay fetches
//	failback.go   planned moves
//	shortbudget.go  sources that trail too far for some viewers
//	condition.go  ended, unavailable and the rest
//	state.go      state tracks, which have no live edge
//	kinds.go      which tracks are video
//	catalog.go    one catalog for tracks that come from different sources
package splice

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/format/media"
)

// Host is what the splicers of one shard of a relay share.
type Host struct {
	Feeds *feed.Table
	// Started is when this relay did.
	Started time.Time
	// Wake asks for Step to be called soon.
	Wake     func(*Splicer)
	OnSwitch func(status.Switch)
	Counters status.Counters
	// Rations are shared with the relay's other hosts.
	*Rations
}

// Routing is what is known of one channel's sources, beyond its plan.
type Routing interface {
	// Detour finds another path to a route's source; see route.Finder.
	Detour(r route.Route, shun []route.Route) (route.Route, bool)
	// Lost reports whether one of the sources has been seen to vanish unfinished.
	Lost() bool
	// Absent names the sources that are lost, or that finished after since.
	Absent(since time.Time) []string
	// CatchingUp reports whether a relay has come within reach whose sources are not yet known.
	CatchingUp() bool
	// Split reports whether the mesh is partitioned, or the sources beyond a healed cut are not yet known; see route.Table.Split.
	Split() bool
}

// Channel is what the splicers of one channel share. Only Routing needs to be set.
type Channel struct {
	Routing
	Entry lineup.Entry // the channel's, which its owner may change between steps

	lead      sourceID  // supplied the latest group of any media track
	flowing   time.Time // when that was
	suppliers suppliers
	kinds     kinds
	unfit     map[sourceID]complaint
	renumbers time.Time // when a track was last renumbered
}

// Renumbered returns when one of the channel's tracks last started a new count.
func (c *Channel) Renumbered() time.Time { return c.renumbers }

// Splicer splices one track.
type Splicer struct {
	host           *Host
	channel        *Channel
	path, track    string
	isState        bool
	sink           port.Sink
	budget         time.Duration // the largest among the viewers
	least          time.Duration // and the smallest
	viewers        int
	created, due   time.Time // due: when Step next has something to look at
	Queued         bool      // for the Host's use, to wake it only once
	Index          int       // for the Host's use, to find it
	candidates     []*candidate
	active         *candidate
	edge           liveEdge
	output         output
	failover       failover
	verdict        verdict
	failback       failback
	condition      condition
	pauses         pauses
	latestOfState  *stateGroup
	stateDoubted   bool // the first came from a source that is still silent, while another was lost
	merger         merger
	outlasted      groupID    // see awaitsMeasure
	switchFrom     *candidate // the route of the segment that is ending
	switchCause    string
	settledAtStart bool
}

// New returns a splicer with no routes.
func New(now time.Time, host *Host, channel *Channel, path, track string, isState bool) *Splicer {
	host.addTracks(1)
	return &Splicer{
		host: host, channel: channel, path: path, track: track, isState: isState,
		sink: discard{}, budget: media.DefaultBudget, created: now, condition: condition{since: now},
	}
}

// SetSink directs the output to sink, or nowhere if it is nil.
func (s *Splicer) SetSink(sink port.Sink) {
	if sink == nil {
		sink, s.viewers = discard{}, 0
	}
	s.sink, s.output.info, s.latestOfState = sink, media.Info{}, nil
	s.output.forgetOpen()
	if c := &s.condition; c.now != port.Flowing {
		sink.Signal(c.now, c.detail)
		sink.Lapsed(c.lapsed)
	}
	s.host.Wake(s)
}

// SetDemand gives the number of viewers and their largest budget.
func (s *Splicer) SetDemand(viewers int, budget time.Duration) {
	if s.viewers = viewers; budget <= 0 {
		budget = media.DefaultBudget
	}
	if budget = min(budget, media.MaxBudget).Round(time.Millisecond); budget != s.budget {
		s.budget = max(budget, time.Millisecond)
		s.host.Wake(s)
	}
}

// SetLeastBudget gives the smallest budget among the viewers. A link that can't serve both ends of the range serves this one.
func (s *Splicer) SetLeastBudget(budget time.Duration) {
	if budget = budget.Round(time.Millisecond); budget != s.least {
		s.least = budget
		s.host.Wake(s)
	}
}

// SetPlan gives the routes to hold, best first. A route that has left the plan
// is kept for as long as it is of use.
func (s *Splicer) SetPlan(now time.Time, plan []route.Route) {
	next := make([]*candidate, 0, len(plan)+len(s.candidates))
	for _, r := range plan {
		c := s.find(r)
		if c == nil {
			c = s.newCandidate(now, r)
		}
		c.returned = c.returned || c.role == retired
		c.route, c.role = r, planned
		next = append(next, c)
	}
	for _, c := range s.candidates {
		if slices.Contains(next, c) {
			continue
		}
		if c.role == planned {
			c.role, c.needed = retired, now
		}
		next = append(next, c)
	}
	s.candidates = next
	s.replanned(now)
	s.host.Wake(s)
}

// Close releases the feeds.
func (s *Splicer) Close() {
	for _, c := range s.candidates {
		c.hold.Release()
	}
	s.host.addTracks(-1)
	s.channel.suppliers.forget(s.track)
	s.candidates, s.active, s.sink = nil, nil, discard{}
}

// Due returns when time alone will give Step something to do. Only Step changes it.
func (s *Splicer) Due() time.Time { return s.due }

// lookAgain has Step called at the next tick.
func (s *Splicer) lookAgain(now time.Time) { s.due = now }

// passed reports whether a deadline has passed, and has Step look again when it does.
func (s *Splicer) passed(now, deadline time.Time) bool {
	if now.After(deadline) {
		return true
	}
	if deadline.Before(s.due) {
		s.due = deadline
	}
	return false
}

// lookEvery is how often a track is looked at while nothing is wrong with it.
const lookEvery = 250 * time.Millisecond

// Step acts on everything that has happened since it was last called.
func (s *Splicer) Step(now time.Time) {
	s.due = now.Add(lookEvery)
	for _, c := range s.candidates {
		s.observe(now, c)
	}
	if s.active == nil && len(s.candidates) > 0 {
		s.active = s.candidates[0]
	}
	if s.isState {
		s.stepState(now)
	} else {
		s.stepMedia(now)
	}
	s.prune(now)
	for _, c := range s.candidates {
		s.request(now, c)
	}
	s.updateCondition(now)
	s.updateLapse(now)
}

func (s *Splicer) stepMedia(now time.Time) {
	if s.active == nil {
		return
	}
	s.learnStride()
	if s.edge.learnPeriod(s.active.clock); !s.settled(now) {
		return
	}
	s.edge.playing = s.playing() && now.Sub(s.output.at) < unavailableAfter
	s.align(now)
	s.notePartners()
	s.edge.inDoubt = s.leadUnknown(now)
	s.learnCover()
	s.noteTooOld(now)
	s.startInTime(now)
	s.startOnBetter(now)
	s.startInStep()
	for s.deliverNext(now) {
	}
	s.hedge(now)
	s.keepWitness(now)
	s.planMove(now)
	s.stream(now)
}

// settleLimit bounds the wait for the sources' first reports.
const settleLimit = 300 * time.Millisecond

// settled holds back the first group until every source has reported: the best
// route's may be far behind without its ingress knowing.
func (s *Splicer) settled(now time.Time) bool {
	if !s.settledAtStart {
		s.settledAtStart = !slices.ContainsFunc(s.candidates, func(c *candidate) bool {
			return c.waiting() && now.Sub(c.created) < settleLimit && (c == s.active || c.source != s.active.source)
		}) && !s.awaitsCount(now)
		s.lookAgain(now)
	}
	return s.settledAtStart
}

// endSegment notes the route that viewers are leaving. Those that follow it and supply nothing don't count.
func (s *Splicer) endSegment(from *candidate, cause string) {
	if s.switchFrom == nil && s.output.started {
		s.switchFrom, s.switchCause = from, cause
	}
}

// promote starts a new segment at the next group.
func (s *Splicer) promote(now time.Time, c *candidate, cause string) {
	old := s.active
	s.repay(c)
	if s.switchFrom != nil && transient(cause) && old.usable() {
		old.askedAt = now // neither has supplied a group yet, so both carry until one does
	}
	s.endSegment(old, cause)
	if cause == causeFailback || cause == causeReroute {
		s.failback.displaced = false
	} else if s.output.started {
		s.sink.Failover()
		s.failback.displaced = true
		s.failback.blame(now, old)
		if c.source != old.source {
			s.noteFlight(now, old, c)
			s.verdict.open(now, old, s.output.next, cause)
		}
	}
	s.active, s.failback.successor, old.needed = c, nil, now
	s.replanned(now)
	for _, other := range s.candidates {
		if other.skew = unknownSkew; cause == causeFailback && s.edge.steady && other.healthy() && other.report.Steady {
			// The trial has shown how the two compare. Without timestamps, only the ends of their groups do.
			byStarts := s.trails(c) + c.transit - s.trails(other) - other.transit
			byEnds := c.doneAt.Add(s.edge.span(c.done, other.done)).Sub(other.doneAt)
			other.skew = min(max(byStarts, byEnds, 0), unknownSkew)
		}
	}
	s.lookAgain(now)
}

type discard struct{}

func (discard) Info(media.Info)               {}
func (discard) Open(media.Seq, time.Time)     {}
func (discard) Append(media.Frame)            {}
func (discard) Cut()                          {}
func (discard) Lapsed(bool)                   {}
func (discard) Failover()                     {}
func (discard) Deliver(*media.Group)          {}
func (discard) Signal(port.Condition, string) {}
