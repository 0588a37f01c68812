package world_test

import (
	"fmt"
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/check/world"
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
			r := c.run(t)
			r.Seed = *firstSeed
			harmsNobody(c.known)(t, run(t, r))
		})
	}
}

const newsViewers = "at: [r0], channels: [news], "

func TestAFullEdgeOutlastsEveryFaultOfASource(t *testing.T) {
	t.Parallel()
	const kill = "do: kill, sources: {role: active}, "
	const ofWholeGroups = newsViewers + "delivery: whole, "
	for name, c := range map[string]struct {
		crowd
		served int
	}{
		"slow beside a lagging standby":  {brief(400, "slow, speed: 80%", 1, full), 60},
		"stall beside a lagging standby": {brief(350, "stall", 92, full), 62},
		"lag late in a group":            {brief(0, "lag, by: 600ms", 70, full), fullEdge},
		"slow late in a group":           {brief(0, "slow, speed: 50%", 70, full), fullEdge},
		"slow at a group's end":          {brief(0, "slow, speed: 50%", 80, full), fullEdge},
		"streams":                        {brief(0, "stall", 92, newsViewers+"count: 60, join: 1s..8s", newsViewers+"count: 12, join: 1s..8s, delivery: stream"), fullEdge},
		"filled by movers beside a lagging standby": {crowd{
			edges: 2, seconds: 28, skewMS: 450, viewers: []string{ofWholeGroups + "count: 36, join: 1s..8s"},
			faults: []string{"do: drain, relays: [r0-1], at: 10s", kill + "at: 20s, position: 1%"},
		}, 18},
		"filled by movers whose groups go ahead": {crowd{
			edges: 2, seconds: 34, skewMS: 450, viewers: []string{newsViewers + "count: 78, join: 1s..12s"},
			faults: []string{"do: drain, relays: [r0-1], at: 16s", "do: stall, sources: {role: active}, at: 26s, position: 92%"},
		}, 54},
		"filled while a lagging standby restarted": {crowd{
			seconds: 36, skewMS: 450, viewers: []string{ofWholeGroups + "count: 5, join: 1s..2s", ofWholeGroups + "count: 37, join: 13s..16s"},
			faults: []string{"do: kill, sources: {role: standby}, at: 8s, for: 12s", kill + "at: 28s, position: 1%"},
		}, 19},
		"stall after the standby's end": {brief(-100, "stall", 92, full), 58},
		"stall at the last frame":       {brief(0, "stall", 95, full), fullEdge},
		"stall just after it":           {brief(-40, "stall", 94, full), 58},
		"filled while the skew did not show": {crowd{
			seconds: 58, skewMS: -450, viewers: []string{newsViewers + "count: 74, join: 9s..12s"},
			faults: []string{kill + "at: 6s, position: 50%, for: 8s", kill + "at: 50s, position: 92%"},
		}, 48},
		"filled before a failback to the later source": {crowd{
			seconds: 58, skewMS: -450, viewers: []string{newsViewers + "count: 2, join: 1s..2s", newsViewers + "count: 74, join: 13s..16s"},
			faults: []string{kill + "at: 6s, position: 50%, for: 2s", "do: stall, sources: {role: active}, at: 50s, position: 92%"},
		}, 48},
		"filled before a lagging standby was seen": {crowd{
			seconds: 38, skewMS: 450, viewers: []string{ofWholeGroups + "count: 74, join: 6s..9s"},
			faults: []string{"do: kill, sources: {role: standby}, at: 2s, for: 10s", kill + "at: 30s, position: 1%"},
		}, 19},
	} {
		sweep(t, name, c.run(t), 1, "", servesUnharmed(c.served, c.seconds-2))
	}
	unfound := crowd{ // it is filled before it has found its port, by a margin that varies with the seed
		seconds: 32, skewMS: 450, edits: []string{"machine: {egress: 20Mbit}", ""},
		viewers: []string{newsViewers + "count: 40, delivery: whole, join: 1s..1500ms"}, faults: []string{kill + "at: 24s, position: 1%"},
	}
	sweep(t, "without egress", unfound.run(t), 1, withinKnownHarm, harmsNobody(harm{breaches{p2: 40}, 20, 60}))
}

// onWeakCores makes handshakes dear, so that tens of viewers are a crowd.
var onWeakCores = []string{"egress: 20Mbit", "cores: 1, speed: 1%", "port: 20Mbit", ""}

// withCheapLinks also leaves those cores to the viewers.
var withCheapLinks = []string{"egress: 20Mbit", "cores: 1, speed: 1%, links: 1%", "port: 20Mbit", ""}

