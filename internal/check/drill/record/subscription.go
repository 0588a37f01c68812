package record

import (
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
)

// Subscription is all that one viewer saw of one track. It is judged on the
// machine that saw it, and only the verdict is kept.
type Subscription struct {
	Viewer *plan.Viewer
	plan.Stay
	Track int
	// Newcomer: the viewer had never had a group before this stay.
	Newcomer bool
	Events   []Event // in order of time
	// Flaws says what was wrong with a group, by its index in Events.
	Flaws map[int]string
	// Notes says what a simulated source knew of a delivered group, by the same index.
	Notes map[int]Note
}

// Add appends an event, with its flaw unless that is empty.
func (s *Subscription) Add(e Event, flaw string) {
	if flaw != "" {
		if s.Flaws == nil {
			s.Flaws = map[int]string{}
		}
		s.Flaws[len(s.Events)] = flaw
	}
	s.Events = append(s.Events, e)
}

// Event is one thing that a viewer saw. It holds no pointer, since there are millions.
type Event struct {
	At     time.Duration
	Held   time.Duration // how long the library had had a group that it delivered
	Seq    uint64        // the group's number on the wire
	Group  int32         // its index, from its label
	Wire   uint32        // tells the viewer's subscriptions on the wire apart
	Relay  int16
	LagMS  uint16 // how late the viewer's process was running
	Place  uint16 // among its connection's finished streams; it wraps
	Source uint8  // rank
	Kind   Kind
}

// Arrived is when a group that was delivered reached the viewer.
func (e Event) Arrived() time.Duration { return e.At - e.Held }

// Kind says what an Event is.
type Kind uint8

// The kinds of Event.
const (
	// Delivered: the application got a group.
	Delivered Kind = iota
	// Finished: the relay finished a group on the wire, under the viewer library.
	Finished
	// Asked: a relay was asked for the track.
	Asked
	// Disconnected: the connection to a relay ended, or could not be made.
	Disconnected
	// Refused: a relay said that it was full.
	Refused
	// Restarted: the application subscribed anew, so numbers may fall.
	Restarted
	// Cut: the relay gave up a group that it had begun to stream. Only a simulated viewer sees this and the next two.
	Cut
	// Withdrawn: the relay stopped announcing the channel.
	Withdrawn
	// Resumed: the relay took a signal back.
	Resumed
	// The rest are signals. A real viewer has the last two as Unavailable.
	Unavailable
	Ended
	Renumbered
	TooLong
)

func (k Kind) String() string {
	return [...]string{
		"delivered", "on the wire", "asked", "disconnected", "refused", "subscribed anew",
		"cut", "withdrawn", "resumed", "unavailable", "ended", "renumbered", "too-long",
	}[k]
}
