package splice

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/format/wire"
)

const (
	// cutOffAfter is the least silence that goes with doubt about every path.
	cutOffAfter = 200 * time.Millisecond
	// guessAfter is that silence where no source is known beyond a cut, so that a hiccup sends nobody looking for one.
	guessAfter = time.Second
)

func (c *candidate) cutOff() bool { return c.Report.State == wire.Broken || c.Report.Doubt }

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
	mayLive := func(name string) bool { return !s.end.Left(name) }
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
		if (c.Live() || c.Waiting() && c.Report.Rests) && !c.Report.Doubt && (c.Aligned() || c.answered) {
			return false
		}
		if c.Usable() && (c.answered && now.Sub(c.heard) < cutOffAfter || c.pending() && now.Sub(c.Created) < slowAnswer) {
			s.lookAgain(now)
			return s.condition.now == contract.CutOff && !c.answered
		}
		lost = lost || c.cutOff() || c.Waiting() && s.condition.now == contract.CutOff // only an answer ends it
	}
	return lost
}
