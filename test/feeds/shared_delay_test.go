package feeds

import (
	"testing"
	"time"
)

// congest has the feed of some receivers lose 0.4 s, and then run late.
func (st *station) congest(late time.Duration, receivers ...*receiver) {
	for _, r := range receivers {
		r.deaf = true
	}
	st.play(400 * ms)
	for _, r := range receivers {
		r.deaf, r.skew = false, late
	}
}

func TestAPairGoesOnWhenItsFeedLosesALittleAndIsThenLate(t *testing.T) {
	t.Parallel()
	onAir(t, pal, usualStart, func(st *station) {
		st.viewer.excuse(14*s, 18*s)
		st.play(5200 * ms)
		st.congest(2500*ms, st.main, st.backup)
		st.play(30 * s)
		st.viewer.excuse(st.now()+6*s, st.now()+12*s) // which is still on its way at the end
	})
}

func TestALateSurvivorOfCongestionRepeatsNothing(t *testing.T) {
	t.Parallel()
	onAir(t, pal, usualStart, func(st *station) {
		st.play(5200 * ms)
		st.congest(5*s, st.backup)
		st.play(4 * s)
		st.main.kill()
		st.viewer.excuse(18*s, st.now()+20*s) // the wait of a last source that is late
		st.play(25 * s)
		st.viewer.excuse(st.now()+4*s, st.now()+12*s) // which is still on its way at the end
	})
}

// The first keyframe of its new run is lost, so it passes for a line that was held up.
func TestAnEncoderThatLostTimeIsLiveThoughItsReturnIsMissed(t *testing.T) {
	each(t, []time.Duration{12 * s, 100 * s}, func(st *station, lost time.Duration) {
		st.play(s)
		st.restartEncoder(lost+2*s, st.encoder.next()+2*s)
		st.viewer.excuse(st.now(), st.now()+2*s)
		st.congest(0, st.main, st.backup)
		st.failOver()
	})
}
