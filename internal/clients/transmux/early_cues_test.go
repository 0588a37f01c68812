package transmux

import (
	"fmt"
	"slices"
	"testing"
)

func TestACueFromBeforeTheFirstKeyframeFollowsAStepThere(t *testing.T) {
	pictures := only(unpack(t, encode(t, usual)), videoPID, videoPID)
	list := tables(entry(0x1b, videoPID, "") + entry(0x86, 500, ""))
	for _, step := range []int64{0, -5 * second, second / 2, -60 * second, 3600 * second} {
		for _, at := range []int{15, 25} { // before the keyframe, and at it
			t.Run(fmt.Sprint(step, " ", at), func(t *testing.T) {
				r := receive(t, pack(list, pictures[5:10], cueAt(105*second), pictures[10:at], shifted(pictures[at:], step)))
				if want := 105*second + step; !slices.Equal(r.cues, []int64{want}) {
					t.Errorf("the cues are for %v, not %d", r.cues, want)
				}
			})
		}
	}
	for _, step := range []int64{5 * second, -5 * second, 60 * second} {
		t.Run(fmt.Sprint(step, " with the new times"), func(t *testing.T) {
			at := 105*second + step
			r := receive(t, pack(list, pictures[5:25], cueAt(uint32(at)), shifted(pictures[25:], step)))
			if !slices.Equal(r.cues, []int64{at}) {
				t.Errorf("the cues are for %v, not %d", r.cues, at)
			}
		})
	}
}
