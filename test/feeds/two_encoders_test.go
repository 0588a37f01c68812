package feeds

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

// otherBytes has the receiver's encoder make the same pictures with bytes of its own.
func (r *receiver) otherBytes() {
	r.loses = func(sample *fmp4.Sample) bool {
		sample.Data = append(bytes.Clone(sample.Data), 0, 0, 0, 2, 0x0c, 0x80)
		return false
	}
}

// excuseChange lets the viewer lack what a change to an encoder with no common clock must cost, if its source dies now. The next
// group that it gets is the survivor's first to reach its relay a whole skew after the last one ended, since any before may repeat.
func (st *station) excuseChange(dying, survivor *receiver) {
	st.play(ms) // so that both encoders have made what is due
	ended := dying.encoder.groupBegan()
	for ended+dying.skew+2*frame > st.now() {
		ended -= dying.encoder.group
	}
	next := survivor.encoder.groupBegan() - 2*survivor.encoder.group
	for next+survivor.skew < ended+dying.skew+media.MaxSkew {
		next += survivor.encoder.group
	}
	st.viewer.excuse(ended, next)
}

// change kills a source in the middle of a group.
func (st *station) change(dying, survivor *receiver) {
	st.play(dying.encoder.groupBegan() + 3*s - st.now())
	st.excuseChange(dying, survivor)
	dying.kill()
}

func eachPhase[T any](t *testing.T, kinds []T, run func(*testing.T, T, time.Duration)) {
	t.Helper()
	t.Parallel()
	for _, kind := range kinds {
		for _, phase := range phases {
			t.Run(fmt.Sprint(kind, " ", phase), func(t *testing.T) {
				t.Parallel()
				run(t, kind, phase)
			})
		}
	}
}

// An encoder that takes longer than the other looks like one whose keyframes come later.
func TestAFailoverBetweenEncodersThatShareNoClockRepeatsNothing(t *testing.T) {
	eachPhase(t, []time.Duration{-480 * ms, 0, 480 * ms}, func(t *testing.T, lag, phase time.Duration) {
		onAir(t, pal, usualStart, func(st *station) {
			st.backup.kill()
			st.main.skew, st.backup.skew = max(-lag, 0), max(lag, 0)
			st.play(2*s + phase)
			st.backup.otherBytes()
			st.backup.startOwnEncoder(fromStart)
			st.play(8 * s)
			st.change(st.main, st.backup)
		})
	})
}

// The survivor is the older source, and has had no reason to move its times.
func TestAFailoverFromAnEncoderThatHasRestartedRepeatsNothing(t *testing.T) {
	eachPhase(t, []string{"on its connection"}, func(t *testing.T, _ string, phase time.Duration) {
		onAir(t, pal, usualStart, func(st *station) {
			st.backup.ownEncoder()
			st.backup.otherBytes()
			st.backup.encoder.stop()
			st.play(4*s + phase)
			st.backup.encoder.start(fromStart)
			st.play(10 * s)
			st.change(st.main, st.backup)
		})
	})
}

// Each counts from its own start, so their times are near. The main source is the later.
func TestEncodersThatStartAMomentApartRepeatNothing(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		apart  time.Duration
		rtmp   bool
		stated media.Encoders
	}{{720 * ms, false, ""}, {1320 * ms, false, ""}, {200 * ms, true, ""}, {1320 * ms, true, ""}, {200 * ms, false, media.SeparateEncoders}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			fromTheStart(t, pal, fromStart, func(st *station) {
				st.state(c.stated)
				st.main.kill()
				st.backup.kill()
				st.main.afresh, st.backup.afresh = c.rtmp, c.rtmp
				st.backup.start()
				st.play(c.apart)
				st.main.startOwnEncoder(fromStart)
				st.viewer.excuse(0, 20*s) // the viewer may change to the main source
				st.play(24 * s)
				st.change(st.main, st.backup)
			})
		})
	}
}

// Their times count from no known start, so without the line-up they pass for one feed, which the standby gets late.
func TestEncodersThatAreStatedSeparateAreNotOneFeed(t *testing.T) {
	eachPhase(t, []time.Duration{10 * s}, func(t *testing.T, behind, phase time.Duration) {
		onAir(t, pal, usualStart, func(st *station) {
			st.state(media.SeparateEncoders)
			st.backup.kill()
			st.play(2*s + phase)
			st.backup.name = "spare" // of which no relay remembers anything
			st.backup.startOwnEncoder(st.encoder.next() - behind)
			st.play(8 * s)
			st.change(st.main, st.backup)
		})
	})
}

