package machine

import (
	"math"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync"
	"time"
)

const (
	// The runtime starts a collection between these shares of the way to its goal.
	earliestTrigger, latestTrigger = 0.7, 0.95
	// burstMargin allows for a burst that allocates a fifth more than the last did.
	burstMargin = 1.2
	// settleTime lets a burst's last packets, and their acknowledgements from across a continent, pass first.
	settleTime = 100 * time.Millisecond
	// minInterval between collections bounds their cost where bursts come often.
	minInterval = time.Second
	// maxEarlyCost is the share of the process's CPU time that collections which are not
	// yet needed may take. It is small enough to be lost in what a busy relay varies by.
	maxEarlyCost = 1.0 / 30
	// maxEarlyTime is the most CPU time for one of those. A longer one may outlast the lull, so it waits for the raised goal.
	maxEarlyTime = time.Second
	// minGain is the share of the live heap that such a collection must free. Each one marks
	// the whole live heap, however little it frees.
	minGain = 1.0 / 6
)

// heap is a reading of the runtime's figures, in bytes.
type heap struct {
	live, inUse, goal, allocated uint64
	usualGoal                    uint64 // what the goal would be, if collections are put off; otherwise 0
	spare                        uint64 // what a failover would take beyond inUse, if that should be kept ready
	free                         uint64 // and not returned to the system
	scanned                      uint64 // of live, and the stacks
	cycles                       uint64 // a count of collections
	// extraPauses is the collector's pauses less two for each finished collection. So it
	// is one higher while the collector marks, and it rises for good only now and then.
	extraPauses int64
}

func readHeap() heap {
	s := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/allocs:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/gc/cycles/total:gc-cycles"},
		{Name: "/sched/pauses/total/gc:seconds"}, {Name: "/gc/scan/total:bytes"},
	}
	metrics.Read(s)
	n := func(i int) uint64 { return s[i].Value.Uint64() }
	h := heap{live: n(0), inUse: n(1), goal: n(2), allocated: n(3), free: n(4), cycles: n(5), scanned: n(7), extraPauses: -2 * int64(n(5))}
	for _, count := range s[6].Value.Float64Histogram().Counts {
		h.extraPauses += int64(count)
	}
	return h
}

// fillsUp reports whether allocating a little more than since before could set a
// collection off, and none has been set off yet.
func (h heap) fillsUp(before heap) bool {
	share := func(size uint64) float64 {
		return (float64(size) - float64(h.live)) / (float64(h.goal) - float64(h.live))
	}
	next := uint64(float64(h.allocated-before.allocated) * burstMargin)
	return share(h.inUse) < latestTrigger && share(h.inUse+next) > earliestTrigger
}

// Collector moves the runtime's collections out of a relay's bursts. A burst
// allocates, so left alone it is what sets a collection off, and it then takes three
// times as long. Between bursts the cores are idle. The zero value is ready.
//
// Where sends dwarf a collection, as at the bitrate of video, it also collects early,
// so that the heap stays near what is live instead of growing to twice that.
type Collector struct {
	crowd crowd

	busy  sync.Mutex
	spare spare
	last  heap      // at the latest lull
	sizes [4]uint64 // what was in use at the latest few

	// Of its own latest collection:
	cycle uint64        // the runtime's count of collections after it
	cost  time.Duration // the CPU time that it took
	spent time.Duration // the process's CPU time when it ended
}

// Lull says that a burst has just ended. It returns at once.
func (c *Collector) Lull() {
	if goal.putOff(); !c.busy.TryLock() {
		return
	}
	time.AfterFunc(settleTime, func() {
		defer time.AfterFunc(minInterval, c.busy.Unlock)
		began, now := Spent(), readHeap()
		now.usualGoal, now.spare = goal.usual(), c.spare.needed(now, began, time.Now())
		switch c.choose(now, began) {
		case leave:
			return
		case collect:
			c.last.allocated += c.spare.warm(now.spare)
			runtime.GC()
		case release:
			debug.FreeOSMemory()
		}
		c.cycle, c.spent = readHeap().cycles, Spent()
		c.cost = c.spent - began
	})
}

// Arrived counts a new session. While a crowd is coming, collections are put off: they would free little.
func (c *Collector) Arrived() {
	if c.crowd.add() {
		goal.putOff()
	}
}

// crowd notices crowdSize arrivals within a second.
type crowd struct {
	mu        sync.Mutex
	count     int
	began, at time.Time // the count; the last crowd
}

const crowdSize = 50

// add reports whether this arrival has made a crowd.
func (c *crowd) add() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now := time.Now(); now.Sub(c.began) > time.Second {
		c.count, c.began = 0, now
	}
	if c.count++; c.count >= crowdSize {
		c.at = time.Now()
	}
	return c.count == crowdSize
}

func (c *crowd) coming() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Since(c.at) < time.Second
}

type action uint8

const (
	leave action = iota
	collect
	release // collect, and return free memory to the system
)

// choose decides what to do in a lull, given the process's CPU time so far.
func (c *Collector) choose(now heap, spent time.Duration) action {
	due := c.last.allocated > 0 && now.fillsUp(c.last)
	marking := now.extraPauses > c.last.extraPauses
	c.last = now
	copy(c.sizes[1:], c.sizes[:])
	c.sizes[0] = now.inUse
	enabled := now.goal < math.MaxInt64/4 // GOGC=off sets a goal that no heap reaches
	cheap := enabled && c.cost < maxEarlyTime && float64(c.cost) < maxEarlyCost*float64(spent-c.spent)
	gain := uint64(minGain * float64(now.live))
	needed := max(slices.Max(c.sizes[:]), now.live) + now.spare
	switch {
	case marking: // another collection would wait for this one, and find nothing
		return leave
	case c.crowd.coming() && !due:
		return leave
	// The runtime would keep what no recent period has needed, since it is within the goal. But a release returns
	// the room for the next periods' garbage too, which comes back at a fault for each page. So it must gain more than that.
	case cheap && now.cycles == c.cycle && now.inUse+now.free > needed+max(gain, needed-now.live):
		return release
	case due, c.cost < maxEarlyTime && now.usualGoal > 0 && now.inUse > now.usualGoal, cheap && now.inUse > now.live+gain:
		return collect
	}
	return leave
}
