package feeds

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
	"github.com/hitless/hitless/internal/format/media"
)

// stall lets some time pass in which the receiver gets nothing. What it has missed then comes at some multiple of its pace.
func (r *receiver) stall(d time.Duration, speed float64) {
	r.skew += d
	r.catchUp(d, speed)
}

// catchUp plays until the receiver's feed has gained some time.
func (r *receiver) catchUp(by time.Duration, speed float64) {
	for skew := r.skew - by; r.skew > skew; r.st.play(20 * ms) {
		r.skew = max(r.skew-time.Duration(float64(20*ms)*(1-1/speed)), skew)
	}
}

// pairing is a way to give the standby an encoder whose times only the clock compares with the main one's.
type pairing struct {
	name   string
	locked bool // to the main one's keyframes
	start  func(*station)
}

var pairings = []pairing{
	{"locked, over RTMP", true, func(st *station) {
		st.state(media.SharedEncoders)
		st.backup.connectByRTMP()
	}},
	{"stated separate", false, func(st *station) {
		st.state(media.SeparateEncoders)
		st.backup.startOwnEncoder(9000 * s)
	}},
	{"not stated", false, func(st *station) { st.backup.startOwnEncoder(9000 * s) }},
}

// pairUp replaces the standby, at any point of a group.
func (d dice) pairUp(st *station, p pairing) {
	st.backup.kill()
	st.backup.name, st.backup.byGOP = "spare", d.IntN(4) == 0
	st.backup.otherBytes()
	st.play(2*s + d.upTo(2*s))
	st.t.Logf("at %v a standby starts: %s; a GOP at a time: %v", st.now(), p.name, st.backup.byGOP)
	p.start(st)
}

// endEither shows that the main source has served throughout, and that it needs no standby, or else that the standby can stand in.
func (d dice) endEither(st *station, p pairing) {
	st.viewer.wantOnly("main", 12*s)
	switch {
	case d.IntN(3) == 0:
		st.backup.kill()
	case p.locked:
		st.play(d.upTo(2 * s))
		st.main.kill()
	default:
		st.change(st.main, st.backup)
	}
}

func TestAStandbyThatIsHeldUpAsItStartsHarmsNobody(t *testing.T) {
	for _, p := range pairings {
		t.Run(p.name, func(t *testing.T) {
			eachSeed(t, func(t *testing.T, d dice) {
				onAir(t, pal, usualStart, func(st *station) {
					d.pairUp(st, p)
					st.play(d.upTo(3 * s))
					lasts, speed := 1500*ms+d.upTo(6*s), oneOf(d, 1.5, 5, 1000)
					t.Logf("at %v it is held up for %v, and catches up at %v times its pace", st.now(), lasts, speed)
					st.backup.stall(lasts, speed)
					st.play(20 * s)
					d.endEither(st, p)
				})
			})
		})
	}
}

// Its first groups keep pace, so nothing shows how late it is when it takes its place.
func TestAStandbyThatStartsLateAndThenCatchesUpGivesWay(t *testing.T) {
	for _, p := range pairings {
		t.Run(p.name, func(t *testing.T) {
			eachSeed(t, func(t *testing.T, d dice) {
				onAir(t, pal, usualStart, func(st *station) {
					late, speed := 2*s+d.upTo(5*s), oneOf(d, 1.1, 2, 1000)
					st.backup.skew = late
					d.pairUp(st, p)
					st.backup.coming = nil
					st.play(8 * s)
					t.Logf("at %v it makes up %v, at %v times its pace", st.now(), late, speed)
					st.backup.catchUp(late, speed)
					st.play(20 * s)
					d.endEither(st, p)
				})
			})
		})
	}
}

func TestALoneSourcesOpeningBacklogIsNotServedAsLive(t *testing.T) {
	eachSeed(t, func(t *testing.T, d dice) {
		fromTheStart(t, oneOf(d, pal, ntsc), oneOf(d, fromStart, usualStart), func(st *station) {
			st.backup.kill()
			st.main.byGOP = d.IntN(3) == 0
			if d.IntN(2) == 0 {
				st.play(10 * s)
				st.main.start()
			}
			lasts, speed := 4*s+d.upTo(12*s), oneOf(d, 1.5, 5, 20, 1000)
			t.Logf("at %v it opens with %v, at %v times its pace; a GOP at a time: %v", st.now(), lasts, speed, st.main.byGOP)
			st.main.stall(lasts, speed)
			st.viewer.excuse(0, st.now()+4*s)
			st.play(10 * s)
			st.viewer.wantFresh()
		})
	})
}

func TestACueIsAsOldAsItsPicture(t *testing.T) {
	eachSeed(t, func(t *testing.T, d dice) {
		for _, into := range []time.Duration{100*ms + d.upTo(1500*ms), 10*s + d.upTo(2*s)} { // the first group, and a later one
			fromTheStart(t, pal, usualStart, func(st *station) {
				st.backup.kill()
				st.must(st.main.source.ExpectCues())
				cues := st.viewer.collect("tv", catalog.CueTrack)
				st.play(into)
				notice, before, gap := s+d.upTo(2*s), oneOf(d, 0, 40*ms, 400*ms), 3*s+d.upTo(7*s)
				t.Logf("at %v a cue is announced %v ahead, and %v later the feed is lost for %v", st.now(), notice, before, gap)
				splice := st.now() + notice
				st.main.announceAhead(1, notice)
				st.play(before)
				st.main.deaf = true
				st.play(gap)
				st.main.hearAgain()
				for st.viewer.excuse(0, st.now()+4*s); st.now() < splice+20*s && len(cues()) == 0; {
					st.play(20 * ms)
				}
				if age := st.now() - splice; len(cues()) > 0 && (age > media.DefaultBudget || age > cues()[0].Age+200*ms) {
					t.Errorf("the cue came %v after its picture, with an age of %v", age, cues()[0].Age)
				}
			})
		}
	})
}

