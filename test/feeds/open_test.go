package feeds

import (
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
)

// The same holds for two encoders on RTMP.
func TestAFailoverBetweenEncodersThatShareNoClockSkipsNothing(t *testing.T) {
	t.Parallel()
	knownbug.Always(t, `video lacks \d+\.96s to \d+\.6s`)
	onAir(t, pal, usualStart, func(st *station) {
		st.restartAlone(fromStart)
		st.play(10 * s)
		st.backup.kill()
	})
}

// The loss is as long as the step back, so the senior receiver sees neither, and its healthy partner gives way.
func TestALossThatHidesAStepExactlyCostsNoSound(t *testing.T) {
	t.Parallel()
	knownbug.Sometimes(t, `audio lacks 32\.0\d+s to 32\.0\d+s`)
	mishap(t, seeded(23))
}

// A jump is known by its pictures coming sooner than any have, and these don't.
func TestAShortJumpInAFeedThatHasBecomeLateCostsNothing(t *testing.T) {
	t.Parallel()
	knownbug.Always(t, `video lacks 21\.96s to 24s`)
	onAir(t, pal, usualStart, func(st *station) {
		st.backup.kill()
		st.drift(-480 * ms)
		st.play(3 * s)
		st.encoder.step(500 * ms)
	})
}
