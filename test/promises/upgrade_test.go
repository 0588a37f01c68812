package promises

import (
	"slices"
	"strings"
	"testing"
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
