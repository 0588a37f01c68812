package world_test

import (
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
)

// Admission allows for neither skew nor budgets, and a viewer's slot is fixed when it joins.
func TestAFullEdgeHarmsNobodyWhomItHasAdmitted(t *testing.T) {
	t.Parallel()
	const (
		full     = "count: 74, at: [r0], channels: [news], join: 1s..8s"
		lateKill = "do: kill, sources: {role: active}, at: 56s, position: 92%"
	)
	for name, c := range map[string]struct {
		crowd
		known harm
	}{
		"joined during a still picture": {crowd{
			quiet: []string{"during: 0s..12s, share: 20%"}, viewers: []string{"count: 37, at: [r0], channels: [sport], join: 1s..8s"}, faults: []string{lateKill},
		}, harm{glitches: 25}},
		"came from a drained edge": {crowd{edges: 2, viewers: []string{full}, faults: []string{"do: drain, relays: [r0-1], at: 14s", lateKill}}, harm{glitches: 40}},
		"leading standby":          {crowd{skewMS: -480, viewers: []string{full}, faults: []string{lateKill}}, harm{breaches{p2: 20}, 25, 40}},
		"lagging standby": {crowd{
			skewMS: 450, viewers: []string{full + ", delivery: whole"}, faults: []string{"do: kill, sources: {role: active}, at: 56s, position: 1%"},
		}, harm{breaches{p2: 25}, 0, 25}},
		"slow source":  {crowd{viewers: []string{full}, faults: []string{"do: slow, speed: 80%, sources: {role: active}, at: 56s"}}, harm{breaches{p2: 60}, 25, 60}},
		"short budget": {crowd{viewers: []string{full + ", budget: 2500ms"}}, harm{breaches{p2: 150}, 74, 150}},
		"returning channel": {crowd{
			viewers: []string{"count: 22, at: [r0], channels: [news], join: 1s..8s", "count: 26, at: [r0], channels: [sport], join: 1s..8s"},
			faults:  []string{"do: kill, sources: {role: both, channels: [sport]}, at: 14500ms, for: 8s"},
		}, harm{glitches: 22}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			knownbug.Always(t, withinKnownHarm)
			harmsNobody(c.known)(t, run(t, c.run(t)))
		})
	}
}
