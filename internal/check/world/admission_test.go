package world_test

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/world"
)

// fullEdge is 61% of the viewers of 200 kbit/s that would fill a small edge's port. It admits no fewer with sources in step.
const fullEdge = 58

// fullPair is the least that two of them admit together, so that either could take them all, and outlast a failover then.
const fullPair = 68

const smallEdges = `
duration: %ds
over_capacity: true
mesh:
  machine: {egress: 20Mbit}
  port: 20Mbit
  public: true
  regions: {count: 1, relays: %d, gateways: %[2]d, inside: {rtt: 2ms}}
  relays: [a, b]
  links: [%s]
channels:
  - {name: news, bitrate: 200kbit, frames: 20, sources: &sources [{at: [a]}, {at: [b], cost: 100, skew: %dms}]}
  - {name: radio, bitrate: 12kbit, frames: 20, sources: *sources}
  - {name: sport, bitrate: 400kbit, frames: 20, sources: *sources, quiet: [%s]}
viewers: [%s]
faults: [%s]
`

// crowd is a scenario on small edges. Its lists are the insides of YAML maps.
type crowd struct {
	edges, skewMS, seconds int // it lasts for 70 by default
	quiet, viewers, faults []string
	edits                  []string // pairs of a text in the scenario, and what replaces it
}

func (c crowd) run(t *testing.T) world.Run {
	list := func(each string, items []string) string {
		var maps []string
		for _, item := range items {
			maps = append(maps, "{"+each+item+"}")
		}
		return strings.Join(maps, ", ")
	}
	var links []string
	for edge := range max(c.edges, 1) {
		links = append(links, fmt.Sprintf("between: [a, r0-%d, b]", edge))
	}
	text := fmt.Sprintf(smallEdges, cmp.Or(c.seconds, 70), len(links), list("rtt: 20ms, ", links), c.skewMS,
		list("", c.quiet), list("fallback: [r0], ", c.viewers), list("", c.faults))
	return world.Run{Scenario: saved(t, strings.NewReplacer(c.edits...).Replace(text))}
}

// inStep returns so many audiences of one, whose viewers all begin with the first of their channels.
func inStep(count int, audience string) (all []string) {
	for range count {
		all = append(all, "count: 1, "+audience)
	}
	return all
}

// servesAtLeast checks that every promise held for all but those who were turned away, and that so many played to the end.
func servesAtLeast(viewers int) func(*testing.T, *judge.Report) {
	return func(t *testing.T, r *judge.Report) {
		if keepsPromises(t, r, breaches{}); playingBy(r, 68) < viewers {
			t.Fatalf("%d played at the end, not %d:\n%v", playingBy(r, 68), viewers, r)
		}
	}
}

func TestAFullEdgeWhoseLoadHasChangedSurvivesAFailover(t *testing.T) {
	t.Parallel()
	const steady = "count: 20, at: [r0], channels: [news], join: 1s..3s"
	const fans = "count: 70, at: [r0], channels: [sport], join: 7s..14s, stock: 10%, quic: 30%"
	for name, c := range map[string]struct {
		crowd
		served int
	}{
		"fourfold":       {crowd{quiet: []string{"during: 0s..20s, share: 25%"}, viewers: []string{steady, fans}}, 45},
		"a third more":   {crowd{quiet: []string{"during: 0s..20s, share: 75%"}, viewers: []string{steady, fans}}, 45},
		"fall and rise":  {crowd{quiet: []string{"during: 14s..30s, share: 40%"}, viewers: []string{steady, fans}}, 45},
		"away and back":  {crowd{viewers: append(inStep(28, "at: [r0], channels: [news, radio], join: 3s..6s, change: 7s..9s"), steady, fans)}, 51},
		"thin for heavy": {crowd{viewers: append(inStep(50, "at: [r0], channels: [radio, sport], join: 3s..6s, change: 34s..36s"), steady)}, 36},
	} {
		for _, fault := range []string{"kill", "stall"} {
			for _, position := range []int{5, 50, 92} {
				c.faults = []string{fmt.Sprintf("do: %s, sources: {role: active}, at: 56s, position: %d%%", fault, position)}
				sweep(t, fmt.Sprint(name, "/", fault, "/", position), c.run(t), 1, "", servesAtLeast(c.served))
			}
		}
	}
}

