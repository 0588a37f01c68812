package record

import (
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
)

// Simulation is all that a simulated run shows the judge. Real sources follow the plan's
// script to the letter. Simulated ones are models that react to their relays, so they say what they did.
type Simulation struct {
	// Subscriptions have one for each life of a viewer's relay. The catalog's track follows the channel's own.
	Subscriptions []*Subscription
	Sources       []*Sent // by index in the plan
	// Outages are the times that a relay or a link was down, and no fault of the schedule says so.
	Outages []*plan.Fault
}

// Sent is what one source did.
type Sent struct {
	// Down is when each track was not there for the asking, or not on time.
	Down []Periods
	// Ambiguous is when each track could not be told from a late copy of another source's.
	Ambiguous []Periods
	// Counts are the source's renumberings, in order.
	Counts []Count
	// Connects and Exits are the times at which it made a connection, and finished one cleanly.
	Connects, Exits []time.Duration
	// Ends is when it first sent each group's last frame.
	Ends map[TrackGroup]time.Duration
}

// TrackGroup is the index of a track, and that of one of its groups.
type TrackGroup struct{ Track, Group int }

// Count is a way of numbering groups, from a time on.
type Count struct {
	From  time.Duration
	First int // the number that group 0 would have
}

// Seq returns the number that the source would give a group at a time.
func (s *Sent) Seq(group int, at time.Duration) uint64 {
	first := plan.FirstSeq
	for _, c := range s.Counts {
		if c.From <= at {
			first = c.First
		}
	}
	return uint64(first + group)
}

// Note is what a group's source knew of it.
type Note struct {
	// Short: the source finished it early. One of its first groups must have several frames, and lack 0.5 s.
	Short bool
	// Lacking: it has fewer frames than its source declared, and its ingress had no reason to doubt that count.
	Lacking bool
	// Undated: neither its publisher nor its ingress had lately seen the source on time.
	Undated bool
}
