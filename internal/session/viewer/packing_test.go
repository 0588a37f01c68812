package viewer

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestQUICSendsFollowTheCores(t *testing.T) {
	const cores, size, sends = 2, 750_000, 1000
	slowest := time.Duration(8.0 * size * sends / leastQUICPerCore / cores * float64(time.Second))
	for _, c := range []struct {
		name     string
		runnable int
		want     time.Duration
	}{{"idle cores", 0, 0}, {"cores that are never free", 100, slowest}} {
		p, began := newPacking(cores), time.Now()
		p.runnable = func() int { return c.runnable }
		now := began
		for range sends {
			for wait := p.admit(size, now); wait > 0; wait = p.admit(size, now) {
				now = now.Add(wait + time.Millisecond) // a late timer
			}
		}
		if took := now.Sub(began); (took - c.want).Abs() > slowest/100 {
			t.Errorf("with %s the sends took %v, want %v", c.name, took, c.want)
		}
	}
}

func TestGoroutinesThatWaitForACoreAreCounted(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const started = 50
	var done sync.WaitGroup
	defer done.Wait()
	var stop atomic.Bool
	defer stop.Store(true)
	for range started {
		done.Go(func() {
			for !stop.Load() {
				runtime.Gosched()
			}
		})
	}
	if n := newPacking(1).runnable(); n < started/2 {
		t.Errorf("%d of %d goroutines are counted", n, started)
	}
}
