package machine

import (
	"runtime"
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheRuntimeCollectsNothingWhileThatIsPutOff(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	runtime.GC()
	synctest.Test(t, func(t *testing.T) {
		collects := func() bool {
			synctest.Wait()
			before := readHeap().cycles
			for range 128 {
				ballast = make([]byte, 1<<20)
			}
			ballast = nil
			return readHeap().cycles > before
		}
		g := heapGoal{live: float64(readHeap().live), percent: 100}
		g.putOff()
		time.Sleep(putOffFor / 2)
		g.putOff()
		if time.Sleep(putOffFor * 3 / 4); collects() || g.usual() == 0 {
			t.Error("it was not put off")
		}
		if time.Sleep(putOffFor / 2); !collects() || g.usual() != 0 {
			t.Error("it is still put off")
		}
	})
}

func TestALullCollectsAtTheUsualGoalUnlessACrowdIsComingOrThatTakesLong(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		inUse    uint64
		arrivals int
		cost     time.Duration
		want     action
	}{{390, 0, ms, leave}, {410, 0, ms, collect}, {410, crowdSize, ms, leave}, {410, 0, maxEarlyTime, leave}, {700, crowdSize, maxEarlyTime, collect}} {
		synctest.Test(t, func(t *testing.T) {
			collector := Collector{last: heap{allocated: 1000}, cost: c.cost}
			for range c.arrivals {
				collector.crowd.add()
			}
			if got := collector.choose(heap{live: 200, inUse: c.inUse, usualGoal: 400, goal: 800, allocated: 1010}, 0); got != c.want {
				t.Errorf("%+v: action %d", c, got)
			}
		})
	}
}
