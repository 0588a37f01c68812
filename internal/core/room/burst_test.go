package room_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/room"
)

func TestThinGroupsAreCutWhenOtherChannelsProlongTheirBurst(t *testing.T) {
	thin := func(whole time.Duration) room.Price {
		return room.Price{Period: period, Whole: whole, Size: 40e3, AtEnd: 40e3, Weight: 1}
	}
	now := time.Now()
	r := room.New(room.Config{Cores: 8, Egress: 20e6}, now) // 475 groups a second
	join := func(viewers int, whole time.Duration) {
		for range viewers {
			if _, ok := r.Admit(new(room.Class), thin(whole), true, now); !ok {
				t.Fatal("a viewer was refused")
			}
		}
	}
	if join(360, 0); !r.LeavesWhole(thin(0)) {
		t.Error("a burst of 0.76 s is cut")
	}
	for whole := 50 * ms; whole < period; whole += 100 * ms {
		join(13, whole)
	}
	if r.LeavesWhole(thin(0)) {
		t.Error("with 130 groups a second of other channels it takes 1.04 s, and is left whole")
	}
	if !r.LeavesWhole(thin(450 * ms)) {
		t.Error("a channel that makes no burst is cut")
	}
}
