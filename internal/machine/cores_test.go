package machine

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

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
	if n := Waiting(); n < started/2 {
		t.Errorf("%d of %d goroutines are counted", n, started)
	}
}
