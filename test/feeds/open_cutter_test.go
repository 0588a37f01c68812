package feeds

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/format/fmp4"
)

// These show bugs that journal/known-issues.md lists. Each excuses only what its bug costs, and says so only if nothing else is wrong.

// shows runs a story, and then asks whether the viewer has met the bug.
func shows(t *testing.T, story func(*station), met func(*viewer) bool) {
	t.Helper()
	t.Parallel()
	knownbug.Always(t, `the viewer has met the bug`)
	var v *viewer
	onAir(t, pal, usualStart, func(st *station) {
		v = st.viewer
		story(st)
	})
	if !t.Failed() && met(v) {
		t.Error("the viewer has met the bug")
	}
}

// lacksPicture returns whether a viewer has no picture for a place in the programme.
func lacksPicture(at time.Duration) func(*viewer) bool {
	return func(v *viewer) bool {
		for _, g := range v.got["video"] {
			for _, made := range g.made {
				if (made - at).Abs() < 20*ms {
					return false
				}
			}
		}
		return true
	}
}

func TestAFeedWithSceneCutsLosesNothingAtItsFirstBreak(t *testing.T) {
	shows(t, func(st *station) {
		st.drift(-400 * ms) // which leaves its long group no room in the budget
		st.backup.kill()
		st.sceneCutAfter(700 * ms)
		st.sceneCutAfter(2 * s)
		st.play(5020 * ms)
		st.encoder.forceKeyframe()
		st.viewer.excuseTrack("video", 26*s, 29720*ms)
		st.viewer.excuseTrack("audio", 28*s, 31720*ms)
	}, lacksPicture(27*s))
}

func TestALossInEveryGroupIsNeverServedBesideAWholeCopy(t *testing.T) {
	const last = 90*s + 400*ms
	shows(t, func(st *station) {
		st.main.loses = func(sample *fmp4.Sample) bool {
			return sample.Track.Codec.IsVideo() && sample.PTS()%(2*s) == 400*ms
		}
		st.play(last - st.now())
	}, lacksPicture(last))
}

func TestAnEncoderThatRestartsJustAfterItsLastTimestampIsLive(t *testing.T) {
	shows(t, func(st *station) {
		st.play(s)
		st.restartEncoder(5*s, st.encoder.next()+80*ms, st.main, st.backup)
		st.viewer.excuse(st.now(), st.now()+24*s)
		st.play(20 * s)
	}, lacksPicture(24*s))
}

func TestAFragmentThatEndsAtAFirstSceneCutIsNoWholeGroup(t *testing.T) {
	shows(t, func(st *station) {
		st.backup.kill()
		st.main.byGOP = true
		st.sceneCutAfter(9 * s)
		st.play(200 * ms)
		st.encoder.stop()
		st.viewer.excuse(18*s, time.Hour)
	}, func(v *viewer) bool { return !lacksPicture(18 * s)(v) })
}

func TestEncodersWithOneClockAndTheirOwnKeyframesRepeatNoSound(t *testing.T) {
	shows(t, func(st *station) {
		st.backup.kill()
		st.play(3840 * ms)
		st.backup.otherBytes()
		st.backup.startOwnEncoder(st.encoder.next() + 40*ms)
		st.backup.encoder.offset = st.encoder.offset
		st.play(9 * s)
		st.viewer.overlap["audio"] = 250 * ms
		st.viewer.excuse(st.encoder.groupBegan(), st.encoder.groupBegan()+2*s)
		st.main.kill()
	}, func(v *viewer) bool {
		for i, g := range v.got["audio"][1:] {
			if g.from+frame < v.got["audio"][i].to {
				return true
			}
		}
		return false
	})
}
