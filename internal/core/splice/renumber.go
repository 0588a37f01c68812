package splice

import (
	"fmt"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/core/dating"
	"github.com/hitless/hitless/internal/core/splice/ending"
)

// countIsGone reports whether no source is left that could go on with the numbers delivered:
// none is lost or has just left, and each has been seen to take up others. Nothing is then gained by waiting.
func (s *Splicer) countIsGone(now time.Time) bool {
	return !slices.ContainsFunc(s.candidates, func(c *candidate) bool {
		return (c.Role != dating.Detour || c.Live()) && (c.Aligned() || !c.Progressing(now) || !s.passed(now, c.Clock.Appeared.Add(ending.Settles)))
	}) && len(s.channel.Absent(now.Add(-unavailableAfter))) == 0
}

// countsAfresh reports whether the only sources that work have numbers that can
// never follow those delivered.
func (s *Splicer) countsAfresh(now time.Time) bool {
	o, found := &s.output, false
	for _, c := range s.candidates {
		if !o.Started || !c.Progressing(now) {
			continue
		}
		// A source that trails another is late, not renumbered, unless it has only
		// just started afresh.
		k := c.Clock
		restarted := s.edge.Restarted(c.Feed)
		// A first report looks punctual even if a backlog is about to follow it, and on a slow link that can take any time.
		dated := c.Report.Whole || k.Born.Sub(k.First.Born) > lateAllowance
		onTime := dated && s.passed(now, k.Appeared.Add(lateAllowance)) && s.edge.Age(now, c.Clock, k.Seq, k.Born.Add(-c.Report.Lag)) < 2*s.edge.Period+workingSlack
		// A late source that has left viewers unavailable is as good as stalled, unless they would only start on it again.
		useless := s.condition.now == contract.Unavailable && !c.healthy() && c != s.bestProgressing(now, s.candidates)
		// A path that has been cut still gives its last report, which is of a group from before the latest.
		if !c.Aligned() || k.Seq < o.Last.Seq && k.Born.After(o.Last.Born) && (restarted || onTime) {
			found = found || !s.awaitsRival(now, c)
		} else if !useless {
			return false
		}
	}
	return found
}

// awaitsRival reports whether c's count has only just been heard of, and another source has yet to answer.
func (s *Splicer) awaitsRival(now time.Time, c *candidate) bool {
	return slices.ContainsFunc(s.candidates, func(other *candidate) bool { return other.Source != c.Source && other.pending() }) &&
		!s.passed(now, c.Clock.Appeared.Add(ending.Settles))
}

// renumberMedia starts the track again with a new count.
func (s *Splicer) renumberMedia(now time.Time) {
	c := s.bestProgressing(now, s.candidates)
	s.setCondition(now, contract.Renumbered, fmt.Sprintf("group numbers went from %d to %d", s.output.Last.Seq, c.Clock.Seq))
	s.output, s.resumesAt = output{info: s.output.info}, nil
	s.edge.Recount(now, c.Feed)
	s.active, s.switchFrom, s.condition.since, s.channel.renumbers = c, nil, now, now
	s.setCondition(now, contract.Flowing, "")
	s.host.Wake(s)
}
