package feeds

import (
	"testing"

	"github.com/hitless/hitless/internal/check/cuetest"
)

func TestASourceRestatesNoBreakOfAnotherFeed(t *testing.T) {
	t.Parallel()
	onAir(t, pal, usualStart, func(st *station) {
		st.backup.kill()
		st.play(2 * s)
		st.backup.ownEncoder()
		st.backup.start()
		st.backup.encoder.start(9000 * s)
		st.play(10 * s)
		st.backup.announce(cuetest.Break)
		if st.play(12 * s); st.restated() != "" {
			st.t.Error("the main source restates the standby's break")
		}
		st.viewer.wantOnly("main", 10*s)
	})
}

func TestAStandbyWithAnotherFeedDropsABreakThatItsPartnerHasEnded(t *testing.T) {
	t.Parallel()
	onAir(t, pal, usualStart, func(st *station) {
		st.backup.kill()
		st.main.announce(cuetest.Break)
		st.play(6 * s)
		st.backup.ownEncoder()
		st.backup.start()
		st.backup.encoder.start(9000 * s)
		st.play(6 * s)
		st.main.announce(cuetest.Return)
		st.play(10 * s)
		st.viewer.excuse(st.now()-2*s, st.now()+4*s) // the two share no keyframes
		st.main.kill()
		if st.play(4 * s); st.restated() != "" {
			st.t.Error("the standby still restates the break")
		}
	})
}
