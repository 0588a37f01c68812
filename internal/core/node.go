// Package core is a relay without its sockets, goroutines and clock: routes,
// feeds, local sources and splicers, joined. Events and the time go in, and
// actions come out through Config and the ports. The relay and the simulator
// both run it.
//
// A Node is not safe for concurrent use. After each batch of events its owner
// calls Settle, and it calls Tick every TickEvery.
package core

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/feed"
	"github.com/hitless/hitless/internal/ingress"
	"github.com/hitless/hitless/internal/monitor"
	"github.com/hitless/hitless/internal/port"
	"github.com/hitless/hitless/internal/route"
	"github.com/hitless/hitless/internal/splice"
	"github.com/hitless/hitless/internal/status"
	"github.com/hitless/hitless/internal/wire"
)

// TickEvery is the resolution of a node's timers.
const TickEvery = 10 * time.Millisecond

// pauseAfter is a gap between ticks that means this node was not running.
const pauseAfter = 100 * time.Millisecond

// DefaultStateTracks are the tracks that hold state, unless configured otherwise.
var DefaultStateTracks = []string{"catalog.json"}

// Config describes a node and takes its actions.
type Config struct {
	Name        string
	Incarnation uint64   // random
	StateTracks []string // nil for DefaultStateTracks
	// Send queues a message for a peer. It may refuse a Begin or a Frame.
	Send      func(peer string, m wire.Message) bool
	Outlet    func(peer string) feed.Outlet // see feed.Config
	Memory    *feed.Memory                  // bounds the caches, if set
	Directory port.Directory
	OnSwitch  func(status.Switch)
}

// Node is one relay's state.
type Node struct {
	cfg     Config
	Routes  *route.Table
	Feeds   *feed.Table
	Sources *ingress.Table

	monitor  *monitor.Table
	host     splice.Host
	channels map[string]*channel
	watches  []*Watch          // every track being spliced
	due      []time.Time       // of each one's splicer; kept here, so that a tick fetches only those that are due
	woken    []*splice.Splicer // waiting for a step
	unsure   []*channel        // whose announcement may change with time
	awake    time.Time
	reviewed time.Time
}

// New returns a node with no links.
func New(cfg Config) *Node {
	if cfg.StateTracks == nil {
		cfg.StateTracks = DefaultStateTracks
	}
	n := &Node{cfg: cfg, channels: map[string]*channel{}}
	n.Routes = route.New(route.Config{
		Name: cfg.Name, Incarnation: cfg.Incarnation,
		Send: func(peer string, a wire.Advert) { cfg.Send(peer, a) },
	})
	n.Sources = ingress.NewTable(ingress.Config{
		Name: cfg.Name, Incarnation: cfg.Incarnation, Lost: n.Routes.Lost,
		Publish: n.publish, Withdraw: n.leaveBy(n.Routes.Withdraw), Finish: n.leaveBy(n.Routes.Finish),
	})
	n.Feeds = feed.NewTable(feed.Config{
		Name: cfg.Name, Send: cfg.Send, Outlet: cfg.Outlet, Open: n.Sources.Open, Close: n.Sources.Close, Memory: cfg.Memory,
	})
	n.monitor = monitor.NewTable(monitor.Config{
		Name: cfg.Name, Feeds: n.Feeds, IsState: n.IsState, Declared: n.Sources.Declared, Timing: n.Sources.Timing, Tell: n.Routes.SetHealth,
	})
	n.host = splice.Host{
		Feeds: n.Feeds, Detour: n.Routes.Detour, Lost: n.Routes.Lost, Absent: n.Routes.Absent, Wake: n.wake, OnSwitch: cfg.OnSwitch,
	}
	return n
}

// publish advertises a local source, and has it monitored.
func (n *Node) publish(now time.Time, channel, source string, cost uint32) error {
	err := n.Routes.Publish(now, channel, source, cost)
	if err == nil {
		n.monitor.Add(now, channel, source)
	}
	return err
}

// leaveBy returns what undoes publish, given how the mesh is to be told.
func (n *Node) leaveBy(withdraw func(now time.Time, channel, source string)) func(time.Time, string, string) {
	return func(now time.Time, channel, source string) {
		n.monitor.Remove(now, channel, source)
		withdraw(now, channel, source)
	}
}

// IsState reports whether a track is a state track. Any goroutine may call it.
func (n *Node) IsState(track string) bool { return slices.Contains(n.cfg.StateTracks, track) }

// LinkUp adds a link, or changes its cost.
func (n *Node) LinkUp(now time.Time, peer string, cost uint32) {
	n.Routes.LinkUp(now, peer, cost)
	n.Feeds.LinkUp(peer)
}

// LinkDown removes a link.
func (n *Node) LinkDown(now time.Time, peer string) {
	n.Routes.LinkDown(now, peer)
	n.Feeds.LinkDown(peer)
}

// Receive takes a message from a peer. An error means that the link should close.
func (n *Node) Receive(now time.Time, peer string, m wire.Message) error {
	if a, ok := m.(wire.Advert); ok {
		return n.Routes.Receive(now, peer, a.Data)
	}
	return n.Feeds.Receive(now, peer, m)
}

// Tick runs the timers. Settle must follow.
func (n *Node) Tick(now time.Time) {
	n.noticePause(now)
	if n.awake = now; n.host.Started.IsZero() {
		n.host.Started = now
	}
	n.monitor.Tick(now)
	n.Routes.Tick(now)
	n.Sources.Tick(now)
	n.Feeds.Tick(now)
	for i, due := range n.due {
		if !now.Before(due) {
			n.wake(n.watches[i].splicer)
		}
	}
	n.review(now)
}

func (n *Node) noticePause(now time.Time) {
	if asleep := now.Sub(n.awake); !n.awake.IsZero() && asleep > pauseAfter {
		n.awake = now
		n.Sources.Woke(now, asleep)
		for _, w := range n.watches {
			w.splicer.Woke(now, asleep)
		}
	}
}

func (n *Node) wake(s *splice.Splicer) {
	if !s.Queued {
		s.Queued = true
		n.woken = append(n.woken, s)
	}
}

// maxRounds bounds Settle. A splicer's request can bring it frames from another
// feed, which calls for a second step; whatever is left waits for the next call.
const maxRounds = 4

// Settle draws the consequences of the events since it was last called.
func (n *Node) Settle(now time.Time) {
	n.noticePause(now)
	// Splicers go first: a failover doesn't wait for routes to be worked out.
	n.step(now)
	for _, path := range n.Routes.Changed() {
		n.replan(now, path)
	}
	for i := 0; i < maxRounds && len(n.woken) > 0; i++ {
		n.step(now)
	}
}

func (n *Node) step(now time.Time) {
	count := len(n.woken)
	for i := range count {
		s := n.woken[i]
		s.Queued = false
		before := s.Condition()
		s.Step(now)
		if n.due[s.Index] = s.Due(); s.Condition() != before {
			path, _ := s.Name()
			n.doubt(n.channels[path])
		}
	}
	n.woken = slices.Delete(n.woken, 0, count)
	n.Feeds.Flush(now)
}
