package room_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/room"
)

func thin(whole time.Duration) room.Price {
	return room.Price{Period: period, Whole: whole, Size: 40e3, AtEnd: 40e3, Weight: 1}
}

func seatMovers(t *testing.T, r *room.Room, viewers int, p room.Price) {
	t.Helper()
	for range viewers {
		if _, ok := r.Admit(new(room.Class), p, true, time.Now()); !ok {
			t.Fatal("a viewer was refused")
		}
	}
}

func TestThinGroupsAreCutWhenOtherChannelsProlongTheirBurst(t *testing.T) {
	r := room.New(room.Config{Cores: 8, Egress: 20e6}, time.Now()) // 475 groups a second
	if seatMovers(t, r, 360, thin(0)); !r.LeavesWhole(thin(0)) {
		t.Error("a burst of 0.76 s is cut")
	}
	for whole := 50 * ms; whole < period; whole += 100 * ms {
		seatMovers(t, r, 13, thin(whole))
	}
	if r.LeavesWhole(thin(0)) {
		t.Error("with 130 groups a second of other channels it takes 1.04 s, and is left whole")
	}
	if !r.LeavesWhole(thin(450 * ms)) {
		t.Error("a channel that makes no burst is cut")
	}
}

func TestALargePortNeverCutsThinGroups(t *testing.T) {
	r := room.New(room.Config{Cores: 8, Egress: 1e9}, time.Now())
	if seatMovers(t, r, 21_000, thin(0)); !r.LeavesWhole(thin(0)) {
		t.Error("a burst of 21,000 groups is cut")
	}
}

func TestThinGroupsGoWholeAfterAnOverflowIfTheirBurstIsInTime(t *testing.T) {
	for viewers, whole := range map[int]bool{560: true, 680: false} {
		e := &edge{now: time.Now()}
		e.Room = room.New(room.Config{Cores: 8, Egress: 20e6}, e.now)
		cut := thin(0)
		cut.AtEnd /= 2
		if seatMovers(t, e.Room, viewers, cut); e.SparesPackets(thin(0), e.now) {
			t.Errorf("%d viewers' groups go whole, though no packet was dropped", viewers)
		}
		if e.overflow(); e.SparesPackets(thin(0), e.now) != whole || e.SparesPackets(thin(0), e.now.Add(time.Minute)) {
			t.Errorf("after an overflow, %d viewers' groups should go whole for a time: %v", viewers, whole)
		}
	}
}
