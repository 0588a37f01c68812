package feeds

import (
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/knownbug"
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

func lacksSound(at time.Duration) func(*viewer) bool {
	return func(v *viewer) bool {
		return !slices.ContainsFunc(v.got["audio"], func(g group) bool { return g.from < at && at < g.to })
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

func TestAnEncoderThatRestartsJustAfterItsLastTimestampIsLive(t *testing.T) {
	shows(t, func(st *station) {
		st.play(s)
		st.restartEncoder(5*s, st.encoder.next()+80*ms, st.main, st.backup)
		st.viewer.excuse(st.now(), st.now()+24*s)
		st.play(20 * s)
	}, lacksPicture(24*s))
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

// The new receiver cuts its sound on the grid, and the old one is still ahead of that.
func TestAFailoverToAReceiverThatStartedAfterAChangeOfFormatSkipsNoSound(t *testing.T) {
	shows(t, func(st *station) {
		st.playInto(900 * ms)
		st.encoder.setChannels(6)
		st.backup.kill()
		st.backup.start()
		st.play(18*s - st.now())
		st.main.kill()
		st.viewer.excuseTrack("audio", 17*s, 18*s)
	}, lacksSound(17600*ms))
}

// Each turn of the loop has a short group, so the numbers have got ahead of the timestamps.
func TestALoneSourceWhoseKeyframesHaveMovedRestartsWithAllTheRelays(t *testing.T) {
	shows(t, func(st *station) {
		st.backup.kill()
		st.encoder.loops, st.encoder.sinceKey = 75, 0
		st.play(42 * s)
		st.encoder.loops = 0
		st.viewer.excuse(st.now()-2*s, st.now()+20*s)
		st.main.kill()
		for _, restart := range []func(*site){(*site).kill, (*site).start} {
			for _, site := range st.sites {
				restart(site)
			}
		}
		st.main.start()
		st.play(12 * s)
	}, lacksPicture(62*s))
}

// Only the boundary shows that the keyframe was a scene cut.
func TestAFeedsFirstSceneCutFreezesNoViewerOfEarlyFrames(t *testing.T) {
	showsIn(t, func() (froze bool) {
		onAir(t, pal, usualStart, func(st *station) {
			w, err := client.NewWatcher(client.WatcherConfig{Mesh: st.sites[2].mesh("early"), Delivery: client.DeliveryStream})
			st.must(err)
			sub, err := w.Subscribe("tv", "video", client.SubscribeOptions{Early: true})
			st.must(err)
			longest := make(chan time.Duration)
			go func() {
				most, last := time.Duration(0), time.Now()
				for _, err := sub.Next(st.t.Context()); err == nil; _, err = sub.Next(st.t.Context()) {
					most, last = max(most, time.Since(last)), time.Now()
				}
				longest <- most
			}()
			st.sceneCutAfter(4500 * ms)
			st.play(4 * s)
			w.Close()
			froze = <-longest > s
		})
		return froze
	})
}

func TestAGroupThatIsLeftOutCostsNoOther(t *testing.T) {
	shows(t, func(st *station) {
		st.backup.kill()
		st.encoder.lookahead, st.encoder.keyBy = 1, byClock
		st.encoder.skips = func(at time.Duration) bool { return at >= 16*s && at < 18*s }
		st.viewer.excuse(14*s, 18*s)
		st.play(10 * s)
	}, lacksPicture(15*s))
}

func TestAShortGroupOfSoundGivesWayToAFullerCopy(t *testing.T) {
	shows(t, func(st *station) {
		st.drift(400 * ms)
		st.main.byGOP, st.backup.byGOP = true, true
		st.sceneCutAfter(9 * s)
		st.play(600 * ms)
		st.main.deaf = true
		st.viewer.excuseTrack("audio", 29*s, 30*s)
	}, lacksSound(29500*ms))
}
