package feeds

import (
	"fmt"
	"testing"
	"time"
)

// A receiver whose times move finishes its open group, and seeks its boundaries anew among the keyframes that it has sent in that.
func TestAReceiverThatGivesWayAmongSeveralKeyframesRepeatsNothing(t *testing.T) {
	gapsAtSteps(t, 5, 27, 33, 35)
}

// The receiver's loss leaves no trace but its gap, and the step ahead only makes that longer.
func TestAHealthySourceDoesNotGiveWayToOneWhoseGapHidAStep(t *testing.T) { gapsAtSteps(t, 29, 93, 99) }

// gapsAtSteps fails if anything comes twice, to the viewer or from either source alone. Groups have several keyframes.
func gapsAtSteps(t *testing.T, seeds ...int) {
	t.Parallel()
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			d := seeded(seed)
			onAir(t, format{pal.frame, oneOf(d, 5, 10, 25), pal.group}, usualStart+d.upTo(2*s), func(st *station) {
				previews := []*viewer{st.newViewerAt(st.backup.preview()), st.newViewerAt(st.main.preview())}
				for range 2 {
					st.play(6*s + d.upTo(2*s))
					r := oneOf(d, st.main, st.backup)
					r.deaf = true
					st.play(d.upTo(1500 * ms))
					st.encoder.step(d.step())
					st.play(d.upTo(1500 * ms))
					if r.deaf, r.skew = false, d.upTo(300*ms); d.IntN(2) == 0 {
						r.hearAgain()
					}
					st.play(16 * s)
				}
				st.viewer.excuse(0, time.Hour)
				for _, preview := range previews {
					preview.watcher.Close()
					preview.excuse(0, time.Hour)
					preview.mu.Lock()
					preview.renumbered = false // a source that gives way may lower its own numbers
					preview.mu.Unlock()
					preview.judge()
				}
			})
		})
	}
}
