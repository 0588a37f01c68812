package feeds

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
)

func TestTheFirstOddKeyframeInFragmentsOfAGOPCostsNothing(t *testing.T) {
	t.Parallel()
	for _, sceneCut := range []bool{false, true} {
		for _, at := range []time.Duration{1520 * ms, 1960 * ms} {
			t.Run(fmt.Sprint(sceneCut, at), func(t *testing.T) {
				t.Parallel()
				if !sceneCut && at == 1960*ms { // only the next fragment shows that the group has ended
					knownbug.Always(t, `video lacks 13.96s to 15.96s`)
				}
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
