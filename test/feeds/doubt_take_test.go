package feeds

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/format/pattern"
)

func TestAGapInTheSoundLeavesViewersOnTheTakenSource(t *testing.T) {
	t.Parallel()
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
		st.viewer.wantOnly("backup", 20*s)
	})
}

func TestAGapInTheSoundIsNoFailoverUnderManualFailback(t *testing.T) {
	t.Parallel()
	onAir(t, pal, usualStart, func(st *station) {
		for _, m := range st.sites {
			m.relay.SetLineup(lineup.New(lineup.Unstated, lineup.Rule{Match: pattern.Subtree("tv"), Entry: lineup.Entry{Manual: true}}))
		}
		st.main.strike(25*s, harms["sound is lost"])
		st.play(25 * s)
		st.viewer.wantOnly("main", 20*s)
	})
}
