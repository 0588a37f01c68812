package send

import (
	"container/heap"
	"time"
)

// An alarm has a runner call ring at a set time. The runtime's timers would each start a goroutine,
// thousands at once, behind which links and groups would wait. And it scans them all whenever one is set earlier.
type alarm struct {
	ring  func() // it may block
	place int    // in the scheduler's alarms, from 1; 0 while it is not set
}

// setAlarm makes a ring after wait, and not when it was set for before.
func (s *scheduler) setAlarm(a *alarm, wait time.Duration) {
	now := time.Since(s.started)
	s.mu.Lock()
	defer s.mu.Unlock()
	if a.place == 0 {
		s.alarms = append(s.alarms, setting{alarm: a})
		a.place = len(s.alarms)
	}
	s.alarms[a.place-1].at = now + wait
	heap.Fix(&s.alarms, a.place-1)
	s.wakeBy(now+wait, now)
}

func (s *scheduler) stopAlarm(a *alarm) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if a.place != 0 {
		heap.Remove(&s.alarms, a.place-1)
	}
}

// alarms is a heap.
type alarms []setting

type setting struct {
	at time.Duration // since the scheduler started
	*alarm
}

func (h alarms) due(now time.Duration) bool { return len(h) > 0 && h[0].at <= now }

func (h alarms) Len() int           { return len(h) }
func (h alarms) Less(i, j int) bool { return h[i].at < h[j].at }
func (h alarms) Push(any)           { panic("setAlarm appends, which saves an allocation") }

func (h alarms) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i+1, j+1
}

func (h *alarms) Pop() any {
	last := &(*h)[len(*h)-1]
	a := last.alarm
	a.place, last.alarm, *h = 0, nil, (*h)[:len(*h)-1]
	return a
}
