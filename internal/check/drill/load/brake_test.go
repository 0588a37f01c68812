package load

import (
	"context"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAfterAStallDialsStartOnlyAsTheProcessHasTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b brake
		var started atomic.Int64
		dial := func(ctx context.Context, count int) {
			for range count {
				go func() { b.await(ctx, false); started.Add(1) }()
			}
		}
		expect := func(when string, want int) {
			t.Helper()
			synctest.Wait()
			if got := started.Swap(0); got != int64(want) {
				t.Errorf("%s, %d dials started, want %d", when, got, want)
			}
		}
		cores := runtime.GOMAXPROCS(0)
		b.ease(200 * time.Millisecond)
		dial(t.Context(), 1000)
		expect("in a burst that is no stall", 1000)

		b.ease(time.Second)
		needless, cancel := context.WithCancel(t.Context())
		dial(needless, 500)
		dial(t.Context(), 2*cores)
		b.ease(50 * time.Millisecond)
		expect("while it is behind", 0)
		cancel()
		expect("when some are given up", 500)
		for range 2 {
			b.ease(0)
			expect("at a probe that is on time", cores)
		}
		b.ease(0)
		dial(t.Context(), 1000)
		expect("once none waits", 1000)
	})
}
