package relay

import (
	"testing"
	"time"
)

func TestTicksLeaveMostOfTheLockToLinks(t *testing.T) {
	for tick, want := range map[time.Duration]time.Duration{0: 10, 1: 9, 10: 30, 30: 50, 200: 200} {
		if got := restAfter(tick * time.Millisecond); got != want*time.Millisecond {
			t.Errorf("after a tick of %d ms it rests %v, want %d ms", tick, got, want)
		}
	}
}
