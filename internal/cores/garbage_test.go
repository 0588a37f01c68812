package cores

import (
	"math"
	"runtime"
	"testing"
	"time"
)

func TestACollectionIsDueOnlyIfTheNextBurstWouldSetOneOff(t *testing.T) {
	before := heap{allocated: 1000}
	for _, c := range []struct {
		name string
		now  heap
		want bool
	}{
		{"just collected", heap{live: 200, inUse: 210, goal: 400, allocated: 1050}, false},
		{"room for one more period", heap{live: 200, inUse: 280, goal: 400, allocated: 1050}, false},
		{"no room for it", heap{live: 200, inUse: 320, goal: 400, allocated: 1050}, true},
		{"one is under way", heap{live: 200, inUse: 410, goal: 400, allocated: 1050}, false},
		{"collection is off", heap{live: 200, inUse: 9000, goal: 1 << 62, allocated: 1050}, false},
	} {
		if got := c.now.fillsUp(before); got != c.want {
			t.Errorf("%s: %v", c.name, got)
		}
	}
}

func TestALullKeepsTheHeapSmallOnlyWhereThatIsCheap(t *testing.T) {
	const cost, much, little = time.Millisecond, 100 * time.Millisecond, 10 * time.Millisecond
	for _, c := range []struct {
		name string
		now  heap
		work time.Duration
		want chore
	}{
		{"garbage", heap{live: 200, inUse: 260, goal: 400}, much, collect},
		{"garbage, but a collection would be a tenth of the work", heap{live: 200, inUse: 260, goal: 400}, little, leave},
		{"that much, but the next burst would set one off", heap{live: 200, inUse: 360, goal: 400}, little, collect},
		{"one is under way", heap{live: 200, inUse: 360, goal: 400, oddPauses: 1}, much, leave},
		{"hardly any garbage", heap{live: 200, inUse: 210, goal: 400}, much, leave},
		{"memory that a whole cycle left free", heap{live: 200, inUse: 210, goal: 400, free: 100}, much, release},
		{"memory that the runtime has just freed", heap{live: 200, inUse: 210, goal: 400, free: 100, cycles: 1}, much, leave},
		{"collection is off", heap{live: 200, inUse: 9000, goal: math.MaxUint64, free: 100}, much, leave},
	} {
		c.now.allocated = 1010
		collector := Collector{last: heap{allocated: 1000}, cost: cost}
		if got := collector.choose(c.now, c.work); got != c.want {
			t.Errorf("%s: chore %d, want %d", c.name, got, c.want)
		}
	}
}

func TestTheRuntimeStillReportsTheseFigures(t *testing.T) {
	if h := readHeap(); h.inUse == 0 || h.goal == 0 || h.allocated < h.live {
		t.Errorf("%+v", h)
	}
}

func TestACollectionPausesTwice(t *testing.T) {
	const collections = 40
	before := readHeap()
	for range collections {
		runtime.GC()
	}
	if odd := readHeap().oddPauses - before.oddPauses; odd < -1 || odd >= collections/2 {
		t.Errorf("%d collections made %d pauses more than two each", collections, odd)
	}
}
