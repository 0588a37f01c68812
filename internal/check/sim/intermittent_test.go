package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/drill/judge"
)

const sharedTransit = `
mesh:
  links:
    - {between: [a, t], rtt: 30ms}
    - {between: [b, t], rtt: 30ms}
    - {between: [t, e], rtt: 4ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [a]}
      - {name: spare, at: [b], cost: 2}
viewers:
  - {at: [e], join: 3s}
faults:`

// The source is never late enough to be unhealthy, and is often punctual for as long as a trial takes.
func TestASourceThatKeepsStallingIsLeftOnceAndTakenBackOnce(t *testing.T) {
	t.Parallel()
	for seed := 1; seed <= 10; seed++ {
		r, err := Run("scenario", fmt.Sprint("seed: ", seed, sharedTransit, `
  - {do: stall, sources: {name: main}, at: 8s, for: 200ms..900ms, every: 1s..5s, until: 88s}
`), nil)
		if err != nil || r.Breach != nil {
			t.Fatal(seed, err, r.Breach)
		}
		if r.Record.Switches != 2 {
			t.Errorf("seed %d: the source changed %d times, want away and back", seed, r.Record.Switches)
		}
	}
}

// Each spell without trouble is long enough for a hold and a trial. One wrong failback can't be avoided.
func TestASourceThatRelapsesIsNotTakenBackForMinutes(t *testing.T) {
	for name, fault := range map[string]string{
		"its relay pauses": "do: pause, relays: [a], for: 600ms..1500ms, every: 20s..60s",
		"it pauses often":  "do: pause, relays: [a], for: 600ms..1500ms, every: 5s..20s",
		"it lags":          "do: lag, sources: {name: main}, by: 800ms, for: 1s..3s, every: 15s..40s",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := 1; seed <= 8; seed++ {
				text := fmt.Sprint("seed: ", seed, sharedTransit, "\n  - {at: 8s, until: 300s, ", fault, "}")
				if switches := pass(t, text).Record.Switches; switches > 4 {
					t.Errorf("seed %d: the source changed %d times in five minutes", seed, switches)
				}
			}
		})
	}
}

func TestBriefPausesOfBothIngressesChangeTheSourceSeldom(t *testing.T) {
	t.Parallel()
	most := 0
	for seed := 1; seed <= 8; seed++ {
		text := fmt.Sprint("seed: ", seed, sharedTransit, "\n  - {do: pause, relays: [a, b], separately: true, at: 8s, until: 300s, for: 200ms..900ms, every: 5s..30s}")
		most = max(most, pass(t, text).Record.Switches)
	}
	if most > 4 && !t.Failed() {
		t.Errorf("the source changed up to %d times in five minutes", most)
	}
}

// At full size, a host withheld 60% of an ingress's cores.
func TestIngressesThatAreShortOfCPUChangeTheSourceTwiceAtMost(t *testing.T) {
	t.Parallel()
	for seed := range 4 {
		for _, starved := range []string{"[a], speed: 40%", "[a, b], speed: 40%", "[a, b], speed: 13%"} {
			text := fmt.Sprint("seed: ", seed, sharedTransit, "\n  - {do: starve, at: 10s, for: 180s, relays: ", starved, "}")
			if changes := pass(t, text).Record.Switches; changes > 2 {
				t.Errorf("seed %d, %s: the source changed %d times", seed, starved, changes)
			}
		}
	}
}

var stallSeeds, firstStallSeed = flag.Uint64("stall-seeds", 6, "how many runs of recurring stalls to make"), flag.Uint64("first-stall-seed", 1, "the first of them")

// The judge bounds the changes of source.
func TestStallsThatPlayersCanWaitOut(t *testing.T) {
	t.Parallel()
	faults := []string{"pause, relays: [a]", "pause, relays: [b]", "pause, relays: [t]", "pause, relays: [e]", "stall, " + main, "stall, " + spare}
	for i := range *stallSeeds {
		seed := *firstStallSeed + i
		rng, text := rand.New(rand.NewPCG(seed, 0)), fmt.Sprint("seed: ", seed, sharedTransit)
		for end := 10 * time.Second; end < 3*time.Minute; end += time.Duration(3+rng.IntN(10)) * 2 * time.Second { // of a group
			text += fmt.Sprintf("\n  - {do: %s, at: %v, for: %dms}", faults[rng.IntN(len(faults))], end-time.Duration(100+rng.IntN(300))*ms, 300+rng.IntN(400))
		}
		pass(t, text)
	}
}

// The main source stalls briefly at the ends of two groups, and the standby then hangs early in one.
func TestALongSilenceIsNotTakenForOneMoreBriefStall(t *testing.T) {
	t.Parallel()
	r := pass(t, sharedTransit+`
  - {do: stall, sources: {name: main}, at: 11.75s, for: 900ms}
  - {do: stall, sources: {name: main}, at: 41.75s, for: 900ms}
  - {do: stall, sources: {name: spare}, at: 60.5s}
`)
	if report := judge.Verdict(r.Plan, r.Record); slices.ContainsFunc(report.Hits, func(h judge.Hit) bool { return h.Max > h.TargetMax }) {
		t.Error(report)
	}
}