func TestAFullSiteHasRoomForTheViewersOfAnyOneEdge(t *testing.T) {
	t.Parallel()
	const flood = "count: 250, at: [r0], channels: [news], join: 1s..20s"
	for name, c := range map[string]struct {
		crowd
		served int
	}{
		"two":   {crowd{edges: 2, viewers: []string{flood}}, fullPair},
		"three": {crowd{edges: 3, viewers: []string{flood}}, 2 * fullPair},
		"changers": {crowd{edges: 2, viewers: append(inStep(60, "at: [r0-0], channels: [radio, news], join: 3s..6s, change: 34s..36s"),
			"count: 50, at: [r0-0], channels: [news], join: 1s..3s", "count: 5, at: [r0-1], channels: [news], join: 1s..3s")}, fullPair},
	} {
		for _, fault := range []string{"kill", "pause"} {
			c.faults = []string{"do: " + fault + ", relays: [r0-1], at: 56s, position: 50%"}
			sweep(t, name+"/"+fault, c.run(t), 1, "", func(t *testing.T, r *judge.Report) {
				servesAtLeast(max(c.served, playingBy(r, 56)))(t, r)
			})
		}
	}
}

func TestADeadChannelsViewersKeepOnlyTheirOwnSeats(t *testing.T) {
	t.Parallel()
	outage := crowd{edges: 4, viewers: []string{
		"count: 60, at: [r0], channels: [news], join: 1s..6s",
		"count: 50, at: [r0], channels: [sport], join: 1s..6s",
		"count: 12, at: [r0], channels: [news], join: 26s..30s",
	}, faults: []string{"do: kill, sources: {role: both, channels: [sport]}, at: 14s, for: 36s", "do: kill, relays: [r0-3], at: 36s"}}
	sweep(t, "outage", outage.run(t), 1, "", func(t *testing.T, r *judge.Report) {
		if servesAtLeast(122)(t, r); r.Refused > 0 || playingBy(r, 48) != 72 {
			t.Fatalf("%d were refused, and %d played meanwhile:\n%v", r.Refused, playingBy(r, 48), r)
		}
	})
}

func TestABusySceneCostsNobodyASeat(t *testing.T) {
	t.Parallel()
	scene := crowd{
		quiet:   []string{"during: 0s..20s, share: 85%", "during: 28s..70s, share: 85%"},
		viewers: []string{"count: 70, at: [r0], channels: [sport], join: 1s..10s"},
	}
	sweep(t, "scene", scene.run(t), 1, "", unharmed)
}

func TestViewersWhoNoLongerFitMoveToANeighbour(t *testing.T) {
	t.Parallel()
	for _, share := range []string{"50%", "75%"} {
		rise := crowd{edges: 3, quiet: []string{"during: 0s..20s, share: " + share}, viewers: []string{"count: 48, at: [r0-0], channels: [sport], join: 1s..10s"}}
		sweep(t, share, rise.run(t), 1, "", func(t *testing.T, r *judge.Report) {
			if whole(t, r); r.Moves < 10 {
				t.Fatalf("only %d moved:\n%v", r.Moves, r)
			}
		})
	}
}

func TestASmallEdgeThatMoversHaveFilledHandsSomeBack(t *testing.T) {
	t.Parallel()
	restart := crowd{
		edges: 2, viewers: []string{"count: 78, at: [r0], channels: [news], join: 1s..10s"}, faults: []string{"do: kill, relays: [r0-1], at: 14s, for: 10s"},
	}
	sweep(t, "restart", restart.run(t), 1, "", func(t *testing.T, r *judge.Report) {
		moves := 0
		for _, step := range r.Timeline[24/2:] {
			moves += step.Moves
		}
		if whole(t, r); moves < 78-74 {
			t.Fatalf("only %d moved back:\n%v", moves, r)
		}
	})
}

// Those on QUIC leave without a word that the relay could hear.
func TestViewersWhoLeftDuringAPauseKeepNobodyOut(t *testing.T) {
	t.Parallel()
	pause := crowd{
		edges: 3, seconds: 50, viewers: []string{"count: 136, at: [r0], channels: [news], join: 1s..8s, stock: 20%, quic: 30%"},
		faults: []string{"do: pause, relays: [r0-0], at: 14s, for: 12s", "do: pause, relays: [r0-1, r0-2], at: 14s, for: 18s"},
	}
	sweep(t, "pause", pause.run(t), 1, "", func(t *testing.T, r *judge.Report) {
		if h := harmOf(r); playingBy(r, 48) < 136 || h.p1+h.p3+h.p4+h.p5 > 0 {
			t.Fatalf("%d play after 16 s:\n%v", playingBy(r, 48), r)
		}
	})
}
