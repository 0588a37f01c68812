package feeds

import (
	"testing"
	"time"
)

var lateInAGroup = []time.Duration{1100 * ms, 1500 * ms, 1800 * ms}

func (st *station) forceKeyframes(at time.Duration) {
	st.backup.kill()
	st.main.skew = 400 * ms
	for range 3 {
		st.play(at)
		st.encoder.forceKeyframe()
		st.play(10 * s)
	}
}

func TestAKeyframeForcedPastTheMiddleOfAGroupCostsNoSound(t *testing.T) {
	each(t, lateInAGroup[:2], (*station).forceKeyframes)
}

func TestAKeyframeForcedLateInAGroupCostsNoSound(t *testing.T) {
	t.Parallel()
	onAir(t, pal, usualStart, func(st *station) { st.forceKeyframes(1800 * ms) })
}

func TestReceiversThatRestartAfterSuchKeyframesStayAPair(t *testing.T) {
	each(t, lateInAGroup, func(st *station, at time.Duration) {
		for range 3 {
			st.play(at)
			st.encoder.forceKeyframe()
			st.failOver()
			st.play(14 * s)
		}
	})
}

func (st *station) startAfterAForcedKeyframe(after time.Duration) {
	st.backup.kill()
	st.play(1800 * ms)
	st.encoder.forceKeyframe()
	st.play(after)
	st.backup.start()
	st.failOver()
}

func TestAReceiverThatStartsJustAfterSuchAKeyframeJoinsItsPartner(t *testing.T) {
	each(t, []time.Duration{200 * ms, s, 2500 * ms, 5 * s}, (*station).startAfterAForcedKeyframe)
}

func TestAReceiverThatStartsAtAForcedKeyframeShowsNoPictureTwice(t *testing.T) {
	t.Parallel()
	onAir(t, pal, usualStart, func(st *station) { st.startAfterAForcedKeyframe(0) })
}

func TestAReceiverThatStartsBeyondACutAfterSuchAKeyframeJoinsItsPartner(t *testing.T) {
	each(t, lateInAGroup, func(st *station, at time.Duration) {
		st.play(at)
		st.encoder.forceKeyframe()
		st.play(6 * s)
		heal := st.rebootCutOff(st.backup)
		st.play(10 * s)
		heal()
		st.failOver()
	})
}

func TestALoneReceiverThatRestartsAfterSuchAKeyframeKeepsItsNumbers(t *testing.T) {
	each(t, lateInAGroup, func(st *station, at time.Duration) {
		st.backup.kill()
		st.play(at)
		st.encoder.forceKeyframe()
		st.play(15 * s)
		st.viewer.excuse(st.encoder.groupBegan(), st.now()+3*s)
		st.main.start()
	})
}

func TestAnEncoderThatRestartsLongAfterSuchAKeyframeIsLive(t *testing.T) {
	each(t, []time.Duration{s, 1500 * ms, 2 * s, 2500 * ms, 3 * s}, func(st *station, away time.Duration) {
		st.play(1600 * ms)
		st.encoder.forceKeyframe()
		st.play(19 * s)
		st.restartEncoder(away, fromStart)
	})
}
