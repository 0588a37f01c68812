package machine

import (
	"runtime"
	"sync"
	"time"
)

// timerGrain is how late a shared Timer may fire.
const timerGrain = 10 * time.Millisecond

// Timers are for each of many connections. Those that are due together share one of the runtime's timers and one
// goroutine. The runtime scans all of its own whenever a short one is reset, which took 6% of a full relay's CPU.
// The zero value is for one connection, and is never late.
type Timers struct {
	grain  time.Duration
	yields bool
	mu     sync.Mutex
	origin time.Time
	slots  map[time.Duration]*slot // by when they are due, since origin
}

// SharedTimers returns Timers for a crowd.
func SharedTimers() *Timers { return TimersEvery(timerGrain) }

// TimersEvery returns Timers that may fire so much late.
func TimersEvery(grain time.Duration) *Timers { return &Timers{grain: grain} }

// YieldingTimers is TimersEvery for timers that must not overtake what the network has brought. A busy runtime runs the work of
// its own timers first, and 60 times as often. Timers that notice silence would so cause it, and then take all of the CPU.
func YieldingTimers(grain time.Duration) *Timers { return &Timers{grain: grain, yields: true} }

type slot struct {
	at     time.Duration
	alarm  *time.Timer
	timers []*Timer
}

// Timer is like one from time.AfterFunc.
type Timer struct {
	of    *Timers
	f     func()
	slot  *slot // nil unless it is set
	index int
}

// AfterFunc calls f, which must not block, once wait has passed.
func (ts *Timers) AfterFunc(wait time.Duration, f func()) *Timer {
	t := ts.NewTimer(f)
	t.Reset(wait)
	return t
}

// NewTimer is AfterFunc for a Timer that is not yet set.
func (ts *Timers) NewTimer(f func()) *Timer { return &Timer{of: ts, f: f} }

// Reset sets the timer anew.
func (t *Timer) Reset(wait time.Duration) {
	const longest = 100 * 365 * 24 * time.Hour // or the sum could overflow
	ts := t.of
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if t.unset(); ts.slots == nil {
		ts.origin, ts.slots = time.Now(), map[time.Duration]*slot{}
	}
	now := time.Since(ts.origin)
	at := (now + min(wait, longest) + max(ts.grain-1, 0)).Truncate(ts.grain)
	s := ts.slots[at]
	if s == nil {
		s = &slot{at: at}
		s.alarm, ts.slots[at] = time.AfterFunc(at-now, func() { ts.fire(s) }), s
	}
	t.slot, t.index, s.timers = s, len(s.timers), append(s.timers, t)
}

// Stop calls the timer off, unless it has begun to fire.
func (t *Timer) Stop() {
	t.of.mu.Lock()
	defer t.of.mu.Unlock()
	t.unset()
}

func (t *Timer) unset() {
	s := t.slot
	if s == nil {
		return
	}
	last := len(s.timers) - 1
	s.timers[last].index = t.index
	s.timers[t.index] = s.timers[last]
	if t.slot, s.timers[last], s.timers = nil, nil, s.timers[:last]; last == 0 {
		s.alarm.Stop()
		delete(t.of.slots, s.at)
	}
}

func (ts *Timers) fire(s *slot) {
	if ts.yields {
		runtime.Gosched() // to the end of the queue in which readers wait
	}
	ts.mu.Lock()
	defer ts.mu.Unlock()
	for len(s.timers) > 0 {
		t := s.timers[len(s.timers)-1]
		t.unset()
		ts.mu.Unlock()
		t.f()
		ts.mu.Lock()
	}
}
