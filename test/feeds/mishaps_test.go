package feeds

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// congestStandby has its feed lose the 0.4 s before a keyframe and then run late, which looks like a restart. It must have the main source's times after a wait.
func (st *station) congestStandby(wait time.Duration) {
	st.play(5600 * ms)
	st.backup.deaf = true
	st.play(400 * ms)
	st.backup.deaf, st.backup.skew = false, 1600*ms
	st.play(wait)
	if theirs, _ := st.main.source.Publisher.Timeline(); !theirs.Live || theirs.Shift != 0 {
		st.t.Errorf("the standby has a shift of %v; live: %v", theirs.Shift, theirs.Live)
	}
}

func TestAReceiverThatTookCongestionForARestartGoesBack(t *testing.T) {
	t.Parallel()
	onAir(t, pal, usualStart, func(st *station) { st.congestStandby(22 * s) })
}

func TestCongestionThatEndsAtAKeyframeIsNotTakenForARestart(t *testing.T) {
	t.Parallel()
	onAir(t, pal, usualStart, func(st *station) { st.congestStandby(6 * s) })
}

// Its first timestamp happens to be near the one at which it stopped, as that of a sender that resumes is.
func TestAnEncoderThatRestartsJustAfterAWrapIsLive(t *testing.T) {
	t.Parallel()
	for _, stops := range []time.Duration{1100 * ms, 1500 * ms, 1800 * ms} {
		onAir(t, pal, wrap-10*s, func(st *station) {
			st.play(stops)
			st.restartEncoder(3*s, fromStart, st.main, st.backup)
		})
	}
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

// Its first group has the number of one that the last connection had only just begun.
func TestAnEncoderThatRestartsWithinAGroupIsNotTakenForLate(t *testing.T) {
	each(t, []time.Duration{100 * ms, 200 * ms}, func(st *station, into time.Duration) {
		st.backup.kill()
		st.play(into)
		st.restartEncoder(1600*ms, 1300*ms, st.main)
	})
}

func TestALossAtAStepRepeatsNoSound(t *testing.T) {
	t.Parallel()
	for _, seed := range []int{8, 72, 163} { // a shift that is too large, one that is too small, and a keyframe that is lost too
		mishap(t, seeded(seed))
	}
}

func TestRandomMishaps(t *testing.T) { eachSeed(t, mishap) }

// mishap strikes one receiver's feed at about the time of a step.
func mishap(t *testing.T, d dice) {
	onAir(t, oneOf(d, pal, ntsc), usualStart+d.upTo(2*s), func(st *station) {
		oneOf(d, st.main, st.backup).start() // so it is the junior
		st.drift(d.upTo(800*ms) - 400*ms)
		st.play(6*s + d.upTo(2*s))
		r, before, after, by := oneOf(d, st.main, st.backup), d.upTo(400*ms), 40*ms+d.upTo(400*ms), d.step()
		t.Logf("at %v %s loses %v before a step of %v, and %v after", st.now(), r.name, before, by, after)
		st.viewer.excuseTrack("audio", st.now(), st.now()+before+after+40*ms)
		r.deaf = true
		st.play(before)
		st.encoder.step(by)
		st.play(after)
		r.hearAgain()
		st.failOver()
	})
}

// hearAgain ends a loss, which the next picture shows.
func (r *receiver) hearAgain() {
	first := true
	r.deaf, r.loses = false, func(sample *fmp4.Sample) bool {
		if sample.Track.Codec.IsVideo() {
			sample.Lost, first = first, false
		}
		return false
	}
}

func TestAStepJustAfterALossGetsNoPause(t *testing.T) {
	eachSeed(t, func(t *testing.T, d dice) {
		onAir(t, pal, usualStart, func(st *station) {
			st.backup.kill()
			st.play(d.upTo(2 * s))
			lost, lasts := st.now(), 800*ms+d.upTo(2*s)
			st.main.loses = func(*fmp4.Sample) bool { return true }
			st.play(lasts)
			st.main.hearAgain()
			st.play(120*ms + d.upTo(400*ms))
			t.Logf("the feed is lost for %v, and steps at %v", lasts, st.now())
			st.encoder.step(-100 * s)
			st.viewer.excuse(lost-2*s, st.now()+2*s)
			st.play(10 * s)
			st.viewer.mu.Lock()
			defer st.viewer.mu.Unlock()
			if got := st.viewer.got["video"]; (got[len(got)-1].shift - got[0].shift).Abs() > frame {
				t.Errorf("the timestamps have gained %v", got[len(got)-1].shift-got[0].shift)
			}
		})
	})
}