func TestAReceiverThatStartsAtASpliceHasItsSoundInStep(t *testing.T) {
	halfPAL := format{3600, 25, s}
	for _, f := range []format{pal, halfPAL} {
		t.Run(fmt.Sprint(f.group), func(t *testing.T) {
			story := func(t *testing.T, d dice) {
				fromTheStart(t, f, usualStart, func(st *station) {
					e, lag, by := st.encoder, 300*ms+d.upTo(800*ms), -d.step().Abs()
					t.Logf("the sound trails by %v, and the step is %v", lag, by)
					st.backup.kill()
					st.backup.name, st.backup.early = "spare", oneOf(d, queued, queued, passed)
					e.soundLag = lag
					st.play(20*s + f.group - 300*ms - st.now())
					st.backup.start()
					st.play(280 * ms)
					st.stepAtNextPicture(by)
					st.play(14 * s)
					st.viewer.wantOnly("main", 12*s)
					st.main.kill()
					st.play(8 * s)
					st.viewer.wantInStep(e.groupBegan() - 14*s)
				})
			}
			story(t, seeded(14)) // with groups of a second, its sound steps only once its input has been let go
			eachSeed(t, story)
		})
	}
}

// stepAtNextPicture changes the timestamps from the next picture on, and those of the sound when it gets there.
func (st *station) stepAtNextPicture(by time.Duration) {
	e := st.encoder
	e.step(by)
	e.soundStep = soundStep{e.picture.PTS(), by}
}

// soundStep is one that the sound has yet to take, until it has reached a place.
type soundStep struct{ at, by time.Duration }

func TestAStandbyThatStartsJustBeforeABreakCutsItAsItsPartnerDoes(t *testing.T) {
	eachSeed(t, func(t *testing.T, d dice) {
		onAir(t, pal, usualStart, func(st *station) {
			st.backup.kill()
			st.main.skew = d.upTo(200 * ms)
			st.sceneCutAfter(s) // so that it has had both kinds
			st.play(1800 * ms)
			st.encoder.forceKeyframe()
			st.play(7500 * ms)
			st.backup.start()
			into, cut := 500*ms+d.upTo(700*ms), 500*ms+d.upTo(700*ms)
			t.Logf("the break is %v into the standby's first group, and a scene cut %v after it", into, cut)
			st.play(500*ms + into)
			st.encoder.forceKeyframe()
			st.sceneCutAfter(cut)
			st.play(10 * s)
			st.main.kill()
		})
	})
}

func (st *station) sceneCutAfter(d time.Duration) {
	st.play(d)
	st.encoder.sceneCut = true
}

func TestAPublisherWhosePicturesStopInItsFirstGroupWaitsForThem(t *testing.T) {
	eachSeed(t, func(t *testing.T, d dice) {
		fromTheStart(t, pal, usualStart, func(st *station) {
			st.backup.kill()
			st.play(100*ms + d.upTo(5*s))
			lasts := 7*s + d.upTo(20*s)
			t.Logf("at %v the pictures stop for %v", st.now(), lasts)
			st.main.loses = func(sample *fmp4.Sample) bool { return sample.Track.Codec.IsVideo() }
			st.play(lasts)
			st.main.hearAgain()
			st.viewer.excuse(0, st.now()+4*s)
		})
	})
}

func TestAStepInAFeedsFirstGroupsLosesNothing(t *testing.T) {
	eachSeed(t, func(t *testing.T, d dice) {
		fromTheStart(t, pal, usualStart, func(st *station) {
			st.play(oneOf(d, 2*s, 1500*ms+d.upTo(1500*ms)))
			by := d.step()
			t.Logf("at %v the feed steps by %v", st.now(), by)
			st.encoder.step(by)
			clear(st.viewer.excused)
		})
	})
}

func TestAStandbyThatIsSlowToCatchUpStandsIn(t *testing.T) {
	eachSeed(t, func(t *testing.T, d dice) {
		onAir(t, pal, usualStart, func(st *station) {
			const late = 1500 * ms
			st.backup.kill()
			st.backup.skew = late
			st.play(4*s + d.upTo(2*s))
			st.backup.start()
			speed := 1.13 + d.Float64()/10
			st.backup.catchUp(time.Duration(float64(5*s)*(1-1/speed)), speed)
			st.main.kill()
			st.backup.catchUp(st.backup.skew, speed)
			st.viewer.wantFresh()
		})
	})
}

func TestAShortStallAtAStepLosesNothingHoweverSlowlyItIsMadeUp(t *testing.T) {
	eachSeed(t, func(t *testing.T, d dice) {
		onAir(t, pal, usualStart, func(st *station) {
			st.backup.kill()
			st.play(oneOf(d, 0, d.upTo(2*s)))
			lasts, speed := 800*ms+d.upTo(250*ms), oneOf(d, 1.3, 2, 1000)
			t.Logf("at %v the feed steps and stalls for %v, and catches up at %v times its pace", st.now(), lasts, speed)
			st.encoder.step(oneOf(d, -100*s, 100*s))
			st.main.skew = lasts
			st.main.catchUp(300*ms, 1000)
			st.main.catchUp(st.main.skew, speed)
			st.viewer.wantFresh()
		})
	})
}
