package world_test

import (
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
)

// knownHarm is a crowd that an open bug harms, and the most harm that it may do.
type knownHarm struct {
	crowd
	known harm
}

func markAll(t *testing.T, cases map[string]knownHarm) {
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			knownbug.Always(t, withinKnownHarm)
			harmsNobody(c.known)(t, run(t, c.run(t)))
		})
	}
}

const newsViewers = "at: [r0], channels: [news], "

func TestAFullEdgeOutlastsEveryFaultOfASource(t *testing.T) {
	t.Parallel()
	const kill = "do: kill, sources: {role: active}, "
	markAll(t, map[string]knownHarm{
		"stall after the standby's end":  {brief(-100, "stall", 92, full), harm{skipped: 35, glitches: 40}},
		"slow at a group's end":          {brief(0, "slow, speed: 50%", 80, full), harm{breaches{p2: 30}, 30, 35}},
		"slow beside a lagging standby":  {brief(400, "slow, speed: 80%", 1, full), harm{breaches{p2: 40}, 0, 10}},
		"stall beside a lagging standby": {brief(350, "stall", 92, full), harm{glitches: 15}},
		"streams":                        {brief(0, "stall", 92, newsViewers+"count: 60, join: 1s..8s", newsViewers+"count: 12, join: 1s..8s, delivery: stream"), harm{glitches: 15}},
		"filled while the skew did not show": {crowd{
			seconds: 58, skewMS: -450, viewers: []string{newsViewers + "count: 74, join: 9s..12s"},
			faults: []string{kill + "at: 6s, position: 50%, for: 8s", kill + "at: 50s, position: 92%"},
		}, harm{skipped: 25, glitches: 25}},
		"filled by movers beside a lagging standby": {crowd{
			edges: 2, seconds: 28, skewMS: 450, viewers: []string{newsViewers + "count: 36, delivery: whole, join: 1s..8s"},
			faults: []string{"do: drain, relays: [r0-1], at: 10s", kill + "at: 20s, position: 1%"},
		}, harm{breaches: breaches{p2: 12}}},
		"filled before its port was found": {crowd{
			seconds: 32, skewMS: 450, edits: withoutEgress, viewers: []string{newsViewers + "count: 74, delivery: whole, join: 1s..14s"},
			faults: []string{kill + "at: 24s, position: 1%"},
		}, harm{breaches: breaches{p2: 15}}},
	})
}

// onWeakCores makes handshakes dear, so that tens of viewers are a crowd.
var onWeakCores = []string{"egress: 20Mbit", "cores: 1, speed: 1%", "port: 20Mbit", ""}

func TestACrowdWithoutSparesMovesInTime(t *testing.T) {
	t.Parallel()
	markAll(t, map[string]knownHarm{
		"none wanted": {crowd{
			edges: 2, seconds: 30, edits: onWeakCores, viewers: []string{"count: 60, at: [r0], channels: [radio], spare: false, join: 1s..12s"},
			faults: []string{"do: pause, relays: [r0-1], at: 20s, position: 95%"},
		}, harm{breaches{p2: 45}, 30, 70}},
	})
}

func TestAFullSiteTakesItsStockViewersBack(t *testing.T) {
	t.Parallel()
	markAll(t, map[string]knownHarm{
		"restart": {crowd{
			edges: 2, viewers: []string{newsViewers + "count: 78, stock: 20%, quic: 30%, join: 1s..8s"},
			faults: []string{"do: kill, relays: [r0-0], at: 14s, for: 12s", "do: kill, relays: [r0-1], at: 14s, for: 18s"},
		}, harm{breaches{p2: 100}, 12, 110}},
	})
}
