package e2e

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/hitless/hitless/internal/check/meshtest"
)

func TestAnyRelayTellsWhyAChannelFroze(t *testing.T) {
	t.Parallel()
	m := meshtest.Start(t, "in-far")
	told := func(pattern string) {
		t.Helper()
		meshtest.Eventually(t, func() error {
			out, err := m.Command("events", "--admin", m.Relay("far").AdminAddr, "--since", "10m", "news").Output()
			if err == nil && !regexp.MustCompile(`(?s)`+pattern).Match(out) {
				err = fmt.Errorf("the events lack %q:\n%s", pattern, out)
			}
			return err
		})
	}
	told("This relay is ready")
	source := m.Hitless("source", "publish", "--relay", m.Relay("in").URL(), "--source", "main", "--synthetic", "--group", "500ms", "--bitrate", "100000", "news")
	told("news +Source main at in has connected")
	meshtest.Eventually(t, func() error {
		if routes := m.WaitRoutes("far", "news", 1); routes[0].Health != "working" {
			return fmt.Errorf("the source is %s", routes[0].Health)
		}
		return nil
	})
	source.Pause()
	told("has stalled on video.*is off the air")
	source.Resume()
	told(`is sending again, after \d+s.*back on the air`)
}
