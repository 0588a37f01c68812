package splice

import (
	"slices"

	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/core/dating"
	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/format/media"
)

// alarmLag is how far a source must trail another to be reported as misaligned.
const alarmLag = 1500 * time.Millisecond

var conditionNames = map[contract.Condition]string{
	contract.Flowing: "flowing", contract.CutOff: "cut_off", contract.Unavailable: "unavailable",
	contract.Ended: "ended", contract.Renumbered: "renumbered", contract.TooLong: "too_long",
}

// Status describes the track for operators.
func (s *Splicer) Status() status.Track {
	t := status.Track{
		Channel: s.path, Track: s.track, Viewers: s.viewers, Condition: s.ConditionName(),
		Feeds: make([]status.Route, 0, len(s.candidates)), NoStandby: true,
	}
	var shared []string // the relays whose loss would break every route that is held
	if s.active != nil {
		shared = slices.Clone(s.active.route.Hops[1:])
	}
	for _, c := range s.candidates {
		if s.active != nil && c.Role != dating.Retired && s.standing(c) && c.Aligned() && !s.tooLate(c, 0) {
			shared = slices.DeleteFunc(shared, func(hop string) bool { return !slices.Contains(c.route.Hops, hop) })
		}
		if !s.inUse(c) {
			continue
		}
		t.Feeds = append(t.Feeds, s.describeRoute(c))
		t.Misaligned = t.Misaligned || !c.Aligned() || c.Want.Lag > alarmLag
		switch {
		case s.active == nil || c.Source.Name == s.active.Source.Name:
		case c.Live() && c.Aligned() && s.tooLate(c, 0):
			t.LateStandby = c.Source.Name
		case s.standing(c):
			t.NoStandby = false
		}
	}
	t.SharedPath = !t.NoStandby && len(shared) > 0
	return t
}

// ConditionName is Status's Condition.
func (s *Splicer) ConditionName() string { return conditionNames[s.condition.now] }

// Feeds yields Status's Feeds.
func (s *Splicer) Feeds(yield func(status.Route) bool) {
	for _, c := range s.candidates {
		if s.inUse(c) && !yield(s.describeRoute(c)) {
			return
		}
	}
}

func (s *Splicer) inUse(c *candidate) bool {
	return c == s.active || c.Role != dating.Retired && (c.Role != dating.Detour || c.hedged())
}

func (s *Splicer) describeRoute(c *candidate) status.Route {
	r := status.Route{Channel: s.path, Source: c.route.Source, Cost: c.route.Cost, Hops: c.route.Hops, State: "standby"}
	if c.Report.Life != 0 || c.Report.Basis != media.Guessed {
		r.Timing = c.Report.Basis.String()
	}
	switch {
	case !c.Aligned():
		r.State = "misaligned"
	case !s.failover.helpless.IsZero() && c.Want.Carry && c.longSilent(s.due.Add(-lookEvery)):
		r.State = "failed" // its reports will take a group or two to show that
	case c == s.active && c.Live() && s.condition.now == contract.Flowing:
		r.State = "active"
	case !s.standing(c):
		r.State = "failed"
	}
	return r
}

// standing reports whether a route works, or has yet to be heard from.
func (s *Splicer) standing(c *candidate) bool {
	return c.healthy() || c.pending() && s.due.Sub(c.Created) < workingSlack
}
