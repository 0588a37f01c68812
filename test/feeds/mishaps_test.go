package feeds

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// congestStandby has its feed lose 0.4 s, some time into a group, and then run late. It must have the main source's times after a wait.
func (st *station) congestStandby(into, wait time.Duration) {
	st.play(4*s + into)
	st.backup.deaf = true
	st.play(400 * ms)
	st.backup.deaf, st.backup.skew = false, 1600*ms
	st.play(wait)
	if theirs, _ := st.main.source.Publisher.Timeline(); !theirs.Live || theirs.Shift != 0 {
		st.t.Errorf("the standby has a shift of %v; live: %v", theirs.Shift, theirs.Live)
	}
}

// beforeAKeyframe makes that loss end as a sender's restart does.
const beforeAKeyframe = 1600 * ms

func TestAReceiverWhoseFeedLosesALittleAndIsThenLateKeepsItsTimes(t *testing.T) {
	t.Parallel()
	onAir(t, pal, usualStart, func(st *station) { st.congestStandby(s, 6*s) })
}

func TestAReceiverThatTookCongestionForARestartGoesBack(t *testing.T) {
	t.Parallel()
	onAir(t, pal, usualStart, func(st *station) { st.congestStandby(beforeAKeyframe, 22*s) })
}

func TestAReceiverThatLosesThePictureAtAStepGivesWay(t *testing.T) {
	each(t, []time.Duration{0, s}, func(st *station, into time.Duration) {
		st.backup.kill()
		st.backup.start() // so it is the junior
		st.play(16*s + into)
		st.encoder.step(-20 * s)
		st.viewer.excuseTrack("audio", st.now(), st.now()+40*ms) // a hole at a step can't be seen
		first := st.encoder.next()
		st.main.loses = func(sample *fmp4.Sample) bool {
			after := sample.PTS() - first
			sample.Lost = after == 40*ms
			return after < 40*ms
		}
		st.play(s)
		st.main.loses = nil
		st.failOver()
	})
}

func TestARadioSenderThatRestartsCostsOnlyItsTimeAway(t *testing.T) {
	t.Parallel()
	onAir(t, radio, usualStart, func(st *station) {
		st.play(s)
		st.viewer.excuse(st.now(), st.now()+1200*ms)
		st.encoder.stop()
		st.play(1200 * ms)
		st.encoder.start(fromStart)
		st.failOver()
	})
}

// Its first group has the number of one that the last connection had only just begun.
func TestAnEncoderThatRestartsWithinAGroupIsNotTakenForLate(t *testing.T) {
	each(t, []time.Duration{100 * ms, 200 * ms}, func(st *station, into time.Duration) {
		st.backup.kill()
		st.play(into)
		st.restartEncoder(1600*ms, 1300*ms, st.main)
	})
}

// ffmpeg holds the last few pictures until more come, so the step follows the silence only after those.
func TestAnEncoderThatRestartsBehindFfmpegIsNotLate(t *testing.T) {
	each(t, []time.Duration{120 * ms, 400 * ms}, func(st *station, held time.Duration) {
		st.backup.kill()
		st.drift(-held)
		st.play(s)
		for i := range st.main.coming {
			st.main.coming[i].at += 4 * s
		}
		st.restartEncoder(4*s, fromStart)
	})
}
