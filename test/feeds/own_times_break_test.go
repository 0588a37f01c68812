package feeds

import (
	"testing"

	"github.com/hitless/hitless/internal/check/cuetest"
)

func TestABreakOutlastsAFailoverToAnEncoderWithOtherTimestamps(t *testing.T) {
	t.Parallel()
	onAir(t, pal, usualStart, func(st *station) {
		st.backup.kill()
		st.main.announce(cuetest.Break)
		if st.play(6 * s); st.restated() == "" {
			st.t.Fatal("the break did not start")
		}
		st.backup.ownEncoder()
		st.backup.start()
		st.backup.encoder.start(9000 * s)
		st.play(8 * s)
		st.viewer.excuse(st.now()-2*s, st.now()+4*s) // the two share no keyframes
		st.main.kill()
		if st.play(6 * s); st.restated() == "" {
			st.t.Error("the standby restates no break")
		}
	})
}