func TestACrowdWithoutSparesMovesInTime(t *testing.T) {
	t.Parallel()
	markAll(t, map[string]knownHarm{
		"none wanted": {crowd{
			edges: 2, seconds: 30, edits: onWeakCores, viewers: []string{"count: 60, at: [r0], channels: [radio], spare: false, join: 1s..12s"},
			faults: []string{"do: pause, relays: [r0-1], at: 20s, position: 95%"},
		}, harm{breaches{p2: 45}, 30, 70}},
		"just after a move": {crowd{
			edges: 2, seconds: 30, edits: withCheapLinks, viewers: []string{"count: 60, at: [r0], channels: [radio], spare: true, join: 1s..12s"},
			faults: []string{"do: kill, relays: [r0-0], at: 16s, for: 2s", "do: pause, relays: [r0-1], at: 20s, position: 95%"},
		}, harm{breaches{p2: 60}, 40, 80}},
		"half a site pauses": {crowd{
			edges: 4, seconds: 34, edits: withCheapLinks, viewers: []string{"count: 120, at: [r0], channels: [radio], join: 1s..16s"},
			faults: []string{"do: pause, relays: [r0-2, r0-3], at: 26s, position: 95%"},
		}, harm{breaches{p2: 30}, 40, 80}},
	})
}

func TestAFullSiteTakesItsStockViewersBack(t *testing.T) {
	t.Parallel()
	restart := func(viewers string) crowd {
		return crowd{
			edges: 2, viewers: []string{newsViewers + "stock: 20%, quic: 30%, join: 1s..8s, count: " + viewers},
			faults: []string{"do: kill, relays: [r0-0], at: 14s, for: 12s", "do: kill, relays: [r0-1], at: 14s, for: 18s"},
		}
	}
	markAll(t, map[string]knownHarm{
		"restart":                    {restart("71"), harm{breaches{p2: 100}, 12, 110}},
		"restart with some too many": {restart("78"), harm{breaches{p2: 140}, 14, 140}},
	})
}

func TestAStandbyThatLeadsTakesNothingFromAPlayersMargin(t *testing.T) {
	t.Parallel()
	returned := crowd{
		edges: 2, seconds: 54, skewMS: -480, viewers: []string{newsViewers + "count: 48, join: 1s..8s, line: {rtt: 80ms}"},
		faults: []string{"do: kill, sources: {role: active}, at: 12s, position: 50%, for: 2s", "do: pause, relays: [r0-1], at: 46s, position: 95%"},
	}
	sweep(t, "pause", returned.run(t), 1, "", servesUnharmed(44, 52))
}

func TestNobodyFreezesAtABusySite(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		edges int
		fault string
	}{"crash": {3, "kill, position: 92%"}, "stall": {6, "stall, position: 77%"}} {
		mixed := fmt.Sprintf("%scount: %d, quic: 40%%, join: 1s..10s, line: ", newsViewers, 4*c.edges)
		site := crowd{
			edges: c.edges, seconds: 32, edits: []string{"machine: {egress: 20Mbit}", "", "20Mbit", "200Mbit", "200kbit", "5Mbit"},
			viewers: []string{
				fmt.Sprintf("%scount: %d, join: 1s..10s, line: {rtt: 10ms}", newsViewers, 8*c.edges), mixed + "{rtt: 80ms, loss: 1%}", mixed + "{rtt: 40ms, rate: 20000kbit}",
			},
			faults: []string{"sources: {role: active}, at: 16s, do: " + c.fault, "do: kill, relays: [r0-1], at: 24s, position: 95%"},
		}
		sweep(t, name, site.run(t), 1, withinKnownHarm, harmsNobody(harm{breaches{p2: 4}, 4, 6}))
	}
}

func TestNobodyFreezesInTheDrillOfViewersFaults(t *testing.T) {
	t.Parallel()
	harmsNobody(harm{})(t, run(t, world.Run{Scenario: scenarios + "faults/viewers.yaml"}))
}

func TestARushDoesNotOverfillARelayThatIsShortOfPackets(t *testing.T) {
	t.Parallel()
	markAll(t, map[string]knownHarm{"stock": {shortOfPackets("{rtt: 10ms}"), harm{breaches{p2: 450, p4: 160}, 60, 700}}})
}

func TestAStockViewerOutlastsItsRelaysBeingCutOff(t *testing.T) {
	t.Parallel()
	knownbug.Always(t, `only 5 of 10 play`)
	cut := crowd{edges: 2, seconds: 20, viewers: []string{newsViewers + "count: 10, stock: 100%"}, faults: []string{"do: isolate, relays: [r0-1], at: 8s"}}
	if playing := playingBy(run(t, cut.run(t)), 16); playing < 10 {
		t.Errorf("only %d of 10 play", playing)
	}
}
