package sim

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/check/drill/scenario"
	"github.com/hitless/hitless/internal/core/lineup"
)

var hiccupSeeds = flag.Uint64("hiccups", 60, "how many seeds the sweeps of short pauses and stalls run")

// shown returns, for each viewer's first track, the initials of the sources of the groups that came after some time.
func shown(r Result, after time.Duration) (viewers []string) {
	for _, sub := range r.Simulation.Subscriptions {
		if sub.Track != 0 {
			continue
		}
		var initials []byte
		for _, e := range sub.Events {
			if e.Kind == record.Delivered && e.At > after {
				initials = append(initials, "mst"[e.Source])
			}
		}
		viewers = append(viewers, string(initials))
	}
	return viewers
}

// calm returns a seed's mesh with a pair of sources in step, the main one far the cheaper, and no faults. Its first viewer watches throughout.
func calm(seed uint64) (*scenario.Scenario, *generator) {
	g := stage(seed)
	draft, c := Declaring(g.draft), &g.draft.Channels[0]
	expectNothing(draft)
	c.Frames, c.Bitrate = 20, scenario.Rate(8*frameSize*20/c.Group.Seconds())
	c.Sources = []scenario.Source{{Name: "main", At: []string{g.relay()}}, {Name: "spare", At: []string{g.relay()}, Cost: 1000, Skew: exactly(g.between(0, 300*ms))}}
	draft.Viewers = draft.Viewers[:1]
	return draft, g
}

func sweepHiccups(t *testing.T, play func(t *testing.T, draft *scenario.Scenario, g *generator)) {
	seeds := *hiccupSeeds
	if testing.Short() {
		seeds = 5
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			draft, g := calm(seed)
			play(t, draft, g)
		})
	}
}

func TestAStallOfAnyLengthLeavesEveryEdgeOnOneSourceUnderManualFailback(t *testing.T) {
	sweepHiccups(t, func(t *testing.T, draft *scenario.Scenario, g *generator) {
		others := slices.DeleteFunc(slices.Clone(g.top.Relays), func(r string) bool { return r == draft.Viewers[0].At[0] })
		g.watch(pick(g, others...), 29*time.Second)
		stall := g.between(200*ms, 1500*ms)
		draft.Faults = []scenario.Fault{{ // it ends soon after a group should have
			Do: scenario.Stall, Sources: &scenario.SourceSelector{Name: "main"}, At: 18*time.Second + g.between(0, 600*ms) - stall, For: exactly(stall),
		}}
		got := shown(settle(t, draft.String(), lineup.Entry{Manual: true}), 15*time.Second)
		if last := got[0][len(got[0])-1:]; strings.Contains(got[0], "sm") || strings.Trim(got[1], last) != "" {
			t.Errorf("the viewers got %q\n%v", got, draft)
		}
	})
}

func TestAHiccupOfARelayDoesNotUndoATake(t *testing.T) {
	sweepHiccups(t, func(t *testing.T, draft *scenario.Scenario, g *generator) {
		c := draft.Channels[0]
		edge, ingress := draft.Viewers[0].At[0], c.Sources[1].At[0]
		relay, pause := pick(g, edge, edge, ingress, g.relay()), g.between(300*ms, 1800*ms)
		draft.Faults = []scenario.Fault{
			{Do: scenario.Take, Sources: &scenario.SourceSelector{Name: "spare"}, To: edge, At: 6 * time.Second},
			{Do: pick(g, scenario.Pause, scenario.Pause, scenario.Isolate), Relays: []string{relay}, At: g.between(20*time.Second, 22*time.Second), For: exactly(pause)},
		}
		// The other source may stand in until the links are back and the taken one has finished a group on time.
		allowed := 3 + int(pause/c.Group+time.Second/c.Group)
		if relay == edge && edge != ingress && (draft.Faults[1].Do == scenario.Pause || edge != c.Sources[0].At[0]) {
			allowed = 0
		}
		for _, entry := range []lineup.Entry{{}, {Manual: true}} {
			if got := shown(settle(t, draft.String(), entry), 15*time.Second)[0]; strings.Count(got, "m") > allowed {
				t.Errorf("manual: %v; the viewer got %s, and may get %d of main\n%v", entry.Manual, got, allowed, draft)
			}
		}
	})
}

func TestATransitsCrashKeepsTheSourceWhereverItFallsInAGroup(t *testing.T) {
	t.Parallel()
	for _, entry := range []lineup.Entry{{}, {Manual: true}} {
		for _, way := range []string{"edge, one, a", "edge, one, two, a", "edge, two, one, a"} {
			for at := 15500 * ms; at < 16100*ms; at += 70 * ms {
				text := fmt.Sprintf(`
mesh:
  links: [{between: [%s], rtt: 20ms}, {between: [edge, other, a], cost: 3, rtt: 20ms}, {between: [edge, b], rtt: 10ms}]
channels:
  - {path: news/one, bitrate: 61.44kbit, keyframe: 1, sources: [{name: main, at: [a]}, {name: spare, at: [b], cost: 100}]}
viewers: [{at: [edge], join: 1s}]
faults: [{do: kill, relays: [one], at: %v}]
`, way, at)
				if got := shown(settle(t, text, entry), 0); slices.ContainsFunc(got, func(s string) bool { return strings.Contains(s, "s") }) {
					t.Errorf("manual: %v; by %s, after a crash at %v, the viewer got %s", entry.Manual, way, at, got)
				}
			}
		}
	}
}
