package feeds

import (
	"testing"
	"time"
)

// On a busy machine a receiver's first seconds of input come late. That is no encoder which has lost time in a restart.
func TestAReceiverThatRestartsWithLateInputShowsNoPictureTwice(t *testing.T) {
	each(t, []time.Duration{1700 * ms, 2200 * ms, 4 * s}, func(st *station, late time.Duration) {
		st.backup.kill()
		st.play(3 * s)
		st.backup.skew = late
		st.play(late)
		st.backup.start()
		st.play(7 * s)
		st.viewer.wantOnly("main", 6*s)
		st.viewer.excuse(st.now()-2*s, time.Hour) // the survivor is late
		st.main.kill()
	})
}
