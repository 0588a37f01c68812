package cores

import (
	"math"
	"runtime"
	"runtime/debug"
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
	// A collection that is not yet needed may cost one part in thrift of the work since
	// the last, and must free one part in worthwhile of the live heap.
	thrift, worthwhile = 30, 6
)

// heap is a reading of the runtime's figures, in bytes.
type heap struct {
	live, inUse, goal, allocated uint64
	free                         uint64 // and not returned to the system
	cycles                       uint64 // a count of collections
	// oddPauses is the collector's pauses less two for each finished collection. So it
	// is one higher while the collector marks, and it rises for good only now and then.
	oddPauses int64
}

func readHeap() heap {
	s := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/allocs:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/gc/cycles/total:gc-cycles"},
		{Name: "/sched/pauses/total/gc:seconds"},
	}
	metrics.Read(s)
	n := func(i int) uint64 { return s[i].Value.Uint64() }
	h := heap{live: n(0), inUse: n(1), goal: n(2), allocated: n(3), free: n(4), cycles: n(5), oddPauses: -2 * int64(n(5))}
	for _, count := range s[6].Value.Float64Histogram().Counts {
		h.oddPauses += int64(count)
	}
	return h
}

// fillsUp reports whether allocating a little more than since before could set a
// collection off, and none has been set off yet.
func (h heap) fillsUp(before heap) bool {
	share := func(size uint64) float64 {
		return (float64(size) - float64(h.live)) / (float64(h.goal) - float64(h.live))
	}
	next := (h.allocated - before.allocated) * 6 / 5
	return share(h.inUse) < latestTrigger && share(h.inUse+next) > earliestTrigger
}

// Collector moves the runtime's collections out of a relay's bursts. A burst
// allocates, so left alone it is what sets a collection off, and it then takes three
// times as long. Between bursts the cores are idle. The zero value is ready.
//
// Where sends dwarf a collection, as at the bitrate of video, it also collects early,
// so that the heap stays near what is live instead of growing to twice that.
type Collector struct {
	busy sync.Mutex
	last heap // at the latest lull

	// Of its own latest collection:
	cycle       uint64
	cost, spent time.Duration // and the process's CPU time when it ended
}

// Lull says that a burst has just ended. It returns at once.
func (c *Collector) Lull() {
	if !c.busy.TryLock() {
		return
	}
	time.AfterFunc(afterglow, func() {
		defer time.AfterFunc(spacing, c.busy.Unlock)
		began := Spent()
		switch c.choose(readHeap(), began) {
		case leave:
			return
		case collect:
			runtime.GC()
		case release:
			debug.FreeOSMemory()
		}
		c.cycle, c.spent = readHeap().cycles, Spent()
		c.cost = c.spent - began
	})
}

type chore uint8

const (
	leave chore = iota
	collect
	release // collect, and return free memory to the system
)

func (c *Collector) choose(now heap, spent time.Duration) chore {
	due := c.last.allocated > 0 && now.fillsUp(c.last)
	marking := now.oddPauses > c.last.oddPauses
	c.last = now
	cheap := spent-c.spent > thrift*c.cost && now.goal < math.MaxInt64/4 // or collection is off
	switch {
	case marking: // another collection would wait for this one, and find nothing
		return leave
	// The heap has only grown since that collection, so what is still free was not needed.
	// The runtime would keep it, since it is within the goal.
	case cheap && now.cycles == c.cycle && now.free > now.live/worthwhile:
		return release
	case due, cheap && now.inUse > now.live+now.live/worthwhile:
		return collect
	}
	return leave
}
