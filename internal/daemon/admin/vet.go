package admin

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/core/dating"
	"github.com/hitless/hitless/internal/core/health"
	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/daemon/report"
	"github.com/hitless/hitless/internal/format/media"
)

const (
	// mostTrail is how far a taken source may be behind another. Viewers wait that much longer for
	// its first group, and players have a second in hand. Edges allow more, since counts are rough.
	mostTrail = time.Second
	// crossing is what a group needs of the latency budget once it is whole, to reach viewers anywhere.
	crossing = 500 * time.Millisecond
)

// vetTake returns an error if viewers would not get a source, and else warnings of what they would not get from it.
func vetTake(c report.Channel, routes []status.Route, name string, now time.Time) (warnings []string, err error) {
	if _, known := c.Up[name]; !known {
		return nil, fmt.Errorf("no source %q of %s is connected, so nothing was taken; this relay knows of only %.500s", name, c.Name, strings.Join(slices.Sorted(maps.Keys(c.Up)), ", "))
	}
	var own, others []source
	for i := range routes {
		switch s := newSource(&routes[i]); {
		case !s.recorded || !s.record().Sends():
		case s.name == name:
			own = append(own, s)
		default:
			others = append(others, s)
		}
	}
	if len(own) == 0 {
		return nil, fmt.Errorf("source %s is not sending, or is out of this relay's reach; nothing was taken, so take it once it works", name)
	}
	onAir := slices.ContainsFunc(own, func(s source) bool { return s.route.State == "active" })
	for rank, other := range others[:min(len(others), maxCompared)] {
		if err := vetStep(own[0], other, rank == 0 || other.route.State == "active", now); err != nil && !onAir {
			return nil, fmt.Errorf("%w, so viewers can't change to it, and nothing was taken. Bring the two in step first. "+
				"Stopping %s instead can take the channel off the air for 20 s", err, other.name)
		}
		for _, t := range own[0].tracks {
			if t.Stalled && other.record().Brings(t) {
				warnings = append(warnings, fmt.Sprintf("Source %s is not sending %s, which viewers will get from %s.", name, t.Name, other.name))
			}
		}
	}
	if what := own[0].blankness(comparedSources(routes)); what != "" {
		warnings = append(warnings, fmt.Sprintf("Source %s is blank: %s. The take keeps it on the air all the same.", name, what))
	}
	if slices.Contains(c.Risks, report.Misaligned) {
		warnings = append(warnings, "The channel's sources are misaligned, so the picture may jump. 'hitless status' says how.")
	}
	if slices.Contains(c.Risks, report.Mismatched) {
		warnings = append(warnings, "The channel's sources differ in their tracks or formats, so some players may not follow.")
	}
	return warnings, nil
}

func (s source) record() health.Record { return health.Record{Tracks: s.tracks, Waiting: s.waiting} }

// vetStep returns an error if s is too far behind another source, or counts its groups differently from one that viewers may have.
func vetStep(s, other source, mayBeOnAir bool, now time.Time) error {
	for _, ours := range s.record().Leading() {
		theirs, _ := other.track(ours.Name)
		if ours.Count.Period <= 0 || theirs.Count.Period <= 0 {
			continue
		}
		a, b := ours.Count.After(now.Sub(s.route.Recorded)-ours.Delay), theirs.Count.After(now.Sub(other.route.Recorded)-theirs.Delay)
		if otherClock := (ours.Mark.Shift - theirs.Mark.Shift).Abs() > dating.LagStep; otherClock && a.After(ours.Delay).Apart(b.After(theirs.Delay)) <= (a.Period*5/4).Seconds() {
			a = b.After(theirs.Delay - ours.Delay) // edges take each for live by its own keyframes
		}
		allowed := max(min(media.DefaultBudget-a.Period-crossing, mostTrail), media.MaxSkew+health.LeastSlack)
		switch apart := a.Apart(b); {
		case apart > media.DefaultBudget.Seconds() && !mayBeOnAir:
		case a.At < b.At && apart > allowed.Seconds():
			return fmt.Errorf("source %s is %.1f s behind %s, and the limit is %v", s.name, apart, other.name, allowed)
		case apart > media.DefaultBudget.Seconds(): // nearer than that, edges are on the earlier source anyway
			return fmt.Errorf("the group numbers of source %s are %.0f s ahead of %s's", s.name, apart, other.name)
		}
	}
	return nil
}

// onAirInstead names a source that supplies this relay's viewers, if the one that is given supplies none.
func onAirInstead(routes []status.Route, source string) (other string) {
	for _, r := range routes {
		if r.State == "active" && r.Source == source {
			return ""
		} else if r.State == "active" {
			other = r.Source
		}
	}
	return other
}
