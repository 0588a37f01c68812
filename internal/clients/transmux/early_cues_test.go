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
	t.Run("with the new times", func(t *testing.T) {
		r := receive(t, pack(list, pictures[5:15], cueAt(165*second), shifted(pictures[15:], 60*second)))
		if !slices.Equal(r.cues, []int64{165 * second}) {
			t.Errorf("the cues are for %v", r.cues)
		}
	})
}
