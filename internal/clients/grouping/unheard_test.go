package grouping

import (
	"fmt"
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
)

// A receiver that starts after a splice has only the timestamps to number by, until it hears of its partner.
func TestReceiversAgreeAfterASpliceWithNoWordOfEachOther(t *testing.T) {
	check := func(name string, back bool, from float64, shift func(int) float64) {
		t.Run(name, func(t *testing.T) {
			if back {
				knownbug.Always(t, `one receiver has group 511 at \S+, and the other 510 at`)
			}
			video, audio := fakeFeed{to: 25, shift: shift}.cut(t)
			laterVideo, laterAudio := fakeFeed{from: from, to: 25, shift: shift}.cut(t)
			agree(t, video, laterVideo)
			agree(t, audio, laterAudio)
		})
	}
	for _, moved := range []float64{-0.4, -0.12, -0.03, 0.03, 0.12, 0.4} {
		check(fmt.Sprint(moved, " s over 20 pictures"), moved < -0.1, 13, func(n int) float64 { return moved * min(max(float64(n-170)/20, 0), 1) })
	}
	for _, moved := range []float64{-0.75, -0.4, -0.12, 0.12, 0.4, 0.55} {
		check(fmt.Sprint(moved, " s over 45 pictures"), moved < -0.1, 13, func(n int) float64 { return moved * min(max(float64(n-150)/45, 0), 1) })
	}
	for _, pictures := range []int{3, 10, 20} {
		for _, from := range []int{252, 262, 275} {
			check(fmt.Sprint(pictures, " pictures stand still from ", from), true, 15, func(n int) float64 { return -0.0399 * float64(min(max(n-from, 0), pictures)) })
		}
	}
}
