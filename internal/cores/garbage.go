package cores

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"time"
)

const (
	// The runtime starts a collection between these shares of the way to its goal.
	earliestTrigger, latestTrigger = 0.7, 0.95
	// afterglow lets a burst's last packets and their acknowledgements pass first.
	afterglow = 100 * time.Millisecond
	// spacing bounds the cost where bursts come often.
	spacing = time.Second
)

// heap is a reading of the runtime's figures, in bytes.
type heap struct{ live, inUse, goal, allocated uint64 }

func readHeap() heap {
	s := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/allocs:bytes"},
	}
	metrics.Read(s)
	return heap{s[0].Value.Uint64(), s[1].Value.Uint64(), s[2].Value.Uint64(), s[3].Value.Uint64()}
}

// fillsUp reports whether allocating as much again as since before could set a
// collection off, and none has been set off yet.
func (h heap) fillsUp(before heap) bool {
	share := func(size uint64) float64 {
		return (float64(size) - float64(h.live)) / (float64(h.goal) - float64(h.live))
	}
	return share(h.inUse) < latestTrigger && share(h.inUse+h.allocated-before.allocated) > earliestTrigger
}

// Collector moves the runtime's collections out of a relay's bursts. A burst
// allocates, so left alone it is what sets a collection off, and it then takes three
// times as long. Between bursts the cores are idle. The zero value is ready.
type Collector struct {
	busy sync.Mutex
	last heap
}

// Lull says that a burst has just ended. It returns at once, and collects if the
// runtime would otherwise do so before the next burst is over.
func (c *Collector) Lull() {
	if !c.busy.TryLock() {
		return
	}
	time.AfterFunc(afterglow, func() {
		defer time.AfterFunc(spacing, c.busy.Unlock)
		now := readHeap()
		due := c.last.allocated > 0 && now.fillsUp(c.last)
		if c.last = now; due {
			runtime.GC()
		}
	})
}
