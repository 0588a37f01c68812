package relay

import (
	"testing"
	"time"
)

func TestTicksLeaveMostOfTheLockToLinks(t *testing.T) {
	for tick, want := range map[int]int{0: 10, 1: 9, 10: 30, 30: 50, 200: 200} {
		if got := restAfter(time.Duration(tick) * time.Millisecond); got.Milliseconds() != int64(want) {
			t.Errorf("after a tick of %d ms it rests %v, want %d ms", tick, got, want)
		}
	}
}
