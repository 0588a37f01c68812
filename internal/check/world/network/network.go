// Package network simulates hosts, and the packets of TCP and UDP between them. It needs the clock of a synctest bubble.
package network

import (
	"container/heap"
	"context"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"
)

// grain is the least time that a packet takes. Events within one share a wake-up.
const grain = 50 * time.Microsecond

// Network is some hosts, each of which can reach every other.
type Network struct {
	mu     sync.Mutex // guards everything in the package
	epoch  time.Time
	random *rand.Rand
	hosts  map[netip.Addr]*Host

	events  events
	serial  uint64
	wake    *time.Timer
	wakesAt time.Duration // 0 if it is not set
}

// New returns a network that runs until ctx ends. The seed decides its losses and jitter.
func New(ctx context.Context, seed uint64) *Network {
	n := &Network{epoch: time.Now().Add(-time.Second), random: rand.New(rand.NewPCG(seed, 0)), hosts: map[netip.Addr]*Host{}, wake: time.NewTimer(0)}
	go func() {
		for {
			select {
			case <-n.wake.C:
				n.fireDue()
			case <-ctx.Done():
				return
			}
		}
	}()
	return n
}

// now is always positive.
func (n *Network) now() time.Duration { return time.Since(n.epoch) }

// Change calls f while no packet moves, so that it may read or set the fields of hosts and lines.
func (n *Network) Change(f func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f()
}

func (n *Network) fireDue() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for now := n.now(); len(n.events) > 0 && n.events[0].at <= now; {
		e := n.events[0]
		heap.Pop(&n.events)
		e.fire(now)
	}
	if n.wakesAt = 0; len(n.events) > 0 {
		n.wakeBy(n.events[0].at)
	}
}

func (n *Network) wakeBy(at time.Duration) {
	if at = (at + grain - 1).Truncate(grain); n.wakesAt == 0 || at < n.wakesAt {
		n.wakesAt = at
		n.wake.Reset(at - n.now())
	}
}

func (n *Network) schedule(at time.Duration, what firer) {
	n.serial++
	n.events = append(n.events, event{at, n.serial, what})
	heap.Push(&n.events, nil)
	n.wakeBy(at)
}

type firer interface{ fire(now time.Duration) }

type event struct {
	at     time.Duration
	serial uint64
	firer
}

// events is a heap. Its users append and read the events themselves, which saves boxing each.
type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (*events) Push(any)       {}

func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].serial < e[j].serial
}

func (e *events) Pop() any {
	last := len(*e) - 1
	(*e)[last], *e = event{}, (*e)[:last]
	return nil
}

// alarm is a timer that is cheap to put off.
type alarm struct {
	ring        func(now time.Duration)
	due, queued time.Duration // 0 is never
}

func (a *alarm) set(n *Network, at time.Duration) {
	if a.due = at; at > 0 && (a.queued == 0 || at < a.queued) {
		a.queued = at
		n.schedule(at, alarmEvent{a, n, at})
	}
}

type alarmEvent struct {
	*alarm
	n  *Network
	at time.Duration
}

func (e alarmEvent) fire(now time.Duration) {
	if e.at != e.queued {
		return
	}
	if e.queued = 0; e.due == 0 || e.due > now {
		e.set(e.n, e.due)
		return
	}
	e.due = 0
	e.ring(now)
}

// waiter is where the readers of a socket wait, or its writers.
type waiter struct {
	sync.Cond
	n        *Network
	deadline time.Time
	timeout  alarm
}

func (w *waiter) init(n *Network) {
	w.L, w.n, w.timeout.ring = &n.mu, n, func(time.Duration) { w.Broadcast() }
}

func (w *waiter) expired() bool { return !w.deadline.IsZero() && !time.Now().Before(w.deadline) }

func (w *waiter) wait() {
	if !w.deadline.IsZero() {
		w.timeout.set(w.n, w.deadline.Sub(w.n.epoch))
	}
	w.Wait()
}

func (w *waiter) setDeadline(t time.Time) error {
	w.n.Change(func() { w.deadline = t })
	w.Broadcast()
	return nil
}
