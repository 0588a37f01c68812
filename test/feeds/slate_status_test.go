package feeds

import (
	"fmt"
	"strings"
	"testing"
)

// wantStatus checks the sources that an edge calls active, and the switches of its video so far.
func (at *site) wantStatus(active, switches string) {
	at.st.t.Helper()
	var sources, changes []string
	for _, r := range at.relay.Routes("tv") {
		if r.State == "active" {
			sources = append(sources, r.Source)
		}
	}
	for _, k := range at.relay.Tracks() {
		for _, f := range k.Feeds {
			if f.State == "active" && f.Source != active {
				sources = append(sources, k.Track+" of "+f.Source)
			}
		}
	}
	for _, sw := range at.relay.Switches() {
		if sw.Track == "video" {
			changes = append(changes, fmt.Sprintf("%s>%s:%s", sw.From.Source, sw.To.Source, sw.Cause))
		}
		if sw.Hit > 1500*ms {
			at.st.t.Errorf("a switch is said to have cost %v", sw.Hit)
		}
	}
	if got := strings.Join(sources, " ") + "; " + strings.Join(changes, " "); got != active+"; "+switches {
		at.st.t.Errorf("the edge says %q, want %q", got, active+"; "+switches)
	}
}

func TestTheStatusFollowsATakeOfTheSlate(t *testing.T) {
	t.Parallel()
	withSlate(t, pal, func(st *station, _ *screen, _ func()) {
		st.takeSlate(true)
		st.play(8 * s)
		st.sites[2].wantStatus("slate", "main>slate:take")
		st.takeSlate(false)
		st.play(8 * s)
		st.sites[2].wantStatus("main", "main>slate:take slate>main:failback")
	})
}

func TestTheStatusFollowsAnOutageThatTheSlateCovers(t *testing.T) {
	t.Parallel()
	withSlate(t, pal, func(st *station, _ *screen, _ func()) {
		st.backup.kill()
		st.main.kill()
		st.play(30 * s)
		st.sites[2].wantStatus("slate", "main>slate:source_lost")
		st.main.start()
		st.play(10 * s)
		st.sites[2].wantStatus("main", "main>slate:source_lost slate>main:failback")
	})
}
