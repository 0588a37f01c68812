package splice

import (
	"fmt"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/dating"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

const (
	unavailableAfter = dating.OutageAfter
	// maxRemembered bounds the lists of sources that have gone or moved.
	maxRemembered = 32
	// endedAfter lets a source that is only changing relays show up again.
	endedAfter = 400 * time.Millisecond
	// cutShowsWithin is how long a link may be silent before it is down. The news then has endedAfter to spread.
	cutShowsWithin = time.Second
	// movesWithin is more than a viewer takes to leave a dead relay for this one.
	movesWithin = 4 * time.Second
	// cutOffAfter is the least silence that goes with doubt about every path.
	cutOffAfter = 200 * time.Millisecond
	// guessAfter is that silence where no source is known beyond a cut, so that a hiccup sends nobody looking for one.
	guessAfter = time.Second
	// slowAnswer is how long a new route may take to answer while all its links are heard.
	slowAnswer = 600 * time.Millisecond
	// A track with long groups is unavailable this long after one was due.
	afterDue = 4 * time.Second
	// lastChance is the further wait for a group or a route that is on its way. It ends before
	// the 8 s at which viewer libraries give up by themselves.
	lastChance = 1800 * time.Millisecond
	// signalBy ends every wait in time for P4, unless groups are nearly as long as that.
	signalBy = 9500 * time.Millisecond
)

// condition is what viewers have been told, and the grounds for it.
type condition struct {
	now      port.Condition
	detail   string
	since    time.Time // the last sign that the track works
	rested   time.Time // the last time that this was only a sibling's group
	pathLost bool      // a route vanished because its path did
	// gone names the sources whose ingress has said that they left. Any other that is lost may only be out of reach.
	gone     []string
	endedAt  time.Time
	mutedAt  time.Time
	heldAt   time.Time // since when only a split has kept the track from ending
	declared bool      // a source has declared a period since the last delivery
	failed   bool      // it has been Unavailable since the last TakeResumption
	lapsed   bool      // see port.Sink
	hasEnded bool      // since the last delivery
	exists   bool      // some source has supplied the track
	// finished: the last source to stop said that it had finished. Whether any other
	// was lost is for routing to say, at this relay or at that source's ingress.
	finished bool
	moved    []moved
	departed wire.Life // the latest whose route has been withdrawn
}

// moved is how far a connection had got when its source went on at another ingress, and finished there.
// Its own ingress takes it for live until it times out.
type moved struct {
	life wire.Life
	head media.Seq
}

// noteMoves looks for the earlier connections of a source that has just finished.
func (k *condition) noteMoves(finished *candidate) {
	for _, c := range finished.splicer.candidates {
		m, same := moved{c.Report.Life, c.Report.Head}, c.Source.Name == finished.Source.Name && c.Source != finished.Source
		if same && c.Live() && m.head <= finished.Report.Head && c.Report.Born.Before(finished.created) && !slices.Contains(k.moved, m) {
			k.moved = append(k.moved[max(len(k.moved)-maxRemembered, 0):], m)
		}
	}
}

// note records a change in a candidate's report.
func (k *condition) note(c *candidate, old *wire.Report) {
	switch state, was := c.Report.State, old.State; {
	case state == was && (state != wire.Ended || c.Report.Silent == old.Silent):
	case state == wire.Live || state == wire.Ended:
		if !c.sourceEnded() && slices.ContainsFunc(c.splicer.candidates, c.endedOn) {
			return // old news, from a path that is held up
		}
		if k.exists, k.finished = true, c.sourceEnded(); k.finished {
			k.noteMoves(c)
		}
		k.gone = slices.DeleteFunc(k.gone, func(name string) bool { return name == c.Source.Name })
	case state == wire.Away && was == wire.Live:
		k.finished = false
		k.gone = append(k.gone[max(len(k.gone)-maxRemembered, 0):], c.Source.Name)
	}
}

// endedOn reports whether another route has brought the end of the life that c reports.
func (c *candidate) endedOn(other *candidate) bool {
	return other.Source == c.Source && other.Report.Life == c.Report.Life && other.sourceEnded()
}

// sourceEnded reports whether the source has finished the track, and does not go on with others.
func (c *candidate) sourceEnded() bool {
	return c.Report.State == wire.Ended && (!c.Report.Silent || c.splicer.isState)
}

// muted reports whether the source has finished the track, and goes on with others.
func (c *candidate) muted() bool {
	return c.role == planned && c.Report.State == wire.Ended && !c.sourceEnded()
}

func (c *candidate) cutOff() bool { return c.Report.State == wire.Broken || c.Report.Doubt }

// Condition returns what the track's viewers have been told.
func (s *Splicer) Condition() port.Condition { return s.condition.now }

// TakeResumption reports, once, that a track which has been unavailable can be watched again.
func (s *Splicer) TakeResumption() bool {
	k := &s.condition
	resumed := k.failed && k.now <= port.CutOff
	k.failed = k.failed && !resumed
	return resumed
}

// Exists reports whether any source has ever had this track.
func (s *Splicer) Exists() bool { return s.condition.exists }

func (s *Splicer) setCondition(now time.Time, c port.Condition, detail string) {
	k := &s.condition
	if c == k.now {
		return
	}
	if c > port.CutOff {
		s.output.cut(s.sink)
	}
	if k.now == port.Ended || k.now == port.TooLong {
		k.since = now
	}
	k.now, k.detail, k.lapsed, k.failed = c, detail, false, k.failed || c == port.Unavailable
	s.sink.Signal(c, detail)
}

// updateLapse has newcomers to a track that has ended told what they would be if they were its first viewers.
// The relay may have been cut off since, and would not know that a source is back.
func (s *Splicer) updateLapse(now time.Time) {
	k := &s.condition
	if k.now != port.Ended {
		return
	}
	connected := slices.ContainsFunc(s.candidates, func(c *candidate) bool { return c.role == planned })
	stands := !k.endedAt.IsZero() && !s.channel.Lost() && (connected || len(s.channel.Absent(now.Add(-movesWithin))) > 0)
	if k.lapsed == stands {
		k.lapsed = !stands
		s.sink.Lapsed(k.lapsed)
	}
}

// updateCondition decides the track's condition. Only a delivery ends Unavailable.
func (s *Splicer) updateCondition(now time.Time) {
	k := &s.condition
	if s.ended(now) {
		s.edge.Forget()
		k.hasEnded = true
		s.setCondition(now, port.Ended, "every source has finished")
		return
	}
	if s.muted(now) || s.endHeldBack(now) {
		s.edge.Forget()
		k.hasEnded = true
	}
	anyLive := slices.ContainsFunc(s.candidates, (*candidate).Live)
	if k.now == port.Ended && !anyLive {
		if slices.ContainsFunc(s.candidates, func(c *candidate) bool { return c.role == planned && c.Waiting() }) {
			s.setCondition(now, port.Flowing, "") // a source is back, though it has sent nothing yet
		}
		return
	}
	if s.stateServed(now) && anyLive {
		k.since = now
	} else {
		s.allowRest(now)
	}
	waited := s.waitedTooLong(s.pauses.read(now))
	switch {
	case (waited || k.hasEnded || s.countIsGone(now)) && s.countsAfresh(now):
		s.renumber(now)
	case anyLive && s.tooLong() && !s.edge.Unstamped && now.Sub(s.output.At) > s.edge.Period:
		s.setCondition(now, port.TooLong, s.whyTooLong())
	case waited && k.now != port.Ended && k.now != port.TooLong, waited && !anyLive:
		s.setCondition(now, port.Unavailable, s.whyUnavailable())
	case k.now == port.Unavailable && !s.isState:
	case s.fallsBehind(now):
		s.setCondition(now, port.CutOff, "this relay is too short of CPU to keep up")
	case s.stateDoubted || s.stranded(now):
		s.setCondition(now, port.CutOff, whyStranded)
	case s.isCutOff(now):
		s.setCondition(now, port.CutOff, "this relay has no working path to a source")
	default:
		s.setCondition(now, port.Flowing, "")
	}
}

// tooLong reports whether no group could meet the budget. By arrival times, that may only
// mean that the source is running slow, so it is then no more than a reason for Unavailable.
func (s *Splicer) tooLong() bool {
	return s.edge.Period+sendMargin > s.budget && !s.restsBetween()
}

// restsBetween reports whether the groups that are being delivered fill far less than the time from one to the next.
func (s *Splicer) restsBetween() bool {
	o := &s.output
	if s.edge.Declared || !o.Started || s.edge.Latest.Sub(o.At) > 2*s.edge.Period {
		return false
	}
	return o.Frames == 1 && s.edge.Kind() == dating.Other || o.Frames > 1 && o.Played > 0 && 2*o.Played*time.Duration(o.Frames) < s.edge.Period*time.Duration(o.Frames-1)
}

func (s *Splicer) whyTooLong() string {
	return fmt.Sprintf("groups last %v, which is too long for a latency budget of %v", s.edge.Period.Round(10*time.Millisecond), s.budget)
}

// waitLimit is how long viewers go without a group before the track is unavailable.
func (s *Splicer) waitLimit() time.Duration {
	if s.tooLong() {
		return unavailableAfter
	}
	limit := max(unavailableAfter, s.usualWait()+afterDue)
	if s.usualWait() < signalBy-workingSlack {
		limit = min(limit, signalBy)
	}
	return limit
}

// usualWait is the usual time between groups. Single frames that are far apart have that, but no period.
func (s *Splicer) usualWait() time.Duration {
	if c := s.active; s.edge.Period == 0 && c != nil && c.Live() && !s.isState {
		return min(c.Report.Gap, media.MaxBudget)
	}
	return s.edge.Period
}

// waitedTooLong reports whether viewers have waited too long for a group. One that will miss
// the last chance is not waited for, or the signal would come just before it.
func (s *Splicer) waitedTooLong(now time.Time) bool {
	limit := s.condition.since.Add(s.waitLimit())
	last := limit.Add(lastChance)
	if wait := s.waitLimit(); wait <= signalBy {
		last = s.condition.since.Add(min(wait+lastChance, signalBy))
	}
	lastForNewRoute := last
	if s.waitLimit() == unavailableAfter {
		lastForNewRoute = last.Add(workingSlack) // it has to open and then bring a group; P4 has room for that
	}
	if !s.passed(now, limit) || s.routeIsComing() && !s.passed(now, lastForNewRoute) {
		return false
	}
	return !slices.ContainsFunc(s.candidates, func(c *candidate) bool {
		switch {
		case !c.healthy():
			return s.bringsThroughQueue(now, c) && !s.passed(now, last)
		case c.healthySince.After(limit):
			return (s.isState || s.bringsGroup(now, c, lastForNewRoute)) && !s.passed(now, lastForNewRoute)
		default:
			return !s.isState && s.bringsGroup(now, c, last) && !s.passed(now, last)
		}
	})
}

// bringsGroup reports whether a route is carrying a group that is due before a time.
func (s *Splicer) bringsGroup(now time.Time, c *candidate, by time.Time) bool {
	if g := s.offered(now, c, false); g != nil {
		return s.dueBy(c, c.Birth(g)).Before(by)
	}
	seq := c.InProgress()
	if r := &c.Report; r.Whole && r.Head >= s.output.Next && c.Hold.Copy(r.Head) == nil && s.fresh(now, s.edge.Born(c.Clock, r.Head, r.Born)) {
		seq = r.Head // it was finished before the request got there
	}
	return (s.edge.Steady || !c.answered) && c.Want.Carry && s.dueBy(c, s.reported(c, seq)).Before(by) // its frames follow its report
}

// routeIsComing reports whether a way to a source is opening, and is two round trips at most from supplying the track.
func (s *Splicer) routeIsComing() bool {
	return s.condition.now != port.Unavailable && (s.channel.CatchingUp() || slices.ContainsFunc(s.candidates, func(c *candidate) bool {
		// One that was there from the start has had its time. Its source may have no such track.
		return c.role == planned && c.pending() && c.Report.Life == 0 && c.created.Sub(s.condition.since) > slowAnswer
	}))
}

func (s *Splicer) ended(now time.Time) bool {
	k := &s.condition
	for _, c := range s.candidates {
		if c.role == retired && c.Report.Life != 0 {
			k.departed = c.Report.Life
		}
	}
	unfinished := func(c *candidate) bool {
		if slices.Contains(k.moved, moved{c.Report.Life, c.Report.Head}) && !c.Progressing(now) {
			return false
		}
		// Routing may know that a source is back before a slow feed has even said that it left.
		return c.Live() || c.role == planned && (!c.sourceEnded() || c.Report.Life == k.departed && k.departed != 0)
	}
	over := (k.finished || s.justMissedTheEnd()) && !slices.ContainsFunc(s.candidates, unfinished)
	if over && k.now != port.Ended && s.channel.Lost() {
		over, k.finished = false, false // routing forgets a channel that has long had no source
	}
	// A source may have started beyond a cut, so the end waits for the heal. A listed pair's also waits until a silent cut would show.
	tooSoon := s.channel.Entry.HasPartner() && k.endedAt.IsZero() && (k.heldAt.IsZero() || now.Sub(k.heldAt) < cutShowsWithin)
	held := over && k.now != port.Ended && (tooSoon || s.channel.MayHide())
	if !held {
		k.heldAt = time.Time{}
	} else if k.heldAt.IsZero() {
		k.heldAt = now
	}
	if !over || held {
		k.endedAt = time.Time{}
		return false
	}
	if k.endedAt.IsZero() {
		k.endedAt = now
	}
	// A source may have come back while this relay was paused, and links that dropped must return first.
	caughtUp := k.now == port.Ended || now.Sub(s.pauses.first) >= endedAfter+min(s.pauses.longest, cutShowsWithin)
	return caughtUp && now.Sub(k.endedAt) >= endedAfter && s.output.gap.IsZero()
}

// endHeldBack reports whether the track would have ended, but for a split. Its count is over all the same.
func (s *Splicer) endHeldBack(now time.Time) bool {
	at := s.condition.heldAt
	return !at.IsZero() && now.Sub(at) >= endedAfter && s.output.gap.IsZero()
}

// muted reports whether every source has finished the track, though one goes on with others.
// That doesn't end the channel, but it does end the track's count.
func (s *Splicer) muted(now time.Time) bool {
	k := &s.condition
	unfinished := func(c *candidate) bool { return c.Live() || c.role == planned && c.Report.State != wire.Ended }
	if !slices.ContainsFunc(s.candidates, (*candidate).muted) || slices.ContainsFunc(s.candidates, unfinished) || s.channel.Lost() {
		k.mutedAt = time.Time{}
		return false
	}
	if k.mutedAt.IsZero() {
		k.mutedAt = now
	}
	return now.Sub(k.mutedAt) >= endedAfter && s.output.gap.IsZero()
}

// justMissedTheEnd reports whether the track was asked for so soon after its last source left that
// the viewer may come from a relay that died. Anybody later is waiting for the next programme.
func (s *Splicer) justMissedTheEnd() bool {
	return len(s.candidates) == 0 && !s.Exists() && !s.channel.CatchingUp() && !s.channel.Lost() && len(s.channel.Absent(s.created.Add(-movesWithin))) > 0
}

// allowRest keeps a track that has nothing to say from being unavailable, and takes
// that back if it turns out that its news was only slow to come.
func (s *Splicer) allowRest(now time.Time) {
	k := &s.condition
	k.declared = k.declared || slices.ContainsFunc(s.candidates, func(c *candidate) bool { return c.Report.Basis == media.Declared })
	if k.declared || s.edge.Declared {
		// Word of that may follow a sibling's first group. The wait then counts from when it began, if P4 can still be kept.
		began := slices.MaxFunc([]time.Time{s.created, s.output.At}, time.Time.Compare)
		if from := began.Add(workingSlack); k.since.Equal(k.rested) && from.Before(k.since) && now.Sub(began) < signalBy {
			k.since = from
		}
		return // a period says that the track never rests
	}
	if slices.ContainsFunc(s.candidates, s.statedToRest) {
		k.since = now
		return
	}
	if s.channel.state.Flowing.After(k.since) && s.restingBesideSibling(now) && !s.lostInFlow() && !s.videoStalled() {
		k.since, k.rested = s.channel.state.Flowing, s.channel.state.Flowing
	}
	for _, c := range s.candidates {
		if born := c.Report.Born; k.since.Equal(k.rested) && c.Live() && c.Aligned() && c.Report.Head > s.output.Next &&
			born.Before(k.since) && born.After(s.output.At) {
			k.since = born
			if born.Before(s.created) {
				k.since = s.created
			}
		}
	}
}

// statedToRest reports whether c's source is running, may rest on this track, and has sent nothing that viewers have missed.
func (s *Splicer) statedToRest(c *candidate) bool {
	r := &c.Report
	return r.Rests && c.Usable() && !r.Doubt && (r.Head < s.output.Next || r.Born.Before(s.created))
}

// restingBesideSibling reports whether the sources just have nothing to say on
// this track: they offer nothing new, and another of their tracks flows.
func (s *Splicer) restingBesideSibling(now time.Time) bool {
	resting := false
	for _, c := range s.candidates {
		if c.Live() && (c.Report.Head > s.output.Next || !c.Aligned() || c.Progressing(now)) {
			return false
		}
		resting = resting || c.Usable() && !c.Report.Doubt && c.Source == s.channel.state.Lead
	}
	return resting
}

// videoStalled reports whether the silent track is video that has kept time. Captions and sound may rest, but that doesn't.
func (s *Splicer) videoStalled() bool { return s.edge.Steady && s.edge.Kind() == dating.Video }

// lostInFlow reports whether a regular track went quiet because the source that was supplying it
// is gone. The silence of the others is then a stall, unless that source was seen to rest too.
func (s *Splicer) lostInFlow() bool {
	o := &s.output
	if o.Count == nil || !s.edge.Steady {
		return false
	}
	o.rests = o.rests || slices.ContainsFunc(s.candidates, func(c *candidate) bool {
		return c.Source.Name == o.Count.Source.Name && c.Live() && !c.Report.Doubt
	})
	return !o.rests && o.Count.Source.Name != s.channel.state.Lead.Name
}

const whyStranded = "the sources in this relay's reach have failed, and another may be out of its reach"

// stranded reports whether no route can be counted on, while the channel has, or may have, a source that
// other relays may reach. The path to that one may have been lost long before.
func (s *Splicer) stranded(now time.Time) bool {
	helplessFor := func(d time.Duration) bool {
		since := s.failover.helpless
		return !slices.ContainsFunc(s.candidates, (*candidate).Usable) || !since.IsZero() && s.passed(now, since.Add(d))
	}
	if !helplessFor(cutOffAfter) || s.isState || s.channel.InFullView() {
		return false
	}
	mayLive := func(name string) bool { return !slices.Contains(s.condition.gone, name) }
	unseen := func(listed lineup.Source) bool {
		return !slices.ContainsFunc(s.candidates, func(c *candidate) bool { return c.route.Source == listed.Name })
	}
	return slices.ContainsFunc(s.channel.Absent(now.Add(forever)), mayLive) ||
		s.channel.MayHide() && (slices.ContainsFunc(s.channel.Entry.Sources, unseen) || helplessFor(guessAfter))
}

func (s *Splicer) isCutOff(now time.Time) bool {
	lost := s.condition.pathLost || len(s.candidates) == 0 && !s.Exists() && s.passed(now, s.created.Add(cutOffAfter))
	lost = lost && !s.channel.InFullView() // or no other relay knows of more sources
	for _, c := range s.candidates {
		if c.Live() && !c.Report.Doubt && (c.Aligned() || c.answered) {
			return false
		}
		if c.Usable() && (c.answered && now.Sub(c.heard) < cutOffAfter || c.pending() && now.Sub(c.created) < slowAnswer) {
			s.lookAgain(now)
			return s.condition.now == port.CutOff && !c.answered
		}
		lost = lost || c.cutOff() || c.Waiting() && s.condition.now == port.CutOff // only an answer ends it
	}
	return lost
}

func (s *Splicer) whyUnavailable() string {
	switch live := slices.ContainsFunc(s.candidates, (*candidate).Live); {
	case live && s.tooLong():
		return s.whyTooLong() + ", unless the source is running slow"
	case live:
		return "the channel's sources have stalled or are too far behind"
	case slices.ContainsFunc(s.candidates, (*candidate).muted):
		return "the source has stopped this track, and goes on with others"
	case len(s.candidates) > 0 && !s.Exists():
		return "no source supplies this track"
	case len(s.candidates) == 0 && s.channel.InFullView():
		return "none of this channel's sources is connected"
	default:
		return "no source of this channel can be reached"
	}
}
