package viewer

import (
	"cmp"
	"slices"
	"testing"
)

func TestNeighboursOnOneTrackGoTogetherAndStayNearTheirRank(t *testing.T) {
	const viewers = 8 * neighbours
	tracks := []*track{{number: 65535}, {number: 0}, {number: 7}}
	var subs []*subscription
	for rank := range uint64(viewers) {
		subs = append(subs, &subscription{viewer: &Viewer{rank: rank}, track: tracks[rank%3]})
	}
	slices.SortFunc(subs, func(a, b *subscription) int { return cmp.Compare(a.slot(), b.slot()) })
	changes := 0
	for i, s := range subs {
		if moved := i - int(s.viewer.rank); max(moved, -moved) >= neighbours {
			t.Fatalf("rank %d has place %d", s.viewer.rank, i)
		}
		if i == 0 || s.track != subs[i-1].track {
			changes++
		}
	}
	if want := len(tracks) * viewers / neighbours; changes != want {
		t.Errorf("the burst changes track %d times, want %d", changes, want)
	}
}