func TestEncodersThatAreStatedSharedLoseNothingOverRTMP(t *testing.T) {
	each(t, []time.Duration{-400 * ms, 0, 400 * ms}, func(st *station, lag time.Duration) {
		st.state(media.SharedEncoders)
		st.drift(lag)
		st.backup.otherBytes()
		for _, r := range []*receiver{st.backup, st.main} {
			r.kill()
			st.play(3500 * ms)
			r.connectByRTMP()
			st.play(10 * s)
		}
		st.failOver()
	})
}

// Their first pictures differ, and the standby's is late from then on.
func TestEncodersThatAreStatedSharedShowNothingTwiceThoughOneIsLate(t *testing.T) {
	t.Parallel()
	fromTheStart(t, pal, fromStart, func(st *station) {
		st.state(media.SharedEncoders)
		st.backup.otherBytes()
		st.backup.skew = 10 * s
		st.play(20 * s)
		st.viewer.excuse(st.now()-2*s, time.Hour)
		st.main.kill()
	})
}

func TestEncodersWithOneClockAndTheirOwnKeyframesShowNoPictureTwice(t *testing.T) {
	each(t, []time.Duration{1520 * ms, 1680 * ms, 1920 * ms}, func(st *station, phase time.Duration) {
		st.backup.kill()
		st.play(2*s + phase)
		st.backup.otherBytes()
		st.backup.startOwnEncoder(st.encoder.next() + 40*ms)
		st.backup.encoder.offset = st.encoder.offset
		st.play(9 * s)
		st.viewer.overlap["audio"] = 250 * ms // with the same timestamps
		st.viewer.excuse(st.encoder.groupBegan(), st.encoder.groupBegan()+2*s)
		st.main.kill()
	})
}

// Each source has a relay of its own, and the viewer's dies with its source.
func TestAViewerThatMovesToAnotherEncoderGetsNothingTwice(t *testing.T) {
	eachPhase(t, []time.Duration{480 * ms}, func(t *testing.T, lag, phase time.Duration) {
		onAir(t, pal, usualStart, func(st *station) {
			st.backup.kill()
			st.backup.skew = lag
			st.play(2*s + phase)
			st.backup.otherBytes()
			st.backup.startOwnEncoder(fromStart)
			st.main.site.spare = st.backup.site
			st.viewer = st.newViewer(st.main.site)
			st.viewer.excuse(0, st.now())
			st.play(8 * s)
			st.change(st.main, st.backup)
			st.main.site.kill()
		})
	})
}

// Only the picture has a reason to change its source, and comes back later. The sound of the group that it lost has gone out by then.
func TestSoundGoesWithItsPictureBetweenEncodersThatShareNoClock(t *testing.T) {
	each(t, []time.Duration{0, 600 * ms, 1000 * ms, 1720 * ms}, func(st *station, phase time.Duration) {
		st.backup.kill()
		st.play(2*s + phase)
		st.backup.otherBytes()
		st.backup.startOwnEncoder(fromStart)
		st.play(22500*ms - st.now())
		st.main.loses = func(sample *fmp4.Sample) bool { return sample.Track.Codec.IsVideo() }
		st.play(100 * ms)
		st.main.hearAgain()
		st.viewer.excuse(22*s, 28*s)
		st.viewer.excuse(36*s, 46*s) // the way back
		st.play(28 * s)
		st.viewer.wantTogether(26 * s)
		st.viewer.wantOnly("main", 46*s)
	})
}

func TestThePictureGoesWithItsSoundBetweenEncodersThatShareNoClock(t *testing.T) {
	eachSeed(t, func(t *testing.T, d dice) {
		onAir(t, pal, usualStart, func(st *station) {
			d.pairUp(st, pairings[1])
			st.play(10*s + d.upTo(2*s))
			lost, lasts := st.now(), oneOf(d, 6*s, time.Hour)
			st.main.loses = func(sample *fmp4.Sample) bool { return !sample.Track.Codec.IsVideo() && st.now() < lost+lasts }
			st.viewer.excuse(lost-2*s, lost+6*s)
			st.play(3 * s)
			st.viewer.excuse(lost+lasts+8*s, time.Hour) // the way back
			st.play(12 * s)
			st.viewer.wantTogether(lost + 2*s)
		})
	})
}

