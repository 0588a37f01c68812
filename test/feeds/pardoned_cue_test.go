package feeds

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/catalog"
)

func TestACueInAForgivenSourcesFirstGroupIsDelivered(t *testing.T) {
	t.Parallel()
	onAir(t, pal, usualStart, func(st *station) {
		st.backup.kill()
		st.must(st.main.source.ExpectCues())
		cues := st.viewer.collect("tv", catalog.CueTrack)
		st.viewer.excuse(14*s, 36*s)
		st.play(5 * s)
		for id, ahead := range []time.Duration{13 * s, 17 * s, 21700 * ms} { // the first two are stale
			st.main.announceAhead(uint32(id), ahead)
		}
		st.play(300 * ms)
		st.main.skew = 4500 * ms
		if st.play(30 * s); len(cues()) != 1 {
			st.t.Errorf("the cue came %d times", len(cues()))
		}
		st.viewer.excuse(st.now()+4*s, st.now()+12*s) // which is still on its way at the end
	})
}
