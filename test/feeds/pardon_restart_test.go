package feeds

import (
	"fmt"
	"testing"
	"time"
)

func TestARestartKeepsThePardonOfAFeedThatBecameLate(t *testing.T) {
	t.Parallel()
	onAir(t, pal, usualStart, func(st *station) {
		st.viewer.excuse(14*s, 18*s)
		st.play(5200 * ms)
		st.congest(2500*ms, st.main, st.backup)
		st.play(14400 * ms)
		st.restartEncoder(1080*ms, fromStart-400*ms)
		st.play(30 * s)
		st.viewer.excuse(st.now()+6*s, st.now()+12*s) // which is still on its way at the end
	})
}

func TestAPardonOutlastsEachKindOfStep(t *testing.T) {
	t.Parallel()
	for late, becomeLate := range map[string]func(*station){
		"after a loss": func(st *station) { st.congest(2500*ms, st.main, st.backup) },
		"for good":     func(st *station) { st.main.skew, st.backup.skew = 2500*ms, 2500*ms },
	} {
		for kind, step := range map[string]func(*station, time.Duration){
			"restart": func(st *station, d time.Duration) { st.restartEncoder(d, fromStart) },
			"splice":  func(st *station, d time.Duration) { st.play(d); st.encoder.splice(-time.Minute) },
		} {
			for d := 1000 * ms; d < 1500*ms; d += 160 * ms {
				t.Run(fmt.Sprint(late, " ", kind, " ", d), func(t *testing.T) {
					t.Parallel()
					onAir(t, pal, usualStart, func(st *station) {
						st.viewer.excuse(14*s, 40*s)
						st.play(5200 * ms)
						becomeLate(st)
						st.play(46200*ms - st.now())
						step(st, d)
						st.viewer.excuse(st.now()+6*s, st.now()+12*s) // which is still on its way at the end
					})
				})
			}
		}
	}
}
