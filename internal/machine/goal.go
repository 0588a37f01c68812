package machine

import (
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// putOffFor is how long a lull or a crowd puts collections off. It covers one lull that is missed.
	putOffFor = 5 * time.Second
	// crowdGarbage is what the handshakes of a dead neighbour's viewers leave.
	crowdGarbage = 256 << 20
	// The dearer a collection, the more garbage may wait for it: perScanned times what it scans, up to mostGarbage of the memory limit.
	perScanned, mostGarbage = 8, 0.3
	// From dearScan, which takes most of a second of CPU time, the goal stays raised. A relay that is behind has no lulls.
	dearScan = 128 << 20
)

// heapGoal sets the heap size at which the runtime collects by itself.
//
// While it marks, each goroutine that allocates first does at least 64 KB of the marking, so thousands of connections
// stand still until it is over. A relay that has lulls or a crowd therefore raises the goal, and a Collector picks the moment.
type heapGoal struct {
	until  atomic.Pointer[time.Time]
	raised atomic.Bool

	mu            sync.Mutex
	peak          peak
	live, scanned float64
	percent       int // the usual GOGC, or 0 before SteadyHeap
}

var goal heapGoal

// follow runs after each collection.
func (g *heapGoal) follow() {
	g.mu.Lock()
	now := readHeap()
	g.live, g.scanned = float64(max(now.live, 1)), float64(now.scanned)
	g.percent = g.peak.observe(g.live, time.Now())
	g.mu.Unlock()
	g.set()
	runtime.AddCleanup(new([64]byte), (*heapGoal).follow, g)
}

func (g *heapGoal) set() {
	const leastHeap = 4 << 20 // the runtime scales this by GOGC too
	g.mu.Lock()
	defer g.mu.Unlock()
	var extra float64
	if g.raised.Load() || g.scanned > dearScan {
		extra = min(perScanned*g.scanned+crowdGarbage, mostGarbage*float64(debug.SetMemoryLimit(-1)))
	}
	if g.percent > 0 {
		debug.SetGCPercent(g.percent + int(100*extra/max(g.live, leastHeap)))
	}
}

// putOff raises the goal for a while. It returns at once.
func (g *heapGoal) putOff() {
	if g.until.Store(new(time.Now().Add(putOffFor))); g.raised.Swap(true) {
		return
	}
	go g.set()
	time.AfterFunc(putOffFor, g.lower)
}

func (g *heapGoal) lower() {
	if left := time.Until(*g.until.Load()); left > 0 {
		time.AfterFunc(left, g.lower)
		return
	}
	g.raised.Store(false)
	g.set()
}

// usual returns what the goal would be if it were not raised, or 0 if it is not.
func (g *heapGoal) usual() uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.raised.Load() {
		return 0
	}
	return uint64(g.live * float64(100+g.percent) / 100)
}
