package feeds

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/catalog"
)

var intoAGroup = []time.Duration{40 * ms, 80 * ms, 200 * ms, 360 * ms, 400 * ms, s, 1500 * ms, 1800 * ms, 1960 * ms}

// wantEverythingAfter plays on, and fails the test if the viewer lacks a sample or a number, or if a timestamp has been moved.
func (st *station) wantEverythingAfter(d time.Duration) {
	st.play(d)
	v := st.viewer
	v.wantNoHoles()
	v.mu.Lock()
	defer v.mu.Unlock()
	for track, groups := range v.got {
		for i, g := range groups[1:] {
			if before := groups[i]; g.seq != before.seq+1 || (g.shift-before.shift).Abs() > ms {
				st.t.Errorf("at %v, %s goes from group %d to %d, and its timestamps move by %v", g.from.Round(ms), track, before.seq, g.seq, g.shift-before.shift)
			}
		}
	}
}

func TestAForcedKeyframeCostsAHealthyPairNothing(t *testing.T) {
	each(t, intoAGroup, func(st *station, at time.Duration) {
		st.drift(-300 * ms)
		for range 2 {
			st.play(at)
			st.encoder.forceKeyframe()
			st.play(6 * s)
		}
		st.wantEverythingAfter(0)
		st.viewer.wantOnly("main", 6*s)
	})
}

// loop plays a file of some length again and again.
func (st *station) loop(lasts time.Duration, turns int) {
	for range turns {
		st.play(lasts)
		st.encoder.forceKeyframe()
	}
}

func TestALoopedFileCostsNothing(t *testing.T) {
	each(t, []time.Duration{4400 * ms, 3 * s, 4480 * ms, 9 * s, 9800 * ms}, func(st *station, lasts time.Duration) {
		st.backup.kill()
		st.loop(lasts, 6)
		st.backup.start()
		st.loop(lasts, 4)
		st.main.kill()
		st.loop(lasts, 4)
		st.wantEverythingAfter(6 * s)
	})
}

// A receiver starts at any point of a feed that is looped, and soon has to stand in.
func TestRandomLoops(t *testing.T) {
	eachSeed(t, func(t *testing.T, d dice) {
		f := oneOf(d, pal, ntsc, format{3000, 60, 2 * s})
		fromTheStart(t, f, oneOf(d, fromStart, usualStart+d.upTo(2*s)), func(st *station) {
			st.encoder.reorders = oneOf(d, true, false)
			st.play(10 * s)
			st.encoder.sinceKey %= f.interval
			st.encoder.loops = f.interval*(1+d.IntN(4)) + 1 + d.IntN(f.interval-1)
			st.encoder.loops = max(st.encoder.loops, f.interval*5/4) // a shorter file has another interval
			oneOf(d, st.main, st.backup).skew = d.upTo(400 * ms)
			t.Log(f, st.encoder.loops, st.encoder.reorders, st.main.skew, st.backup.skew)
			for _, r := range []*receiver{st.backup, st.main, st.backup, st.main} {
				st.play(10*s + d.upTo(4*s))
				r.kill()
				st.play(3*s + d.upTo(4*s))
				t.Log(r.name, "starts at", st.now())
				r.start()
			}
			st.wantEverythingAfter(6 * s)
		})
	})
}

// Each story has breaks at any point of a group, and a source that dies before, at or after one of them.
func TestRandomBreaks(t *testing.T) {
	eachSeed(t, func(t *testing.T, d dice) {
		f := oneOf(d, pal, ntsc, format{3600, 25, 2 * s}, format{3600, 25, s}, format{1800, 150, 3 * s})
		onAir(t, f, oneOf(d, fromStart, usualStart+d.upTo(2*s)), func(st *station) {
			oneOf(d, st.main, st.backup).skew = d.upTo(500 * ms)
			force := func() {
				t.Log("a keyframe at", st.now())
				st.encoder.forceKeyframe()
			}
			t.Log(f, st.main.skew, st.backup.skew)
			for _, r := range []*receiver{st.main, st.backup, st.main} {
				for range 3 {
					st.play(2*f.group + d.upTo(2*f.group))
					force()
				}
				st.play(8 * s)
				for _, i := range d.Perm(2) {
					st.play(d.upTo(f.group))
					[]func(){r.kill, force}[i]()
				}
				t.Log(r.name, " is dead by ", st.now())
				st.play(3*s + d.upTo(2*s))
				r.start()
			}
			st.wantEverythingAfter(6 * s)
		})
	})
}

