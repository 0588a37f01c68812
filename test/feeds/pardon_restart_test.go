package feeds

import (
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
)

func TestARestartKeepsThePardonOfAFeedThatBecameLate(t *testing.T) {
	t.Parallel()
	knownbug.Always(t, `video lacks 27\.96s to 5\d`)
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