// The sound may have begun its way back by then. A long budget keeps the group that it passed over in play.
func TestAFailbackThatThePictureCallsOffLeavesTheSoundPlaying(t *testing.T) {
	each(t, []time.Duration{13 * s, 13700 * ms, 14400 * ms, 15100 * ms, 15800 * ms}, func(st *station, after time.Duration) {
		recorder, err := client.NewWatcher(client.WatcherConfig{Mesh: st.sites[2].mesh("recorder")})
		st.must(err)
		defer recorder.Close()
		_, err = recorder.Subscribe("tv", "audio", client.SubscribeOptions{Budget: 12 * s})
		st.must(err)
		st.state(media.SeparateEncoders)
		st.main.kill()
		st.play(4200 * ms)
		st.main.startOwnEncoder(9000 * s)
		st.play(after)
		st.main.loses = func(sample *fmp4.Sample) bool { return sample.Track.Codec.IsVideo() }
		st.play(300 * ms)
		st.main.hearAgain()
		st.play(16 * s)
		st.viewer.excuse(0, time.Hour)
		st.viewer.wantNoSkipOver(2600 * ms) // a change of encoder
	})
}

func (v *viewer) wantNoSkipOver(most time.Duration) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for track, groups := range v.got {
		for i, g := range groups[1:] {
			if last := groups[i]; g.from-last.to > most {
				v.st.t.Errorf("%s skips from %v to %v", track, last.to.Round(ms), g.from.Round(ms))
			}
		}
	}
}

// The group that it asks for is too old at the main source, and for a moment is not at the standby, whose keyframes are later.
func TestAViewerThatMovesToAColdEdgeStartsOnTheEncoderThatItWillKeep(t *testing.T) {
	each(t, []time.Duration{100 * ms, 400 * ms, 700 * ms, 1900 * ms}, func(st *station, phase time.Duration) {
		st.state(media.SeparateEncoders)
		st.backup.kill()
		st.play(2900 * ms)
		st.backup.otherBytes()
		st.backup.startOwnEncoder(fromStart)
		st.addSite("cold")
		st.play(22*s + phase - st.now())
		sc := st.newScreenWith(st.sites[3], client.SubscribeOptions{Start: uint64(usualStart/pal.group) + 7})
		defer sc.close()
		st.play(20 * ms)
		defer st.newScreenWith(st.sites[3], client.SubscribeOptions{Budget: 16 * s}).close() // which is no reason to change either
		st.play(6 * s)
		sc.want("main")
	})
}

// After 20 s it is called live again, and its dates no longer show how late it is.
func TestAFailoverToAnEncoderThatHasFallenBehindRepeatsNothing(t *testing.T) {
	eachSeed(t, func(t *testing.T, d dice) {
		onAir(t, pal, usualStart, func(st *station) {
			d.pairUp(st, pairings[1])
			st.play(8 * s)
			st.backup.skew = s + d.upTo(2*s)
			st.play(20*s + d.upTo(8*s))
			t.Logf("at %v the main source dies, and the standby is %v late", st.now(), st.backup.skew)
			st.viewer.excuse(st.now()-2*s, time.Hour)
			st.main.kill()
			st.play(16 * s)
			if reached := st.viewer.reached(); reached < st.now()-8*s {
				t.Errorf("the pictures stop at %v", reached)
			}
		})
	})
}

func TestLatenessFromBeforeAPartnerStartedMakesNoFailoverDark(t *testing.T) {
	each(t, []time.Duration{3 * s, 8 * s}, func(st *station, late time.Duration) {
		st.viewer.excuse(0, time.Hour)
		st.main.kill()
		st.state(media.SeparateEncoders)
		st.play(4 * s)
		st.congest(late, st.backup)
		st.play(36 * s)
		st.main.skew = late
		st.main.startOwnEncoder(9000 * s)
		st.play(40 * s)
		st.viewer.wantOnly("main", st.now()-late-6*s)
		died := st.now()
		st.main.kill()
		st.play(6 * s)
		st.viewer.mu.Lock()
		defer st.viewer.mu.Unlock()
		if last := st.viewer.got["video"][len(st.viewer.got["video"])-1]; last.came < died+s {
			st.t.Errorf("the main source died at %v, and the last pictures came at %v", died, last.came)
		}
	})
}

func TestTheSoundOfAnUnlockedStandbyWhosePictureHasLongStoppedStandsIn(t *testing.T) {
	t.Parallel()
	onAir(t, pal, usualStart, func(st *station) {
		st.backup.kill()
		st.state(media.SeparateEncoders)
		st.play(2900 * ms)
		st.backup.startOwnEncoder(9000 * s)
		st.play(10 * s)
		st.backup.loses = func(sample *fmp4.Sample) bool { return sample.Track.Codec.IsVideo() }
		st.play(160 * s)
		st.viewer.excuseTrack("video", st.now()-2*s, time.Hour)
		st.viewer.excuseTrack("audio", st.now()-2*s, st.now()+3*s)
		st.main.kill()
		st.play(10 * s)
	})
}