// The encoder leaves out a regular keyframe, so as not to have two in a row at a break.
func TestAKeyframeThatIsPutOffCostsNothing(t *testing.T) {
	each(t, []time.Duration{40 * ms, 200 * ms, 600 * ms, 1200 * ms}, func(st *station, by time.Duration) {
		for _, r := range []*receiver{st.main, st.backup} {
			st.play(s)
			st.encoder.sinceKey = (st.encoder.sinceKey-1)%st.encoder.interval + 1
			st.encoder.interval += int(by / (40 * ms))
			st.play(2*s + by)
			st.encoder.interval, st.encoder.sinceKey = pal.interval, st.encoder.sinceKey-st.encoder.interval
			st.play(10 * s)
			r.kill()
			st.play(3 * s)
			r.start()
			st.play(6 * s)
		}
		st.wantEverythingAfter(0)
	})
}

// After a long loop the numbers are far from the timestamps, and each kind of restart must go on from them.
func TestNumbersGoOnAfterTheyHaveDrifted(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]func(*station){
		"the encoder":     func(st *station) { st.restartEncoder(2*s, fromStart) },
		"its connections": func(st *station) { st.restartEncoder(2*s, fromStart, st.main, st.backup) },
		"a lone receiver": func(st *station) {
			st.backup.kill()
			st.viewer.excuse(st.encoder.groupBegan(), st.now()+3*s)
			st.main.start()
			st.play(6 * s)
			st.backup.start()
		},
		"a standby beyond a cut": func(st *station) {
			heal := st.rebootCutOff(st.backup)
			st.play(8 * s)
			heal()
		},
	} {
		for _, lasts := range []time.Duration{2400 * ms, 4320 * ms} { // ahead by 40 groups, and behind by 8
			t.Run(fmt.Sprint(name, " ", lasts), func(t *testing.T) {
				t.Parallel()
				onAir(t, pal, usualStart, func(st *station) {
					st.loop(lasts, 50)
					st.play(9 * s)
					restart(st)
					st.failOver()
				})
			})
		}
	}
}

func TestACueStaysOnItsPictureWhereKeyframesMove(t *testing.T) {
	each(t, []time.Duration{200 * ms, 1200 * ms}, func(st *station, at time.Duration) {
		st.play(at + s)
		st.main.announceAhead(1, 3*s)
		cues := st.viewer.collect("tv", catalog.CueTrack)
		st.play(3 * s)
		st.encoder.forceKeyframe()
		if st.play(s); len(cues()) != 1 {
			st.t.Errorf("%d cues came by their time", len(cues()))
		}
		st.wantEverythingAfter(6 * s)
		st.viewer.wantInStep(0)
	})
}

func TestACuedBreakInAFeedWithSceneCutsCostsNothing(t *testing.T) {
	each(t, []time.Duration{s, 1720 * ms}, func(st *station, at time.Duration) {
		st.drift(-400 * ms)
		for range 4 {
			st.play(1200 * ms)
			st.encoder.sceneCut = true
			st.play(800 * ms)
		}
		st.play(at + s)
		st.main.announceAhead(1, 3400*ms)
		st.backup.announceAhead(1, 3*s)
		st.play(3 * s)
		st.encoder.forceKeyframe()
		st.wantEverythingAfter(8 * s)
		st.viewer.mu.Lock()
		defer st.viewer.mu.Unlock()
		for _, g := range st.viewer.got["video"] {
			if g.to-g.from > pal.group {
				st.t.Errorf("a group ran on from %v to %v", g.from, g.to)
			}
		}
	})
}

