package machine

import (
	"math"
	"runtime"
	"runtime/debug"
	"testing"
	"testing/synctest"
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
		want action
	}{
		{"garbage", heap{live: 200, inUse: 260, goal: 400}, much, collect},
		{"garbage, but a collection would be a tenth of the work", heap{live: 200, inUse: 260, goal: 400}, little, leave},
		{"that much, but the next burst would set one off", heap{live: 200, inUse: 360, goal: 400}, little, collect},
		{"one is under way", heap{live: 200, inUse: 360, goal: 400, extraPauses: 1}, much, leave},
		{"hardly any garbage", heap{live: 200, inUse: 210, goal: 400}, much, leave},
		{"memory that a whole cycle left free", heap{live: 200, inUse: 210, goal: 400, free: 100}, much, release},
		{"memory that the runtime has just freed", heap{live: 200, inUse: 210, goal: 400, free: 100, cycles: 1}, much, leave},
		{"collection is off", heap{live: 200, inUse: 9000, goal: math.MaxUint64, free: 100}, much, leave},
	} {
		c.now.allocated = 1010
		collector := Collector{last: heap{allocated: 1000}, cost: cost}
		if got := collector.choose(c.now, c.work); got != c.want {
			t.Errorf("%s: action %d, want %d", c.name, got, c.want)
		}
	}
}

func TestMemoryThatEachFewPeriodsNeedIsNotReturned(t *testing.T) {
	var c Collector
	for i, inUse := range []uint64{560, 380, 560, 380, 380} {
		if got := c.choose(heap{live: 200, inUse: inUse, free: 600 - inUse, goal: 3000}, time.Second); got != collect {
			t.Errorf("lull %d: action %d", i, got)
		}
	}
}

const ballastSize = 32 << 20

var ballast []byte

func TestTheRuntimesFiguresFollowTheHeap(t *testing.T) {
	runtime.GC()
	before := readHeap()
	ballast = make([]byte, ballastSize)
	runtime.GC()
	held := readHeap()
	ballast = nil
	runtime.GC()
	dropped := readHeap()
	for figure, rise := range map[string]int64{
		"allocated":       int64(held.allocated - before.allocated),
		"live":            int64(held.live - before.live),
		"in use":          int64(held.inUse - before.inUse),
		"live, once free": int64(held.live - dropped.live),
	} {
		if rise < ballastSize*7/8 || rise > ballastSize*9/8 {
			t.Errorf("%s moved by %d bytes for an object of %d", figure, rise, ballastSize)
		}
	}
	if held.goal <= held.live || dropped.cycles < before.cycles+2 {
		t.Errorf("from %+v to %+v and %+v", before, held, dropped)
	}
}

func TestALullCollectsOnceTheBurstHasSettledAndNotAgainAtOnce(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100_000)) // so that only the Collector collects
	runtime.GC()
	synctest.Test(t, func(t *testing.T) {
		var c Collector
		// lull reports whether a lull that follows some garbage has collected it after a time.
		lull := func(wait time.Duration) bool {
			c.last, c.cost, c.spent = readHeap(), 0, -time.Hour
			ballast = make([]byte, ballastSize)
			ballast = nil
			before := readHeap().cycles
			c.Lull()
			time.Sleep(wait - time.Nanosecond)
			synctest.Wait()
			if readHeap().cycles != before {
				t.Errorf("it collected within %v", wait)
			}
			time.Sleep(time.Nanosecond)
			synctest.Wait()
			return readHeap().cycles > before
		}
		if !lull(settleTime) || c.cycle != readHeap().cycles {
			t.Errorf("the first lull left %+v, and noted cycle %d", readHeap(), c.cycle)
		}
		if lull(minInterval) {
			t.Error("a lull just after a collection made another")
		}
		if !lull(settleTime) {
			t.Error("a later lull made no collection")
		}
		time.Sleep(minInterval)
	})
}

func TestACollectionPausesTwice(t *testing.T) {
	const collections = 40
	before := readHeap()
	for range collections {
		runtime.GC()
	}
	if extra := readHeap().extraPauses - before.extraPauses; extra < -1 || extra >= collections/2 {
		t.Errorf("%d collections made %d pauses more than two each", collections, extra)
	}
}
