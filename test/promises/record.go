// Package promises checks the five promises from outside, apart from the drill:
// it shares no source, viewer, proxy or judge with it.
//
//	go test ./test/promises -faults -parallel 8 -v -timeout 40m
//
// Without -faults only a short set of scenarios runs, with the judge's own tests.
package promises

import (
	"slices"
	"time"
)

// Time counts from the start of a run.
type Time = time.Duration

// Forever ends a Span that has not ended.
const Forever = Time(1 << 60)

// Span is a closed interval.
type Span struct{ From, To Time }

func (s Span) overlaps(o Span) bool { return s.From <= o.To && o.From <= s.To }
func (s Span) has(t Time) bool      { return s.From <= t && t <= s.To }

func anyOverlaps(spans []Span, s Span) bool { return slices.ContainsFunc(spans, s.overlaps) }

// Twin ends the name of a relay that calls itself by another's: t1' says that it is t1.
const Twin = "'"

// Record is everything that the judge knows.
type Record struct {
	Links   [][2]string
	Down    map[string][]Span // by relay, or by link as "a-b"
	Running map[string][]Span // by relay: it is down, but a process of it runs, draining or not yet ready
	Full    map[string][]Span // by relay: it lacks room for all who want it
	Faults  []Fault
	Lives   []*Life
	Watches []*Watch
	Routes  []Route
	Gauges  []Gauge // not judged; they explain a refusal
	Hiccups []Span  // when the recorder's own timers or readers ran late
}

// Fault is something done to the mesh or the sources, or undone.
type Fault struct {
	At      Time
	Lasts   Time // if it goes on hindering, as starvation does
	Delays  bool // it may make groups late, but excuses no skip
	What    string
	Planned bool     // it excuses no skip
	Struck  []string // sources, a relay or a link; it excuses nothing for viewers who did not depend on them
}

// Restart is the What of a Fault at which a relay's new process is ready.
const Restart = "restart"

// Life is a source, from its start to its end.
type Life struct {
	Channel, Name, Relay string
	Spare                string // a second relay that it lists, and moves to
	Span
	Clean    bool
	Skew     Time // how far its encoder runs behind the programme, when nothing holds it up
	Declared bool // it tells its relay the period of every track
	NoClock  bool // its frames have no timestamps, so that its relay dates them by their arrival
	// Counts is when viewers may expect this life's numbers: later than From if
	// it renumbers the channel, and never if it is a misaligned standby.
	Counts     Time
	Renumbered bool
	Resends    Time              // it starts with the groups of this much time before, at once
	Sent       map[string][]Sent // by track; whole groups only
}

// Sent is a whole group at its source.
type Sent struct {
	Slot     int // the group's place in the programme, whatever its number
	Seq      uint64
	Due      Time // of its first frame in the programme: with no skew, had nothing stalled
	Covers   Time // the time that its first frame covers, which has passed when that is sent
	Span          // first frame to last
	Steadily Time // since when the source has kept real-time pace
}

// Watch is one subscription.
type Watch struct {
	Viewer, Channel, Track string
	Scheme                 string
	Relays                 []string
	Stock                  bool
	Dialled                Time // when a stock viewer's connection opened
	Dropped                bool // it ended with that connection
	Budget                 Time
	Span
	Away   []Span // the viewer was not reading, or its line was frozen
	Events []Event
}

// Event is a delivered group, or else a signal.
type Event struct {
	At     Time
	Signal string
	Detail string // of a signal
	Seq    uint64
	Life   int // index in Record.Lives
	Slot   int
	Relay  string // that delivered it
	Rank   uint64 // of its end on the wire, for a stock viewer
	Flaw   string // what is wrong with its frames
}

// The signals.
const (
	Unavailable = "unavailable"
	Ended       = "ended"
	Renumbered  = "renumbered"
	Overloaded  = "overloaded"
)

// udpSchemes are the transports on QUIC.
var udpSchemes = []string{"moql", "https"}

// Catalog is the state track.
const Catalog = "catalog.json"

// Route is an entry of a relay's /routes, sampled at At.
type Route struct {
	At, Took               Time // of the question
	Channel, Source, State string
	Health, Timing         string
	Hops                   []string
	AtTwin                 bool // the first hop is the Twin of that name
}

// Gauge is a line of a relay's /metrics.
type Gauge struct {
	At          Time
	Relay, Line string
}
