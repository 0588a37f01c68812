package machine

import (
	"runtime"
	"sync/atomic"
	"testing"
)

// The runtime now and then takes a turn out of order, so most rounds must show it, and not all.
func TestYieldingTimersFollowWhatWasAlreadyWaitingForACore(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const rounds, readers = 50, 8
	followed := 0
	for range rounds {
		var come atomic.Bool
		var read atomic.Int64
		for range readers {
			go func() {
				for !come.Load() {
					runtime.Gosched() // the network's poller puts readers in the same queue
				}
				read.Add(1)
			}()
		}
		runtime.Gosched()
		come.Store(true)
		seen := make(chan int64)
		YieldingTimers(0).AfterFunc(0, func() { seen <- read.Load() })
		if <-seen == readers {
			followed++
		}
	}
	if followed < rounds/2 {
		t.Errorf("the timer came after the readers in %d rounds of %d", followed, rounds)
	}
}
