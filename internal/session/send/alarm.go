package send

import (
	"container/heap"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/machine/latch"
)

// alarmGrain is how late an alarm may ring. The runtime's own timers are no finer on an idle core.
const alarmGrain = time.Millisecond

// An alarm has a runner call ring at a set time. The runtime's timers would each start a goroutine,
// thousands at once, behind which links and groups would wait. And it scans them all whenever one is set earlier.
type alarm struct {
	ring  func() // it may block
	slot  *slot  // nil while it is not set
	index int
}

// slot is the alarms that are set for one time, in order. Nearly all are set anew before that. This leaves a hole,
// and so touches no other alarm, each of which would be a cache miss.
type slot struct {
	at         time.Duration // since the scheduler started
	alarms     []*alarm
	next, left int // the index from which there are any, and how many
	place      int // in the heap
}

// alarms has a lock of its own, which comes after the scheduler's.
type alarms struct {
	first atomic.Int64 // the time of the first slot, or 0

	mu    latch.Latch
	slots map[time.Duration]*slot
	order slotHeap
}

// setAlarm makes a ring after wait, and not when it was set for before.
func (s *scheduler) setAlarm(a *alarm, wait time.Duration) {
	now := time.Since(s.started)
	at := max((now + wait + alarmGrain - 1).Truncate(alarmGrain), 1)
	if wait <= 0 {
		at = max(now.Truncate(alarmGrain), 1)
	}
	if s.alarms.set(a, at) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.wakeBy(at, now)
	}
}

func (s *scheduler) stopAlarm(a *alarm) {
	s.alarms.mu.Lock()
	defer s.alarms.mu.Unlock()
	s.alarms.unset(a)
}

// set reports whether a is now the only alarm that is first.
func (h *alarms) set(a *alarm, at time.Duration) (first bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.unset(a)
	to := h.slots[at]
	if to == nil {
		if to = (&slot{at: at}); h.slots == nil {
			h.slots = map[time.Duration]*slot{}
		}
		h.slots[at] = to
		heap.Push(&h.order, to)
		if first = to.place == 0; first {
			h.first.Store(int64(at))
		}
	}
	a.slot, a.index = to, len(to.alarms)
	to.alarms, to.left = append(to.alarms, a), to.left+1
	return first
}

func (h *alarms) unset(a *alarm) {
	from := a.slot
	if from == nil {
		return
	}
	a.slot, from.alarms[a.index] = nil, nil
	if from.left--; from.left > 0 {
		return
	}
	delete(h.slots, from.at)
	if heap.Remove(&h.order, from.place); len(h.order) == 0 {
		h.first.Store(0)
	} else {
		h.first.Store(int64(h.order[0].at))
	}
}

func (h *alarms) isSet(a *alarm) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return a.slot != nil
}

// next returns when the first alarm rings, or never.
func (h *alarms) next() time.Duration {
	if at := h.first.Load(); at != 0 {
		return time.Duration(at)
	}
	return never
}

// pop returns an alarm that is due, or nil.
func (h *alarms) pop(now time.Duration) *alarm {
	if h.next() > now {
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.next() > now {
		return nil
	}
	due := h.order[0]
	for due.alarms[due.next] == nil {
		due.next++
	}
	a := due.alarms[due.next]
	h.unset(a)
	return a
}

type slotHeap []*slot

func (h slotHeap) Len() int           { return len(h) }
func (h slotHeap) Less(i, j int) bool { return h[i].at < h[j].at }

func (h slotHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i, j
}

func (h *slotHeap) Push(x any) {
	s, _ := x.(*slot)
	s.place, *h = len(*h), append(*h, s)
}

func (h *slotHeap) Pop() any {
	last := len(*h) - 1
	s := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return s
}
