package feeds

import (
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
)

// One receiver loses some of what is around a rough splice, which costs only the group that it cuts.
func TestRandomLossesAtSplices(t *testing.T) {
	eachSeed(t, func(t *testing.T, d dice) { lossAtASplice(t, d, false) })
}

// A step that is no longer than the loss leaves no trace until the next keyframe, and the receiver's sound has gone out by then.
func TestALossThatHidesASpliceKeepsTheSoundInStep(t *testing.T) {
	t.Parallel()
	knownbug.Always(t, `the sound is -430ms from`)
	lossAtASplice(t, seeded(28), true)
}

func lossAtASplice(t *testing.T, d dice, mayHide bool) {
	onAir(t, format{pal.frame, oneOf(d, 25, 50, 50), pal.group}, usualStart, func(st *station) {
		oneOf(d, st.main, st.backup).start() // so it is the junior
		lag := d.upTo(800*ms) - 400*ms
		st.drift(lag)
		st.play(6*s + d.upTo(2*s))
		r, before, after, by := oneOf(d, st.main, st.main, st.backup), d.upTo(300*ms), 40*ms+d.upTo(400*ms), d.step()
		if !mayHide && by.Abs() < s {
			by *= 3
		}
		r.deaf = true
		st.play(before)
		t.Logf("at %v %s loses %v before a splice of %v, and %v after; interval %d, lag %v", st.now(), r.name, before, by, after, st.encoder.interval, lag)
		began := st.now().Truncate(2 * s)
		st.viewer.excuse(began, began+2*s)
		st.encoder.splice(by)
		st.play(after)
		r.hearAgain()
		st.failOver()
		st.viewer.wantInStep(0)
	})
}
