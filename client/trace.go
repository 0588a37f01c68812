package client

// Trace is one thing that happened on the wire, before the library judged it.
// It lets a checker tell a relay's behaviour from the library's.
type Trace struct {
	Kind  TraceKind
	Relay string // URL, as listed or as the mesh named it
	Conn  int    // counts this Watcher's connections from 1

	// These name the wire subscription, from TraceSubscribed on. One Subscription
	// makes a new one at each relay that it asks.
	Channel, Track string
	ID             uint64 // unique within Conn

	Seq    uint64  // the group; for TraceSubscribed the first one asked for, or 0
	Place  uint64  // for TraceGroupFinished, its rank among Conn's finished streams; over QUIC, those that one packet finished share it
	Source string  // for TraceGroupFinished, if the relay has named it by then
	Frames []Frame // for TraceGroupFinished and TraceGroupReset; read-only, and good until the group is released
	Signal Signal  // for TraceSignal
	Err    error   // for TraceDisconnected and TraceGroupReset
}

// TraceKind says what a Trace reports.
type TraceKind uint8

// The kinds of Trace.
const (
	TraceConnected     TraceKind = iota + 1
	TraceDisconnected            // also for a dial that failed
	TraceSubscribed              // the library asked this relay for a track
	TraceUnsubscribed            // and stopped asking
	TraceGroupOpened             // a group's stream began
	TraceGroupFinished           // the relay finished it
	TraceGroupReset              // the relay reset it, or the connection or subscription went first
	TraceSignal                  // the relay said ended, unavailable and so on
	TraceRefused                 // the relay turned the connection or the subscription away as full
)
