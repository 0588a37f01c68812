package feeds

import (
	"testing"
	"time"
)

func TestAViewerWhoJoinsAsBothSourcesStartGetsTheMainOne(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{0, 20 * ms, 400 * ms} {
		t.Run(skew.String(), func(t *testing.T) {
			fromTheStart(t, pal, usualStart, func(st *station) {
				st.main.skew = skew
				st.play(8 * s)
				st.viewer.wantOnly("main", 0)
			})
		})
	}
}
