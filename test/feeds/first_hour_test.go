package feeds

import (
	"testing"
	"time"
)

// GStreamer's mpegtsmux starts every feed at one hour.
func TestEncodersThatEachCountFromOneHourAreNotOneFeed(t *testing.T) {
	t.Parallel()
	for _, apart := range []time.Duration{4 * s, 10 * s, 24 * s} {
		fromTheStart(t, pal, time.Hour, func(st *station) {
			st.backup.kill()
			st.play(apart)
			st.backup.startOwnEncoder(time.Hour)
			st.play(10 * s)
			st.main.kill()
		})
	}
}

func TestALateReceiverOfAFeedThatCountsFromOneHourHasTheSameFeed(t *testing.T) {
	t.Parallel()
	for _, missed := range []time.Duration{0, 60 * ms, 5 * s} {
		fromTheStart(t, pal, time.Hour, func(st *station) {
			st.backup.skew, st.backup.deaf = 10*s, true
			st.play(missed)
			st.backup.deaf = false
			st.play(20 * s)
			st.viewer.excuse(st.now()-2*s, time.Hour) // the survivor is late
			st.main.kill()
		})
	}
}
