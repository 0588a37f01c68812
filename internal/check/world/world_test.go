package world_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/check/world"
)

var firstSeed = flag.Uint64("seed", 0, "the first seed of each sweep")

// builtEngine is the variable that passes the engine on to the process of a known bug.
const builtEngine = "HITLESS_WORLD_ENGINE"

var engine = world.Engine(os.Getenv(builtEngine))

func TestMain(m *testing.M) {
	if engine == "" {
		dir, err := os.MkdirTemp("", "world")
		if err == nil {
			defer os.RemoveAll(dir)
			engine, err = world.Build(context.Background(), dir)
		}
		if err = errors.Join(err, os.Setenv(builtEngine, string(engine))); err != nil {
			log.Panic(err)
		}
	}
	m.Run()
}

func run(t *testing.T, r world.Run) *judge.Report {
	t.Helper()
	report, err := engine.Run(t.Context(), r, io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

// rare matches the marked sweeps that seed 0 can pass. Any other fails once its bug is gone, so that the mark comes off.
var rare = regexp.MustCompile(strings.Join([]string{
	"TestALossAtTheEndOfItsBudget", "TestAPauseInASiteOfThree", "TestARelayThatDropsPacketsGivesStockViewers", "TestARelayWhoseHost",
	"TestASiteThatIsCutOffMoves", "TestNobodyFreezesAtABusySite", "TestTwiceWhatFits", "TestStockViewersOutlastTheEmptyingOfASlowRelay/62",
	"TestDrills/(faults-slow-links|faults-starved|lines-lossy|successors-real-bitrate)",
}, "|"))

// sweep checks so many seeds of a run. A known bug, if there is one, is a pattern that its failures match.
func sweep(t *testing.T, name string, r world.Run, seeds uint64, knownBug string, check func(*testing.T, *judge.Report)) {
	for n := range seeds {
		r := r
		r.Seed = *firstSeed + n
		t.Run(fmt.Sprint(strings.ReplaceAll(name, "/", "-"), "-", r.Seed), func(t *testing.T) {
			switch t.Parallel(); {
			case knownBug == "":
			case r.Seed != 0 || rare.MatchString(t.Name()):
				knownbug.Sometimes(t, knownBug)
			default:
				knownbug.Always(t, knownBug)
			}
			check(t, run(t, r))
		})
	}
}

func held(t *testing.T, r *judge.Report) {
	if r.Outcome != judge.Held || r.Groups == 0 {
		t.Fatal(r)
	}
}

func unharmed(t *testing.T, r *judge.Report) {
	if r.Froze+r.Skipped > 0 {
		t.Fatalf("%d viewers froze and %d skipped:\n%v", r.Froze, r.Skipped, r)
	}
	held(t, r)
}

// onTarget leaves out the target for a hit's p99. Among a few dozen viewers that is only their worst again, with a lower limit.
func onTarget(t *testing.T, r *judge.Report) {
	if unharmed(t, r); slices.ContainsFunc(r.Hits, func(h judge.Hit) bool { return h.Max > h.TargetMax }) {
		t.Fatalf("a hit is over its target's maximum:\n%v", r)
	}
}

func saved(t *testing.T, scenario string) string {
	path := filepath.Join(t.TempDir(), "scenario.yaml")
	if err := os.WriteFile(path, []byte(scenario), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// site has moves, evening out, loss and every transport.
const site = `
duration: 40s
mesh:
  regions: {count: 1, relays: 3, inside: {rtt: 2ms}}
  public: true
  machine: {%s}
channels: [{name: tv, count: 2, sources: [{at: [r0-0]}]}]
viewers:
  - {count: 300, at: [r0], fallback: [r0], join: 1s..6s, quic: 10%%, websocket: 70%%, webtransport: 10%%, line: {rtt: 20ms, loss: 1%%}}
faults:
  - {do: kill, relays: [r0-2], at: 10s, for: 2s}
  - {do: pause, relays: [r0-1], at: 25s, for: 5s}
`

// logsOf returns a run's report, and what it logged.
func logsOf(t *testing.T, scenario string, seed uint64) (*judge.Report, map[string]string) {
	dir, logs := t.TempDir(), map[string]string{}
	report := run(t, world.Run{Scenario: scenario, Seed: seed, Dir: dir})
	files, _ := os.ReadDir(dir)
	for _, file := range files {
		text, _ := os.ReadFile(filepath.Join(dir, file.Name()))
		logs[file.Name()] = string(text)
	}
	return report, logs
}

func TestASeedRepeats(t *testing.T) {
	t.Parallel()
	scenario := saved(t, fmt.Sprintf(site, "steal: 50%"))
	_, first := logsOf(t, scenario, 1)
	if _, again := logsOf(t, scenario, 1); !cmp.Equal(first, again) {
		t.Errorf("two runs differ:\n%.3000s", cmp.Diff(first, again))
	}
	if _, other := logsOf(t, scenario, 2); other["clients.log"] == first["clients.log"] {
		t.Error("another seed ran the same way")
	}
}

func TestAPauseStopsARelaysTimers(t *testing.T) {
	t.Parallel()
	_, logs := logsOf(t, saved(t, fmt.Sprintf(site, "")), 0)
	for second := 26; second < 30; second++ {
		if strings.Contains(logs["r0-1.log"], fmt.Sprint("T01:00:", second)) {
			t.Errorf("it logged in second %d", second)
		}
	}
	if !strings.Contains(logs["r0-1.log"], "did not run for a while") {
		t.Errorf("it did not notice:\n%s", logs["r0-1.log"])
	}
}

func TestEachLimitOfAMachineIsFelt(t *testing.T) {
	t.Parallel()
	groups := func(machine string) int {
		return run(t, world.Run{Scenario: saved(t, fmt.Sprintf(site, machine))}).Groups
	}
	ample := groups("")
	for _, limit := range []string{"packets: 200, links: 1%", "speed: 0.5%, links: 1%", "files: 100"} {
		if got := groups(limit); got > ample*99/100 {
			t.Errorf("with %s, %d groups of %d were delivered", limit, got, ample)
		}
	}
}
