package feeds

import (
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
)

// B-frames move ffmpeg's first timestamp.
func TestEncodersWhoseFirstTimestampsDifferALittleAreNotOneFeed(t *testing.T) {
	t.Parallel()
	knownbug.Always(t, `video lacks 17\.96s to`)
	fromTheStart(t, pal, fromStart, func(st *station) {
		st.backup.kill()
		st.play(10 * s)
		st.backup.startOwnEncoder(fromStart + 80*ms)
		st.play(10 * s)
		st.main.kill()
	})
}
