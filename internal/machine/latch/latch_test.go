package latch_test

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/machine/latch"
)

func TestEveryGoroutineGetsTheLatchAlone(t *testing.T) {
	const goroutines, rounds = 64, 2000
	var l latch.Latch
	var all sync.WaitGroup
	count := 0
	for range goroutines {
		all.Go(func() {
			for i := range rounds {
				l.Lock()
				had := count
				if i%500 == 0 { // so that the others go to sleep
					time.Sleep(100 * time.Microsecond)
				}
				count = had + 1
				l.Unlock()
			}
		})
	}
	if all.Wait(); count != goroutines*rounds {
		t.Errorf("%d of %d additions were kept", count, goroutines*rounds)
	}
}

// With a sync.Mutex, the second waiter would have the lock and the core before Unlock returned.
func TestARunningGoroutineKeepsItsCoreThoughOthersHaveWaitedLong(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var l latch.Latch
	var all sync.WaitGroup
	served := 0
	l.Lock()
	for range 2 {
		all.Go(func() {
			l.Lock()
			defer l.Unlock()
			served++
		})
	}
	kept := 0
	for range 20 {
		time.Sleep(2 * time.Millisecond)
		l.Unlock()
		if l.Lock(); served == 0 {
			kept++
		}
	}
	l.Unlock()
	if all.Wait(); kept < 3 || served != 2 {
		t.Errorf("it kept the latch %d times in a row, and %d waiters were served afterwards", kept, served)
	}
}
