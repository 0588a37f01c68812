package feeds

import (
	"testing"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// The loss is as long as the step back, so the senior receiver sees neither, and its healthy partner gives way.
func TestALossThatHidesAStepExactlyCostsNoSound(t *testing.T) {
	t.Parallel()
	mishap(t, seeded(23))
}

// A jump is known by its pictures coming sooner than any have, and these don't.
func TestAShortJumpInAFeedThatHasBecomeLateCostsNothing(t *testing.T) {
	t.Parallel()
	onAir(t, pal, usualStart, func(st *station) {
		st.backup.kill()
		st.drift(-480 * ms)
		st.play(3 * s)
		st.encoder.step(500 * ms)
	})
}

// Sound trails its picture in a feed, so the encoder stops with one group whole and the other 0.1 s short.
func TestARestartAtAGroupsEndCostsNoMoreSoundThanPictures(t *testing.T) {
	t.Parallel()
	onAir(t, pal, usualStart, func(st *station) {
		const ends, trails = 14 * s, 100 * ms
		st.play(ends - trails - st.now())
		st.main.loses = func(sample *fmp4.Sample) bool { return !sample.Track.Codec.IsVideo() }
		st.backup.loses = st.main.loses
		st.play(trails + 20*ms)
		st.main.loses, st.backup.loses = nil, nil
		st.viewer.excuse(ends-trails, ends)
		st.restartEncoder(2*s, fromStart)
	})
}
