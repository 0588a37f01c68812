package splice

import (
	"testing"
	"time"
)

func TestHedgesThatDoNoGoodSoonStop(t *testing.T) {
	h, start := &Rations{tracks: 800}, time.Unix(0, 0)
	granted := func(from, to time.Duration) (count int) {
		for at := from; at < to; at += 20 * time.Millisecond {
			for range h.tracks {
				if h.takeHedge(start.Add(at), blindHedges) {
					count++
				}
			}
		}
		return count
	}
	if first := granted(0, 20*time.Millisecond); first != 200 {
		t.Errorf("%d hedges at once, for 800 tracks", first)
	}
	if later := granted(time.Second, 11*time.Second); later < 100 || later > 200 {
		t.Errorf("%d more in ten seconds", later)
	}
}

func TestAHedgeThatTakesOverMakesRoomForAnother(t *testing.T) {
	h, now := &Rations{}, time.Unix(0, 0)
	for range 10 * leastTracks {
		if !h.takeHedge(now, blindHedges) {
			t.Fatal("refused")
		}
		h.giveBackHedge()
	}
}

func TestSpentHedgesLeaveRoomForDetours(t *testing.T) {
	h, now := &Rations{}, time.Unix(0, 0)
	for range leastTracks {
		h.takeHedge(now, informedHedges)
	}
	if !h.takeDetour(now, earlyDetours) {
		t.Error("refused")
	}
}
