package viewer

import (
	"container/heap"
	"sync"
	"sync/atomic"
	"time"
)

// slots decides when each waiting subscription sends.
//
// Subscriptions go in order of rank, which is fixed when a viewer connects, so a
// viewer's place in the burst is the same from group to group, whatever order
// the channels finish in. A channel that a failover made late overtakes the
// burst, and under overload it is the newest viewers who wait.
//
// The pace is set by the network, if that is slower, or by the runners, which take
// the turns as fast as the cores allow.
type slots struct {
	maxRunners int
	network    *network
	lull       func() // Options.Lull
	started    time.Time
	rushUntil  atomic.Int64 // since started; see yield
	longest    atomic.Int64 // of waits, when it was last added to

	mu        sync.Mutex
	waiting   queue
	runners   int
	resting   []chan bool
	arrivals  uint64
	due       int       // waiting turns of viewers who are watching
	dueSince  time.Time // when there was last none
	busySince time.Time // when no turn of any kind was last waiting
	expected  time.Time // when a runner should next look at the queue
	resumed   time.Time // when one last came far too late
	packing   packing
	waits     recent // for a slot
}

// shortestBurst is the least time for which turns must have been due to count as a burst.
const shortestBurst = 25 * time.Millisecond

// pausedAfter is how late a runner must be to show that the process wasn't running.
// That wait says nothing of the load, or of a viewer's next slot.
const pausedAfter = 500 * time.Millisecond

// behindAfter is how long turns may have been due before newcomers give way.
const behindAfter = 100 * time.Millisecond

func newSlots(cores int, network *network, lull func()) *slots {
	return &slots{maxRunners: cores, network: network, lull: lull, packing: newPacking(cores), started: time.Now()}
}

// urgency orders turns before rank does.
type urgency uint64

const (
	turnJoining urgency = iota << 62 // the viewer has nothing to play yet
	turnDue                          // a group is whole, or the subscription has changed
	// turnEarly is for frames of an unfinished group. These turns come first come, first
	// served: they never stop coming, so by rank the last viewers would starve.
	turnEarly
)

func (s *slots) enqueue(u urgency, subs ...*subscription) {
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.waiting) == 0 {
		s.expected, s.busySince = now, now
	}
	behind := s.due > 0 && now.Sub(s.dueSince) > behindAfter // then newcomers wait like the rest
	for _, sub := range subs {
		sub.queuedAt = now
		switch {
		case sub.joining && (!behind || sub.isMover()):
			sub.place = uint64(turnJoining) | sub.viewer.rank
		case u == turnEarly:
			s.arrivals++
			sub.place = uint64(u) | s.arrivals
		default:
			sub.place = uint64(u) | sub.slot()
		}
		if sub.isDue() {
			if s.due++; s.due == 1 {
				s.dueSince = now
			}
		}
		heap.Push(&s.waiting, sub)
	}
	for ; s.runners < min(s.maxRunners, len(s.waiting)); s.runners++ {
		s.startRunner()
	}
}

// neighbours is how many consecutive ranks may swap places. They take some 25 ms on two cores.
const neighbours = 128

// slot orders viewers by rank, except that neighbours who watch one track go
// together, while its group is in the cores' caches.
func (s *subscription) slot() uint64 {
	block, within := s.viewer.rank/neighbours, s.viewer.rank%neighbours
	return (block<<16|uint64(s.track.number))*neighbours + within
}

func (s *subscription) isDue() bool { return !s.joining && s.place < uint64(turnEarly) }

// lag is how long viewers who are watching have been waiting for slots, without a break.
func (s *slots) lag(now time.Time) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.due == 0 {
		return 0
	}
	return now.Sub(s.dueSince)
}

// take returns the next subscription to send, if any, and hands on the runner's place.
func (s *slots) take() *subscription {
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.waiting) == 0 {
		s.stopRunner()
		return nil
	}
	if now.Sub(s.expected) > pausedAfter {
		s.resumed, s.dueSince, s.busySince = now, now, now
	}
	s.expected = now
	if wait := s.holdBack(now); wait > 0 {
		time.AfterFunc(wait, s.run)
		return nil
	}
	earliest := now
	if s.due > 0 {
		earliest = s.dueSince
	}
	sub, _ := heap.Pop(&s.waiting).(*subscription)
	if sub.isDue() {
		if s.due--; s.due == 0 && s.lull != nil && now.Sub(s.dueSince) > max(shortestBurst, time.Duration(s.longest.Load())/2) {
			s.lull()
		}
	}
	if len(s.waiting) > 0 {
		s.startRunner()
	} else {
		s.stopRunner()
	}
	if !sub.streams {
		sub.prepaid = int(sub.track.size.Load())
		s.network.book(sub.prepaid, now)
	}
	sub.backlog = now.Sub(s.busySince)
	sub.waited = min(now.Sub(sub.queuedAt), now.Sub(s.resumed))
	if !sub.joining {
		s.waits.note(sub.waited, earliest, now)
		longest, _ := s.waits.read(now)
		s.longest.Store(int64(longest))
	}
	return sub
}

// holdBack returns how long the next turn must wait for the network, or for QUIC's packing.
func (s *slots) holdBack(now time.Time) time.Duration {
	// Timers are no finer than this, so the pace is kept in steps of this much.
	const step = 2 * time.Millisecond
	next := s.waiting[0].sub
	size := next.track.size.Load()
	if ahead := s.network.ahead(s.due*int(size), now.Sub(s.dueSince), now); ahead > step {
		s.expected = now.Add(ahead)
		return ahead - step/2
	}
	if !next.streams && next.overQUIC() {
		return s.packing.admit(size, now)
	}
	return 0
}

// settle corrects what take booked for a turn, now that it is about to send n bytes.
func (s *slots) settle(sub *subscription, n int) {
	if n != sub.prepaid {
		s.network.book(n-sub.prepaid, time.Now())
	}
	sub.prepaid = 0
	if n >= leastProbe && sub.viewer.hub.subscriptions.Load() >= crowd {
		s.network.watch(sub.viewer.Session, sub.backlog, time.Now())
	}
}

// window returns the longest recent wait for a slot, and the longest that has lasted.
func (s *slots) window(now time.Time) (longest, lasting time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.waits.read(now)
}

// queue is a heap of subscriptions by place. The places are copied into it, since
// each subscription that a comparison looked at would be a cache miss.
type queue []waiter

type waiter struct {
	place uint64
	sub   *subscription
}

func (q queue) Len() int           { return len(q) }
func (q queue) Less(i, j int) bool { return q[i].place < q[j].place }
func (q queue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }

func (q *queue) Push(x any) {
	sub, _ := x.(*subscription)
	*q = append(*q, waiter{sub.place, sub})
}

func (q *queue) Pop() any {
	last := len(*q) - 1
	sub := (*q)[last].sub
	(*q)[last] = waiter{}
	*q = (*q)[:last]
	return sub
}
