package world_test

import (
	"testing"

	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/knownbug"
)

const (
	full     = "count: 74, at: [r0], channels: [news], join: 1s..8s"
	hasty    = "count: 40, at: [r0], channels: [news], join: 8s..10s, budget: 3s"
	lateKill = "do: kill, sources: {role: active}, at: 56s, position: 92%"
)

func TestAnEdgeAdmitsOnlyThoseWhoseSecondCopiesMeetTheirBudgets(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		crowd
		served int
	}{
		"standby leads by 480 ms": {crowd{skewMS: -480, viewers: []string{full}}, 48},
		"standby leads by 200 ms": {crowd{skewMS: -200, viewers: []string{full}}, 58},
		"budget of 2.8 s":         {crowd{viewers: []string{full + ", budget: 2800ms"}}, 15},
		"budget of 3 s":           {crowd{viewers: []string{hasty}}, 25},
	} {
		for fault, action := range map[string]string{"kill": lateKill, "stall": "do: stall, sources: {role: active}, at: 56s, position: 92%"} {
			c.faults = []string{action}
			sweep(t, name+"/"+fault, c.run(t), 1, "", func(t *testing.T, r *judge.Report) {
				t.Logf("%d were admitted, and %d froze", playingBy(r, 54), r.Froze)
				if whole(t, r); playingBy(r, 54) < c.served {
					t.Fatalf("%d were admitted, not %d", playingBy(r, 54), c.served)
				}
			})
		}
	}
}

func TestAChannelsReturnHarmsNobodyElse(t *testing.T) {
	t.Parallel()
	outage := crowd{
		viewers: []string{"count: 22, at: [r0], channels: [news], join: 1s..8s", "count: 26, at: [r0], channels: [sport], join: 1s..8s"},
		faults:  []string{"do: kill, sources: {role: both, channels: [sport]}, at: 14500ms, for: 8s"},
	}
	sweep(t, "outage", outage.run(t), 1, "", unharmed)
}

// Admission allows for neither a standby's lag nor a slow source, and a viewer's slot is fixed when it joins.
func TestAFullEdgeHarmsNobodyWhomItHasAdmitted(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		crowd
		known harm
	}{
		"joined during a still picture": {crowd{
			quiet: []string{"during: 0s..12s, share: 20%"}, viewers: []string{"count: 37, at: [r0], channels: [sport], join: 1s..8s"}, faults: []string{lateKill},
		}, harm{glitches: 25}},
		"came from a drained edge": {crowd{edges: 2, viewers: []string{full}, faults: []string{"do: drain, relays: [r0-1], at: 14s", lateKill}}, harm{glitches: 40}},
		"lagging standby": {crowd{
			skewMS: 450, viewers: []string{full + ", delivery: whole"}, faults: []string{"do: kill, sources: {role: active}, at: 56s, position: 1%"},
		}, harm{breaches{p2: 25}, 0, 25}},
		"short budgets behind others": {crowd{
			viewers: []string{"count: 45, at: [r0], channels: [news], join: 1s..8s", hasty}, faults: []string{lateKill},
		}, harm{skipped: 25, glitches: 25}},
		"slow source": {crowd{viewers: []string{full}, faults: []string{"do: slow, speed: 80%, sources: {role: active}, at: 56s"}}, harm{breaches{p2: 60}, 25, 60}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			knownbug.Always(t, withinKnownHarm)
			harmsNobody(c.known)(t, run(t, c.run(t)))
		})
	}
}
