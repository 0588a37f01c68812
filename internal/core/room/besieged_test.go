package room_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/room"
)

// heldInAFullSite returns how many viewers a relay for 79 newcomers ends up with, if it had so many of its own, and must hold a share.
func heldInAFullSite(own, share int) (held int) {
	now := time.Unix(0, 0)
	r, classes := room.New(hundredViewers, now), make([]room.Class, 4)
	for ; ; held++ {
		if held == own {
			r.SetSiteFull(true)
			r.SetShare(float64(share) / float64(own))
		}
		price := room.Price{Period: period, Whole: time.Duration(held%4) * 500 * ms, Size: group, AtEnd: group, Weight: 1}
		if _, ok := r.Admit(&classes[held%4], price, held >= own, now); !ok {
			return held
		}
	}
}

func TestOnlyARelayWhoseShareWillNotFitLeavesRoomForRefusals(t *testing.T) {
	for _, c := range []struct{ own, share, want int }{{26, 78, 79}, {55, 78, 79}, {55, 0, 79}, {26, 110, 71}, {55, 110, 71}} {
		if held := heldInAFullSite(c.own, c.share); held != c.want {
			t.Errorf("%+v: it holds %d", c, held)
		}
	}
}
