package meshtest

import (
	"slices"
	"sync"
	"testing"
	"time"
)

// WatchStalls times the test's own timers. The function that it returns reports whether the
// machine has held one up for so long, at some moment between two times.
func WatchStalls(t testing.TB) (stalled func(enough time.Duration, from, until time.Time) bool) {
	const tick = 10 * time.Millisecond
	var mu sync.Mutex
	var stalls [][2]time.Time
	go func() {
		for t.Context().Err() == nil {
			due := time.Now().Add(tick)
			if time.Sleep(tick); time.Since(due) > tick {
				mu.Lock()
				stalls = append(stalls, [2]time.Time{due, time.Now()})
				mu.Unlock()
			}
		}
	}()
	return func(enough time.Duration, from, until time.Time) bool {
		mu.Lock()
		defer mu.Unlock()
		return slices.ContainsFunc(stalls, func(s [2]time.Time) bool { return s[1].Sub(s[0]) >= enough && s[1].After(from) && s[0].Before(until) })
	}
}
