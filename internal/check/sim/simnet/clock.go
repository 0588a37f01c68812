// Package simnet is a network in virtual time: hosts that crash and pause, and
// links with delay, a rate, heartbeats and cuts. One goroutine runs it all, so a
// seed repeats exactly.
package simnet

import (
	"container/heap"
	"time"
)

// Start is when virtual time begins.
var Start = time.Unix(1_000_000_000, 0)

// Clock runs events in the order of their times, and then of their scheduling.
type Clock struct {
	elapsed time.Duration
	events  events
	serial  uint64
}

// Now returns the virtual time.
func (c *Clock) Now() time.Time { return Start.Add(c.elapsed) }

// Elapsed returns the time since Start.
func (c *Clock) Elapsed() time.Duration { return c.elapsed }

// After schedules do.
func (c *Clock) After(d time.Duration, do func()) {
	c.serial++
	heap.Push(&c.events, &event{c.elapsed + max(d, 0), c.serial, do})
}

// Run lets d pass.
func (c *Clock) Run(d time.Duration) {
	end := c.elapsed + d
	for len(c.events) > 0 && c.events[0].at <= end {
		e := heap.Pop(&c.events).(*event)
		c.elapsed = e.at
		e.do()
	}
	c.elapsed = end
}

type event struct {
	at     time.Duration
	serial uint64
	do     func()
}

type events []*event

func (h events) Len() int      { return len(h) }
func (h events) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *events) Push(e any)   { *h = append(*h, e.(*event)) }

func (h events) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].serial < h[j].serial
}

func (h *events) Pop() any {
	last := len(*h) - 1
	e := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return e
}
