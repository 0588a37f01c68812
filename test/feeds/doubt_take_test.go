package feeds

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/core/status"
)

// The group in doubt may come from either source.
func TestAGapInTheSoundLeavesViewersOnTheTakenSource(t *testing.T) {
	t.Parallel()
	knownbug.Always(t, `audio came from main at 2[56]`)
	onAir(t, pal, usualStart, func(st *station) {
		take := status.Take{Channel: "tv", Source: "backup", Holder: "alice", Version: status.Stamp(time.Now(), status.Take{})}
		taken := make(chan error, 1)
		go func() {
			_, err := st.sites[0].relay.Take(st.t.Context(), take)
			taken <- err
		}()
		st.backup.strike(25*s, harms["sound is lost"])
		st.play(25 * s)
		st.must(<-taken)
		st.viewer.wantOnly("backup", 25*s)
	})
}
