package viewer

import (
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

func TestTheRuntimeCountsRunnableGoroutines(t *testing.T) {
	if n := newPacking(1).runnable(); n < 0 { // an unknown metric panics
		t.Errorf("%d are runnable", n)
	}
}
