package meshtest

import (
	"sync/atomic"
	"testing"
	"time"
)

// WatchStalls times the test's own timers. The function that it returns skips the test as void if the machine
// has held one up for so long. Call that only for a failure which such a stall would explain.
func WatchStalls(t testing.TB) (voidAfter func(time.Duration)) {
	const tick = 10 * time.Millisecond
	var longest atomic.Int64
	go func() {
		for t.Context().Err() == nil {
			before := time.Now()
			time.Sleep(tick)
			longest.Store(max(longest.Load(), int64(time.Since(before)-tick)))
		}
	}()
	return func(enough time.Duration) {
		t.Helper()
		if stall := time.Duration(longest.Load()); stall >= enough {
			t.Skipf("void: the recorder's timers ran %v late", stall.Round(time.Millisecond))
		}
	}
}
