package client

import "time"

// Event is what a Subscription hands over: a *Group or a Signal, and with
// SubscribeOptions.Early also an EarlyFrame or a Cut.
type Event interface{ event() }

// Frame is one frame of a group.
type Frame struct {
	Timestamp int64  // in units of the track's timescale
	Payload   []byte // cut short only by WatcherConfig.KeepBytes
	Size      int    // the payload's full length
}

// Group is a whole group, all of it from one source.
type Group struct {
	Seq       uint64
	Frames    []Frame
	Timescale uint64        // timestamp units a second; it can change with the relay
	Source    string        // name of the source that sent it, or Slate
	Relay     string        // URL of the relay that delivered it, as listed or as the mesh named it
	Age       time.Duration // from its first frame, at the earlier source, to hand-over
	Arrived   time.Time     // when the library had all of it; see SubscribeOptions.Age

	storage *storage
}

// Release lets later groups reuse this one's memory, which spares the garbage collector in a
// program with many subscriptions. It is optional. After it, nothing may use the frames or their
// payloads, which the group's EarlyFrames share.
func (g *Group) Release() {
	if g.storage != nil {
		g.storage.release()
	}
	g.Frames, g.storage = nil, nil
}

// EarlyFrame is a frame of a group that is not whole yet. The Group follows,
// with all its frames, or else a Cut.
type EarlyFrame struct {
	Seq   uint64
	Index int // position in the group, from 0
	Frame
	Timescale uint64 // as in Group
}

// Cut withdraws the early frames of a group. The group may start again, from
// its first frame and another source.
type Cut struct{ Seq uint64 }

// Signal says why no groups are coming. It is sent once for each change, and
// the next group clears it.
type Signal struct {
	Kind   SignalKind
	Detail string // for people
}

// SignalKind is the reason for a Signal.
type SignalKind uint8

// The kinds of Signal. After all but Renumbered the subscription stays open, and
// groups return by themselves when there are some.
const (
	// Unavailable means that no relay has a usable source.
	Unavailable SignalKind = iota + 1
	// Ended means that every source finished cleanly.
	Ended
	// Renumbered means that the sources left count their groups differently.
	// Numbers never fall within a subscription, so this one is over.
	Renumbered
	// TooLong means that groups last longer than the budget allows.
	TooLong
)

func (k SignalKind) String() string {
	switch k {
	case Unavailable:
		return "unavailable"
	case Ended:
		return "ended"
	case Renumbered:
		return "renumbered"
	case TooLong:
		return "too long"
	}
	return "unknown"
}

func (*Group) event()     {}
func (EarlyFrame) event() {}
func (Cut) event()        {}
func (Signal) event()     {}
