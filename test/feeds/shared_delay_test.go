package feeds

import (
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
)

func TestAPairGoesOnWhenItsFeedLosesALittleAndIsThenLate(t *testing.T) {
	t.Parallel()
	knownbug.Always(t, `video lacks 13\.96s to [34]\d`)
	onAir(t, pal, usualStart, func(st *station) {
		st.viewer.excuse(14*s, 18*s)
		st.play(5200 * ms)
		st.main.deaf, st.backup.deaf = true, true
		st.play(400 * ms)
		st.main.deaf, st.backup.deaf = false, false
		st.main.skew, st.backup.skew = 2500*ms, 2500*ms
		st.play(30 * s)
		st.viewer.excuse(st.now()+6*s, st.now()+12*s) // which is still on its way at the end
	})
}
