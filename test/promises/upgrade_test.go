package promises

import (
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/check/meshtest"
)

// Between them, these put each kind of relay, old and new, on either side of each link.
var oldRelays = [][]string{{"t1", "t2"}, {"i1", "t2", "e2"}, {"e1", "i2"}}

// A relay that restarts in these comes back upgraded.
var mixedScenarios = []string{"source-stalls", "relays-crash", "relays-pause", "lost-then-clean"}

// TestUpgrades checks meshes that mix an older release with this one.
func TestUpgrades(t *testing.T) {
	if *older == "" {
		t.Skip("needs -older")
	}
	t.Parallel()
	for i, s := range scenarios {
		for _, old := range oldRelays {
			if slices.Contains(mixedScenarios, s.name) {
				play(t, "old-"+strings.Join(old, "-")+"-"+s.name, s.layout, cast{channels: channels, old: old}, i, s.script)
			}
		}
	}
	// The ingresses don't drain: these sources list one relay each, so they could not move.
	for i, order := range [][]string{{"e1", "t1", "i2", "e2", "t2", "i1"}, {"i1", "t2", "e2", "i2", "t1", "e1"}} {
		play(t, "rolling-from-"+order[0], ladder, cast{channels: channels, old: order}, i, func(w *world) {
			w.at(10)
			for _, relay := range order {
				if relay == ladder.main || relay == ladder.backup {
					w.crash(relay)
				} else {
					w.drain(relay)
				}
				w.restart(relay)
				sleep(w.ctx, 7*sec)
			}
			w.strike(stall, "main")
		})
	}
}

// A viewer that knows one address must be told of the site, and move within it, whichever of the two is older.
func TestLibrariesAndRelaysOfDifferentReleases(t *testing.T) {
	if *older == "" {
		t.Skip("needs -older")
	}
	for name, builds := range map[string]struct{ library, relays string }{
		"older-library": {*older, meshtest.Binary(t)}, "older-relays": {meshtest.Binary(t), *older},
	} {
		t.Run(name, func(t *testing.T) {
			m := meshtest.New(t, "in-a in-b")
			for _, r := range m.Relays() {
				r.Process = m.Exec(r.Name, exec.Command(builds.relays, slices.Concat(r.Args, []string{"--public-address", r.Addr})...))
			}
			m.Hitless("publish", "publish", "--synthetic", "--bitrate", "100000", "--relay", m.Relay("in").URL(), "news")
			m.WaitRoutes("a", "news", 1)
			m.WaitRoutes("b", "news", 1)
			sleep(t.Context(), sec) // for the site's first reports
			watch := m.Exec("watch", exec.Command(builds.library, "watch", "--relay", m.Relay("a").URL(), "news"))
			awaitUnbroken(t, watch.Log, 3)
			m.Relay("a").Pause()
			awaitUnbroken(t, watch.Log, 7)
		})
	}
}

var groupLine = regexp.MustCompile(`group=(\d+) track=video .* check=ok`)

// awaitUnbroken waits until the log of hitless watch has so many groups, and checks that none is missing.
func awaitUnbroken(t *testing.T, log func() string, groups int) {
	t.Helper()
	var lines [][]string
	meshtest.Eventually(t, func() error {
		if lines = groupLine.FindAllStringSubmatch(log(), -1); len(lines) < groups {
			return fmt.Errorf("%d groups of %d", len(lines), groups)
		}
		return nil
	})
	first, _ := strconv.Atoi(lines[0][1]) // it is digits
	for i, line := range lines {
		if line[1] != strconv.Itoa(first+i) {
			t.Fatalf("group %d is missing:\n%s", first+i, log())
		}
	}
}
