package viewer

import (
	"container/heap"
	"runtime"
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
// The pace is set by the network, if that is slower, or by the cores themselves.
// A runner for each core waits behind all other
// runnable goroutines. One that gets a core starts its successor and then sends;
// the successor runs when that send finishes or blocks, or another core is idle.
// So the window is as long as the work takes, sends that wait for the network
// hold no place, and links and sources never queue behind thousands of sends.
type slots struct {
	maxRunners int
	network    *network
	lull       func()
	started    time.Time
	rushUntil  atomic.Int64 // since started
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
			sub.place = uint64(u) | sub.viewer.rank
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

// startRunner reuses a goroutine whose stack has already grown, if one is resting.
func (s *slots) startRunner() {
	if last := len(s.resting) - 1; last >= 0 {
		s.resting[last] <- true
		s.resting = s.resting[:last]
		return
	}
	go s.run()
}

func (s *slots) stopRunner() {
	if s.runners--; s.runners == 0 {
		for _, call := range s.resting {
			call <- false
		}
		s.resting = s.resting[:0]
	}
}

func (s *slots) run() {
	call := make(chan bool, 1)
	for {
		s.yield()
		sub := s.take()
		if sub == nil {
			return
		}
		sub.run()
		if !s.rest(call) || !<-call {
			return
		}
	}
}

// yield lets everything else that is runnable go first. A storm of handshakes can
// make that a long wait for each send, so runners make up for time spent here by
// not yielding for as long again.
func (s *slots) yield() {
	const (
		long    = 2 * time.Millisecond
		maxRush = 100 * time.Millisecond
	)
	before := time.Since(s.started)
	if int64(before) < s.rushUntil.Load() {
		return
	}
	runtime.Gosched()
	if now := time.Since(s.started); now-before > long {
		s.rushUntil.Store(int64(now + min(now-before, maxRush)))
	}
}

// rest reports whether a goroutine that has sent should wait to be called again in this burst.
func (s *slots) rest(call chan bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.runners == 0 || len(s.resting) > 2*s.maxRunners {
		return false
	}
	s.resting = append(s.resting, call)
	return true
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
	// Timers are no finer than this, so the pace is kept in steps of this much.
	const step = 2 * time.Millisecond
	if ahead := s.network.ahead(s.due*int(s.waiting[0].track.size.Load()), now.Sub(s.dueSince), now); ahead > step {
		s.expected = now.Add(ahead)
		time.AfterFunc(ahead-step/2, s.run)
		return nil
	}
	if next := s.waiting[0]; !next.streams && next.overQUIC() {
		if wait := s.packing.admit(next.track.size.Load(), now); wait > 0 {
			time.AfterFunc(wait, s.run)
			return nil
		}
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

// settle corrects what take booked for a turn, now that it is about to send n bytes.
func (s *slots) settle(sub *subscription, n int) {
	if n != sub.prepaid {
		s.network.book(n-sub.prepaid, time.Now())
	}
	sub.prepaid = 0
	if n >= leastProbe && sub.viewer.hub.subscriptions.Load() >= crowd {
		now := time.Now()
		s.network.watch(sub.viewer.Session, sub.backlog, now)
	}
}

// window returns the longest recent wait for a slot, and the longest that has lasted.
func (s *slots) window(now time.Time) (longest, lasting time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.waits.read(now)
}

// queue is a heap of subscriptions by place.
type queue []*subscription

func (q queue) Len() int           { return len(q) }
func (q queue) Less(i, j int) bool { return q[i].place < q[j].place }
func (q queue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }

func (q *queue) Push(x any) {
	sub, _ := x.(*subscription)
	*q = append(*q, sub)
}

func (q *queue) Pop() any {
	last := len(*q) - 1
	sub := (*q)[last]
	(*q)[last] = nil
	*q = (*q)[:last]
	return sub
}
