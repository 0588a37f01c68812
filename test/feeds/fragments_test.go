package feeds

import (
	"fmt"
	"testing"
	"time"
)

func TestTheFirstOddKeyframeInFragmentsOfAGOPCostsNothing(t *testing.T) {
	t.Parallel()
	for _, sceneCut := range []bool{false, true} {
		for _, at := range []time.Duration{1520 * ms, 1960 * ms} {
			t.Run(fmt.Sprint(sceneCut, at), func(t *testing.T) {
				t.Parallel()
				fromTheStart(t, pal, usualStart, func(st *station) {
					st.main.byGOP, st.backup.byGOP = true, true
					st.play(14*s + at)
					if st.encoder.sceneCut = sceneCut; !sceneCut {
						st.encoder.forceKeyframe()
					}
					st.play(s)
					st.main.kill()
					st.play(5 * s)
					st.main.start()
					st.play(12 * s)
					st.backup.kill()
					st.wantEverythingAfter(8 * s)
				})
			})
		}
	}
}

func TestPicturesThatAnEncoderSkipsCostNoOthersInFragmentsOfAGOP(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		rule                keyRule
		from, length, every int
	}{
		{byClock, 35, 15, 100}, {byClock, 45, 12, 100}, {byTime, 45, 12, 100}, {byCount, 35, 15, 100}, {byCount, 45, 13, 100}, {byCount, 48, 4, 50}, {byCount, 3, 1, 10},
	} {
		for _, reorders := range []bool{false, true} {
			t.Run(fmt.Sprint(c, reorders), func(t *testing.T) {
				t.Parallel()
				fromTheStart(t, pal, usualStart, func(st *station) {
					st.backup.kill()
					st.main.byGOP, st.encoder.reorders = true, reorders
					st.play(10 * s)
					st.skipFor(18*s, c.rule, func(n int) bool { return (n-c.from)%c.every < c.length })
				})
			})
		}
	}
}

// The first group has been finished by the time that its next picture turns out to be no keyframe.
func TestOnlyTheFirstKeyframeThatIsPutOffCostsPicturesInFragmentsOfAPicture(t *testing.T) {
	each(t, []time.Duration{80 * ms, 600 * ms, 1200 * ms}, func(st *station, by time.Duration) {
		st.main.byFrame, st.backup.byFrame = true, true
		st.viewer.excuse(12*s, 12*s+by)
		for range 3 {
			st.play(s)
			st.encoder.sinceKey = (st.encoder.sinceKey-1)%st.encoder.interval + 1
			st.encoder.interval += int(by / (40 * ms))
			st.play(2*s + by)
			st.encoder.interval, st.encoder.sinceKey = pal.interval, st.encoder.sinceKey-st.encoder.interval
			st.play(7 * s)
		}
		st.failOver()
	})
}

func TestAWaitingViewerGetsTheFirstGroupOfFragmentsOfAGOP(t *testing.T) {
	eachSeed(t, func(t *testing.T, d dice) {
		fromTheStart(t, oneOf(d, pal, ntsc), oneOf(d, fromStart, usualStart+d.upTo(2*s)), func(st *station) {
			st.main.byGOP, st.encoder.reorders = true, d.IntN(2) == 0
			st.backup.kill()
			clear(st.viewer.excused)
		})
	})
}

// Alone, such a fragment is a whole group: an encoder that restarts its interval there sends the same.
func TestAFragmentThatEndsAtAFirstSceneCutGivesWayToAFullerCopy(t *testing.T) {
	each(t, []time.Duration{-400 * ms, 400 * ms}, func(st *station, lag time.Duration) {
		st.drift(lag)
		st.main.byGOP, st.backup.byGOP = true, true
		st.sceneCutAfter(9 * s)
		st.play(600 * ms)
		st.main.deaf = true
		st.viewer.excuseTrack("audio", 29*s, 30*s) // see TestAShortGroupOfSoundGivesWayToAFullerCopy
	})
}
