package feeds

import (
	"testing"
	"time"
)

// B-frames move ffmpeg's first timestamp, and so does -muxdelay.
func TestEncodersWhoseFirstTimestampsDifferALittleAreNotOneFeed(t *testing.T) {
	t.Parallel()
	for _, later := range []time.Duration{80 * ms, -80 * ms, 21 * ms, 600 * ms, -fromStart} {
		fromTheStart(t, pal, fromStart, func(st *station) {
			st.backup.kill()
			st.play(10 * s)
			st.backup.startOwnEncoder(fromStart + later)
			st.play(10 * s)
			st.main.kill()
		})
	}
}

func TestALateReceiverThatMissedTheFirstKeyframeHasTheSameFeed(t *testing.T) {
	t.Parallel()
	for _, interval := range []int{1, 25, 50} {
		fromTheStart(t, format{pal.frame, interval, pal.group}, fromStart, func(st *station) {
			st.backup.skew, st.backup.deaf = 10*s, true
			st.play(60 * ms)
			st.backup.deaf = false
			st.play(20 * s)
			st.viewer.excuse(st.now()-2*s, time.Hour) // the survivor is late
			st.main.kill()
		})
	}
}
