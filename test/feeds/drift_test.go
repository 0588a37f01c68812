package feeds

import (
	"testing"
	"time"
)

// crystal is an encoder's clock, which has gained some share on the true one since it showed a time.
type crystal struct {
	since time.Duration
	ahead time.Duration // then
	gains float64
}

// place returns when the encoder makes what has some time by its own clock.
func (c crystal) place(own time.Duration) time.Duration {
	if c.gains == 0 || own < c.since {
		return own - c.ahead
	}
	return c.since - c.ahead + time.Duration(float64(own-c.since)/(1+c.gains))
}

// wantEvenTimes fails the test if the picture's numbers or timestamps skip after a place in the programme.
func (v *viewer) wantEvenTimes(from time.Duration) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for i, g := range v.got["video"][1:] {
		if last := v.got["video"][i]; last.from >= from && (g.seq != last.seq+1 || (g.shift-last.shift).Abs() > pal.group/10) {
			v.st.t.Errorf("at %v the numbers rise by %d, and the timestamps skip %v", g.from.Round(ms), g.seq-last.seq, (g.shift - last.shift).Round(ms))
		}
	}
}

// Real clocks take a day to part as far. TestTwoClocksStayAbreastForDays, in grouping, has those.
func TestEncodersWhoseClocksDriftStayAPair(t *testing.T) {
	eachSeed(t, func(t *testing.T, d dice) {
		onAir(t, pal, usualStart, func(st *station) {
			p := oneOf(d, pairings[1:]...)
			d.pairUp(st, p)
			st.play(6 * s)
			if d.IntN(2) == 0 {
				t.Log("the standby is the senior")
				st.viewer.excuse(st.now()-2*s, st.now()+26*s)
				st.main.kill()
				st.play(4 * s)
				st.main.startOwnEncoder(3000 * s)
				st.play(24 * s)
			}
			faster, gains, began := oneOf(d, st.main, st.backup), 0.02+0.02*d.Float64(), st.now()
			t.Logf("from %v %s gains %.3f", began, faster.name, gains)
			faster.encoder.crystal = crystal{since: began, gains: gains}
			st.play(time.Duration(float64(3*s+d.upTo(2*s)) / gains))
			own := faster.encoder.picture.PTS()
			faster.encoder.crystal = crystal{since: own, ahead: own - faster.encoder.crystal.place(own)}
			st.play(22 * s) // for a move that has just become due
			st.viewer.wantEvenTimes(began)
			st.viewer.wantOnly("main", began)
			st.viewer.wantFresh()
			st.change(st.main, st.backup)
		})
	})
}

// To follow it would pass its pictures off as live, and show some twice.
func TestNeitherEncoderFollowsOneThatHasFallenBehind(t *testing.T) {
	for _, p := range pairings {
		t.Run(p.name, func(t *testing.T) {
			eachSeed(t, func(t *testing.T, d dice) {
				onAir(t, pal, usualStart, func(st *station) {
					d.pairUp(st, p)
					st.play(12 * s)
					st.viewer.watcher.Close() // so either may move
					shifts := func() [2]time.Duration {
						ofBackup, _ := st.main.source.Publisher.Timeline()
						ofMain, _ := st.backup.source.Publisher.Timeline()
						return [2]time.Duration{ofMain.Shift, ofBackup.Shift}
					}
					was, late := shifts(), oneOf(d, st.main, st.backup)
					for range oneOf(d, 1, 40) {
						late.skew += 3*s/40 + d.upTo(10*ms)
						st.play(500 * ms)
					}
					late.skew = max(late.skew, 3*s)
					if st.play(70 * s); shifts() != was {
						t.Errorf("%s is late, and the shifts went from %v to %v", late.name, was, shifts())
					}
					st.viewer.excuse(0, time.Hour)
				})
			})
		})
	}
}
