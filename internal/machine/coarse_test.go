package machine

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestCoarseWaitsEndTogetherAndNeverEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const wait, grain = 300 * time.Millisecond, 20 * time.Millisecond
		ends := map[time.Time]bool{}
		for range 100 {
			time.Sleep(time.Millisecond)
			got := Coarse(wait, grain)
			if got < wait || got >= wait+grain {
				t.Fatalf("%v became %v", wait, got)
			}
			ends[time.Now().Add(got).Round(0)] = true
		}
		if len(ends) != 5 {
			t.Errorf("the waits ended at %d moments, want 5", len(ends))
		}
	})
}
