package world_test

import (
	"fmt"
	"os"
	"regexp"
	"testing"

	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/world"
)

func TestARelayWhoseHostSlowsDownHarmsNobody(t *testing.T) {
	t.Parallel()
	text, err := os.ReadFile("testdata/slow-host.yaml")
	if err != nil {
		t.Fatal(err)
	}
	steep := harm{breaches{p2: 40, p4: 5}, 30, 90}
	for name, c := range map[string]struct {
		steal string
		known harm
	}{
		"68-in-12s": {"68%, onset: 30s..42s", steep},
		"60-in-12s": {"60%, onset: 30s..42s", steep},
		"66-in-18s": {"66%, onset: 26s..44s", steep},
		"60-in-32s": {"60%, onset: 14s..46s", harm{breaches{p2: 10}, 10, 40}},
	} {
		scenario := regexp.MustCompile(`steal: [^}]*`).ReplaceAllString(string(text), "steal: "+c.steal)
		sweep(t, name, world.Run{Scenario: saved(t, scenario)}, 1, withinKnownHarm, harmsNobody(c.known))
	}
}

func TestARelayWhoseHostSuddenlyHalvesItHarmsNobody(t *testing.T) {
	t.Parallel()
	known := harm{breaches{p2: 40, p4: 5}, 40, 120}
	sweep(t, "halved-host", world.Run{Scenario: "testdata/halved-host.yaml"}, 1, withinKnownHarm, harmsNobody(known))
}

// tightSite is like that of scenarios/scale/region.yaml: groups are one write each, and a host that withholds a third fills its machine with packets.
const tightSite = `
duration: 44s
mesh:
  machine: {cores: 1, speed: 35%%, files: 560, tunnel: {packets: 3300, backlog: 15s, queue: %s}, mtu: 60000, links: 2.5%%, egress: 20Mbit, %s}
  regions: {count: 1, relays: 6, inside: {rtt: 2ms}}
  public: true
  egress: 20Mbit
  relays: [a, b]
  links: [{between: [r0-0, a, r0-1, b, r0-0], rtt: 80ms, cost: 10}]
channels:
  - {name: aligned, count: 3, frames: 20, sources: &sources [{at: [a]}, {at: [b], cost: 100, skew: -200ms..200ms}]}
  - {name: staggered, count: 7, frames: 20, stagger: true, sources: *sources}
viewers:
  - {count: 3150, delivery: whole, at: [r0], fallback: [r0], zipf: 0.8, hot: 40%%, stock: 5%%, quic: 36%%, join: 1s..18s}
faults: [%s]
`

func TestStockViewersOutlastTheEmptyingOfASlowRelay(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		queue, steal string
		known        harm
	}{
		"62-in-12s":               {"20ms", "62%, onset: 24s..36s", harm{breaches{p2: 10}, 10, 25}},
		"62-in-12s-with-no-drops": {"500ms", "62%, onset: 24s..36s", harm{breaches{p2: 10}, 10, 25}},
		"75-in-1s":                {"20ms", "75%, onset: 31s..32s", harm{breaches{p2: 160, p4: 50}, 45, 200}},
	} {
		scenario := fmt.Sprintf(tightSite, c.queue, "slow: {relays: [r0-3], steal: "+c.steal+"}", "")
		sweep(t, name, world.Run{Scenario: saved(t, scenario)}, 1, withinKnownHarm, harmsNobody(c.known))
	}
}

func TestOneSlowBurstThatIsInTimeEmptiesNoRelay(t *testing.T) {
	t.Parallel()
	scenario := fmt.Sprintf(tightSite, "20ms", "", "{do: starve, relays: [r0-3], at: 32s, speed: 45%, for: 1s, position: 2%}")
	sweep(t, "hiccup", world.Run{Scenario: saved(t, scenario)}, 1, "", func(t *testing.T, r *judge.Report) {
		if unharmed(t, r); r.Moves > 100 {
			t.Errorf("there were %d moves:\n%v", r.Moves, r)
		}
	})
}
