package simnet

import (
	"math/rand/v2"
	"time"

	"github.com/hitless/hitless/internal/format/wire"
)

// Node is the program on a host.
type Node interface {
	LinkUp(now time.Time, peer string, cost uint32)
	LinkDown(now time.Time, peer string)
	LinkQuiet(now time.Time, peer string, quiet bool)
	Receive(now time.Time, peer string, m wire.Message) error
	Tick(now time.Time)
}

// Net is a set of hosts and the links between them.
type Net struct {
	Clock
	Rand  *rand.Rand
	Hosts []*Host
	Links []*Link
	// FrameBytes counts what has crossed the links.
	FrameBytes int

	// Boot returns the program for a new life of a host.
	Boot func(h *Host) Node
	// TickEvery is how often each program's Tick is called.
	TickEvery time.Duration
	// Each of these may be nil. Around wraps every step that a host takes, Sent sees
	// each message that leaves a host, and Refused each error from a Receive.
	Around  func(h *Host, step func())
	Sent    func(from, to *Host, m wire.Message)
	Refused func(h *Host, peer string, err error)
}

// New returns the hosts and links of a topology. No host is running yet.
func New(top Topology, rng *rand.Rand) *Net {
	n := &Net{Rand: rng, TickEvery: 20 * time.Millisecond}
	for _, name := range top.Relays {
		n.AddHost(name)
	}
	for _, e := range top.Edges {
		n.AddLink(n.Hosts[e.A], n.Hosts[e.B], e.Cost, e.Delay)
	}
	return n
}

// AddHost adds a host that is not running. Its name need not be unique.
func (n *Net) AddHost(name string) *Host {
	h := &Host{Name: name, Index: len(n.Hosts), net: n}
	n.Hosts = append(n.Hosts, h)
	return h
}

// Host returns the first host with this name, or nil.
func (n *Net) Host(name string) *Host {
	for _, h := range n.Hosts {
		if h.Name == name {
			return h
		}
	}
	return nil
}

// Between returns a random duration from lo up to hi.
func (n *Net) Between(lo, hi time.Duration) time.Duration {
	return lo + time.Duration(n.Rand.Int64N(int64(hi-lo)+1))
}

// Host is a machine that runs one relay.
type Host struct {
	Name  string
	Index int
	Links []*Link
	Node  Node // nil while it is not running
	Life  int  // counts its starts

	net     *Net
	ends    map[string]*end // that are open, by the peer's name
	paused  bool
	waiting []func()
}

// Working reports whether the host is running and not paused.
func (h *Host) Working() bool { return h.Node != nil && !h.paused }

// Start boots the host with empty memory, unless it is running.
func (h *Host) Start() {
	if h.Node != nil {
		return
	}
	h.Life++
	h.ends = map[string]*end{}
	h.Node = h.net.Boot(h)
	life := h.Life
	var tick func()
	step := func() {
		for _, l := range h.Links {
			l.mind(h)
		}
		h.Node.Tick(h.net.Now())
	}
	tick = func() {
		if h.Life != life || h.Node == nil {
			return
		}
		if !h.paused {
			h.Do(step)
		}
		h.net.After(h.net.TickEvery, tick)
	}
	h.net.After(h.net.Between(0, h.net.TickEvery), tick)
}

// Crash kills the program. Its connections are closed, so its peers soon know.
func (h *Host) Crash() {
	for _, l := range h.Links {
		if e := l.ends[l.side(h)]; e != nil && !e.closed {
			e.hangUp()
		}
	}
	h.PowerOff()
}

// PowerOff stops the host without a word.
func (h *Host) PowerOff() {
	for _, l := range h.Links {
		if e := l.ends[l.side(h)]; e != nil {
			e.closed = true
		}
	}
	h.Node, h.ends, h.paused, h.waiting = nil, nil, false, nil
}

// Pause freezes the program. What arrives waits in its sockets.
func (h *Host) Pause() { h.paused = h.Node != nil }

// Wake resumes a paused program, which reads its sockets before its next Tick.
func (h *Host) Wake() {
	waiting := h.waiting
	h.paused, h.waiting = false, nil
	for _, step := range waiting {
		h.Do(step)
	}
}

// Do has the program take a step: now, or when it wakes, or never if it is dead.
func (h *Host) Do(step func()) {
	switch {
	case h.Node == nil:
	case h.paused:
		h.waiting = append(h.waiting, step)
	case h.net.Around != nil:
		h.net.Around(h, step)
	default:
		step()
	}
}

// Send queues a message for a peer. Like a real link, it refuses only a Begin or
// a Frame, when too much is waiting.
func (h *Host) Send(peer string, m wire.Message) bool {
	e := h.ends[peer]
	return e == nil || e.send(m, time.Time{})
}

// SendFrame is Send for a frame, which a slow link drops if it still waits when it expires. The zero time is never.
func (h *Host) SendFrame(peer string, f wire.Frame, expires time.Time) bool {
	e := h.ends[peer]
	return e == nil || e.send(f, expires)
}

// Linked reports whether the program has been told that a link to peer is up.
func (h *Host) Linked(peer string) bool { return h.ends[peer] != nil }
