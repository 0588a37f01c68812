package feeds

import (
	"testing"
	"time"
)

func (st *station) hedges() uint64 { return st.sites[2].relay.Counters().Hedges }

// A feed that has had both a scene cut and a restart of its interval is held at every such keyframe.
func (st *station) mixKeyframes() {
	st.play(s)
	st.encoder.sceneCut = true
	st.play(4 * s)
	st.encoder.forceKeyframe()
	st.play(6 * s)
}

func TestHeldPicturesCostNoSecondCopy(t *testing.T) {
	each(t, []time.Duration{-400 * ms, -100 * ms, 0, 400 * ms}, func(st *station, lag time.Duration) {
		st.drift(lag)
		st.play(20 * s) // for the edge to learn that skew
		before := st.hedges()
		st.mixKeyframes()
		for _, at := range []time.Duration{440 * ms, s, 1720 * ms} {
			st.play(at)
			st.encoder.sceneCut = true
			st.play(4 * s)
			st.encoder.forceKeyframe()
			st.play(6 * s)
		}
		st.wantEverythingAfter(0)
		if st.viewer.wantOnly("main", 6*s); st.hedges() > before {
			st.t.Errorf("the edge asked a standby %d times", st.hedges()-before)
		}
	})
}

func TestASourceThatStallsWhileItHoldsPicturesIsLeftInTime(t *testing.T) {
	each(t, []time.Duration{100 * ms, 800 * ms, 1400 * ms}, func(st *station, after time.Duration) {
		st.mixKeyframes()
		st.play(440 * ms)
		st.encoder.sceneCut = true
		st.play(after)
		st.main.deaf = true
		stalled := st.now()
		st.play(3 * s)
		if reached := st.viewer.reached(); reached < stalled {
			st.t.Errorf("3 s after a stall at %v, the viewer has pictures up to %v", stalled, reached)
		}
		st.wantEverythingAfter(4 * s)
	})
}

// Scene cuts and restarts come at any point of a group, and the source on the air may be the later one, or taken.
func TestRandomHoldsChangeNoSource(t *testing.T) {
	eachSeed(t, func(t *testing.T, d dice) {
		onAir(t, oneOf(d, pal, ntsc), usualStart, func(st *station) {
			st.net.Change(func() {
				for _, site := range st.sites {
					for _, line := range site.host.LineTo {
						line.Delay, line.Jitter = line.Delay+d.upTo(10*ms), 5*ms
					}
				}
			})
			st.drift(d.upTo(900*ms) - 450*ms)
			wanted := oneOf(d, "main", "backup")
			if st.play(10 * s); wanted == "backup" {
				taken := st.take(wanted)
				st.play(4 * s)
				st.must(<-taken)
			}
			t.Log(wanted, st.encoder.format, st.main.skew, st.backup.skew)
			st.play(6 * s)
			from := st.now()
			st.mixKeyframes()
			for range 12 {
				st.play(2*s + d.upTo(2*s))
				if st.encoder.sceneCut = oneOf(d, true, false); !st.encoder.sceneCut {
					st.encoder.forceKeyframe()
				}
				t.Log(st.now(), " scene cut: ", st.encoder.sceneCut)
			}
			st.wantEverythingAfter(6 * s)
			st.viewer.wantOnly(wanted, from)
		})
	})
}
