package feeds

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
)

// GStreamer's mpegtsmux starts every feed at one hour.
func TestEncodersThatEachCountFromOneHourAreNotOneFeed(t *testing.T) {
	t.Parallel()
	knownbug.Always(t, `video lacks`)
	fromTheStart(t, pal, time.Hour, func(st *station) {
		st.backup.kill()
		st.play(10 * s)
		st.backup.startOwnEncoder(time.Hour)
		st.play(10 * s)
		st.main.kill()
	})
}
