package room_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/room"
)

// heldInAFullSite returns how many viewers a relay for 79 newcomers ends up with, if movers follow so many of its own.
func heldInAFullSite(own int) (held int) {
	now := time.Unix(0, 0)
	r, classes := room.New(hundredViewers, now), make([]room.Class, 4)
	for ; ; held++ {
		r.SetSiteFull(held >= own)
		price := room.Price{Period: period, Whole: time.Duration(held%4) * 500 * ms, Size: group, AtEnd: group, Weight: 1}
		if _, ok := r.Admit(&classes[held%4], price, held >= own, now); !ok {
			return held
		}
	}
}

func TestOnlyARelayThatWasHalfFullLeavesRoomForRefusals(t *testing.T) {
	if third, most := heldInAFullSite(26), heldInAFullSite(55); third != 79 || most != 71 {
		t.Errorf("a relay that was a third full holds %d, and one that was 70%% full holds %d", third, most)
	}
}