// The first two are held until their boundaries, at both sources.
func TestSceneCutsChangeNoSource(t *testing.T) {
	each(t, []time.Duration{440 * ms, 720 * ms, 1400 * ms}, func(st *station, at time.Duration) {
		st.drift(-100 * ms)
		for range 4 {
			st.play(at)
			st.encoder.sceneCut = true
			st.play(4*s - at)
		}
		st.wantEverythingAfter(0)
		st.viewer.wantOnly("main", 6*s)
	})
}

// The standby has another encoder, whose keyframes don't move. Either may have started first.
func TestAStandbyOnAnotherClockKeepsUpWithNumbersThatDrift(t *testing.T) {
	t.Parallel()
	for _, lasts := range []time.Duration{4400 * ms, 4960 * ms, 5600 * ms, 4320 * ms} {
		for _, wait := range []time.Duration{300 * ms, 2500 * ms, 9 * s} {
			for _, senior := range []bool{false, true} {
				t.Run(fmt.Sprint(lasts, " ", wait, " ", senior), func(t *testing.T) {
					t.Parallel()
					onAir(t, pal, usualStart, func(st *station) {
						joiner := map[bool]*receiver{false: st.backup, true: st.main}[senior]
						joiner.kill()
						st.play(2600 * ms)
						joiner.startOwnEncoder(fromStart)
						st.viewer.excuse(0, st.now()+30*s)
						st.play(30 * s)
						from := st.now()
						for range 8 {
							st.play(lasts)
							st.main.encoder.forceKeyframe()
						}
						st.play(wait)
						st.viewer.wantOnly("main", from)
						st.main.kill()
						st.viewer.excuse(st.now()-3*s, st.now()+2*s)  // the group that it cut, and the rest of the standby's
						st.viewer.excuse(st.now(), st.now()-wait+5*s) // until word of the last move has reached that
					})
				})
			}
		}
	}
}

func TestATakeOutlastsBreaks(t *testing.T) {
	each(t, []time.Duration{-300 * ms, 0, 300 * ms}, func(st *station, lag time.Duration) {
		st.drift(lag)
		taken := st.take("backup")
		st.play(8 * s)
		st.must(<-taken)
		from := st.now()
		for _, into := range []time.Duration{1160 * ms, 120 * ms, s, 320 * ms, 400 * ms, 1880 * ms, 600 * ms} {
			st.play(4*s + into)
			st.encoder.forceKeyframe()
		}
		st.wantEverythingAfter(6 * s)
		st.viewer.wantOnly("backup", from)
	})
}

// Both sources hold the pictures from each such keyframe, and send them in one burst.
func TestCuedBreaksThatKeepTheIntervalUndoNoTake(t *testing.T) {
	each(t, []time.Duration{0, 3 * ms, 8 * ms, 20 * ms}, func(st *station, lag time.Duration) {
		st.addSite("transit") // for more detours
		st.play(linkTime + s)
		st.net.Change(func() {
			for _, line := range st.sites[1].host.LineTo {
				line.Delay, line.Jitter, line.Bits, line.Queue = line.Delay+lag, 5*ms, 20e6, s
			}
		})
		st.must(<-st.take("backup"))
		st.play(30*s - st.now())
		for i := range 16 {
			at := time.Duration(10+i) * 40 * ms
			st.play(at)
			st.main.announceAhead(uint32(i+1), 2*s)
			st.backup.announceAhead(uint32(i+1), 2*s)
			st.play(2 * s)
			st.encoder.sceneCut = true
			st.play(2*s - at)
		}
		st.wantEverythingAfter(0)
		st.viewer.wantOnly("backup", 28*s)
	})
}

// A receiver that starts goes by that word, and would take a partner that seems 1.5 s away for another feed.
func TestTheMeshKnowsAPartnersTimeAmongShortGroups(t *testing.T) {
	each(t, []time.Duration{2400 * ms, 2520 * ms, 4320 * ms}, func(st *station, lasts time.Duration) {
		for range 20 {
			st.loop(lasts, 1)
			word, _ := st.backup.source.Publisher.Timeline()
			if out := word.Reached - st.encoder.next(); !word.Live || out.Abs() > 400*ms {
				st.t.Fatalf("at %v, its word is out by %v", st.now(), out)
			}
		}
	})
}
