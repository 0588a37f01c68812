package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/localmesh"
	"github.com/hitless/hitless/internal/check/meshtest"
)

const ciScenarios = "../../scenarios/ci/"

// runDrill runs a drill command that prints a report, and checks its exit code against that.
func runDrill(t *testing.T, args ...string) *judge.Report {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), meshtest.Binary(t), slices.Concat([]string{"drill"}, args, []string{"--json"})...)
	cmd.Env = append(os.Environ(), "TMPDIR="+t.TempDir())
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	report := new(judge.Report)
	if json.Unmarshal(out, report) != nil {
		t.Fatalf("no report (%v):\n%s", err, &stderr)
	}
	if cmd.ProcessState.ExitCode() != map[judge.Outcome]int{judge.Held: 0, judge.Failed: 1, judge.Inconclusive: 3}[report.Outcome] {
		t.Errorf("the drill exited with %v after this report:\n%v", err, report)
	}
	return report
}

// requireHeld fails the test unless the drill showed that the promises held. A run in which nothing failed, and that
// is void only because the load ran late, is skipped. internal/check/world has the same drills in virtual time.
func requireHeld(t *testing.T, report *judge.Report) {
	t.Helper()
	otherwiseVoid := slices.ContainsFunc(report.Void, func(reason string) bool { return !strings.HasPrefix(reason, "the load ran late") })
	if report.Outcome == judge.Inconclusive && len(report.Late) > 0 && !otherwiseVoid {
		t.Skipf("void: the drill's load ran late:\n%v", report)
	}
	if report.Outcome != judge.Held || report.Groups == 0 {
		t.Fatal(report)
	}
}

func TestDrillSIGKILLCostsNoGroup(t *testing.T) {
	t.Parallel()
	for _, victim := range []string{"source", "ingress", "transit"} {
		t.Run(victim, func(t *testing.T) {
			t.Parallel()
			requireNoSkip(t, victim, "crash")
		})
	}
}

// It runs alone. The movers' new relay must fetch their channels from the ingress within
// about a second, which it can't while other meshes and encoders fill two cores.
func TestDrillSIGKILLOfTheViewersRelayCostsNoGroup(t *testing.T) {
	requireNoSkip(t, "edge", "own relay crashes")
}

func requireNoSkip(t *testing.T, victim, class string) {
	t.Helper()
	report := runDrill(t, ciScenarios+"kill-"+victim+".yaml")
	requireHeld(t, report)
	if len(report.Hits) == 0 || report.Hits[0].Class != class || report.Missed > 0 {
		t.Errorf("want viewers hit by a %q, and no group skipped:\n%v", class, report)
	}
	for _, relay := range report.Relays {
		if relay.Converged > 7*time.Second {
			t.Errorf("relay %s did not list both routes before the fault", relay.Name)
		}
	}
}

func TestDrillTakes(t *testing.T) {
	t.Parallel()
	requireHeld(t, runDrill(t, ciScenarios+"take.yaml"))
}

func TestDrillFaultsOfSources(t *testing.T) {
	t.Parallel()
	requireHeld(t, runDrill(t, ciScenarios+"sources.yaml"))
}

func TestDrillFaultsOfAStockViewersRelayOnQUIC(t *testing.T) {
	t.Parallel()
	report := runDrill(t, ciScenarios+"restart-edge.yaml")
	if requireHeld(t, report); report.Missed > 0 {
		t.Errorf("want no group skipped once the relay is back:\n%v", report)
	}
}

func TestDrillFailsRelaysThatNeverLink(t *testing.T) {
	t.Parallel()
	// The ninth argument is the first --peer.
	broken := filepath.Join(t.TempDir(), "unlinked")
	script := fmt.Sprintf("#!/bin/sh\nexec %q \"$1\" \"$2\" \"$3\" \"$4\" \"$5\" \"$6\" \"$7\" \"$8\"\n", meshtest.Binary(t))
	if err := os.WriteFile(broken, []byte(script), 0o700); err != nil {
		t.Fatal(err)
	}
	if report := runDrill(t, ciScenarios+"kill-transit.yaml", "--binary", broken); report.Held || report.Promises[3].Held {
		t.Errorf("want a breach of P4:\n%v", report)
	}
}

func TestDrillReadsItsScenarioOnce(t *testing.T) {
	t.Parallel()
	cmd := exec.CommandContext(t.Context(), meshtest.Binary(t), "drill", "/dev/stdin", "--out", t.TempDir())
	cmd.Stdin = strings.NewReader("duration: 2s\nmesh: {relays: [a]}\nchannels: [{name: tv, sources: [{process: true}]}]")
	if out, _ := cmd.CombinedOutput(); !bytes.Contains(out, []byte("VOID: no viewer got a group")) {
		t.Errorf("want the report on a drill that has no viewers:\n%s", out)
	}
}

func TestDrillInSeparateParts(t *testing.T) {
	t.Parallel()
	report := runInParts(t, ciScenarios+"kill-ingress.yaml", 6)
	requireHeld(t, report)
	if report.Viewers != 15 || report.Sources != 10 || len(report.Relays) != 6 {
		t.Errorf("want all 15 viewers, 10 sources and 6 relays:\n%v", report)
	}
}

func TestDrillSteersHLSViewersFromARelayThatCrashes(t *testing.T) {
	t.Parallel()
	report := runInParts(t, "../../scenarios/hls/edge-crash.yaml", 4)
	moved := slices.ContainsFunc(report.HLS.Strikes, func(s judge.Strike) bool { return s.Fault == "crash" && s.Samples > 0 })
	// Shaka draws its wait at random. TestNoShakaFreezesAtItsRelaysCrash has the known bug.
	harmed := slices.ContainsFunc(report.HLS.Strikes, func(s judge.Strike) bool { return s.Player == "hls.js" && s.Froze+s.Skipped > 0 })
	if requireHeld(t, report); report.Viewers != 128 || !moved || harmed || report.HLS.Skipped > 0 {
		t.Errorf("want all 128 viewers, some on HLS at the relay that crashed, no skip, and no freeze in hls.js:\n%v", report)
	}
}

// runInParts runs a drill's parts with nothing in common but their arguments, as on separate machines.
func runInParts(t *testing.T, scenario string, relays int) *judge.Report {
	t.Helper()
	binary, dir := meshtest.Binary(t), t.TempDir()
	hosts := make([]string, relays)
	for i := range hosts {
		addr, claim, err := localmesh.ReserveAddr()
		if err != nil {
			t.Fatal(err)
		}
		defer claim.Close()
		hosts[i] = addr
	}
	credentials, list := filepath.Join(dir, "credentials"), strings.Join(hosts, ",")
	if out, err := exec.Command(binary, "drill", "credentials", scenario, credentials, "--hosts", list).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	start := strconv.FormatInt(time.Now().Unix()+5, 10)
	var parts []*localmesh.Process
	for _, part := range []string{"relays", "sources", "viewers"} {
		for _, shard := range []string{"0/2", "1/2"} {
			out := filepath.Join(dir, part+shard[:1])
			process, err := localmesh.StartProcess(exec.Command(binary, "drill", part, scenario,
				"--hosts", list, "--start", start, "--shard", shard, "--credentials", credentials, "--out", out), out+".log")
			if err != nil {
				t.Fatal(err)
			}
			defer process.Kill()
			parts = append(parts, process)
		}
	}
	for _, process := range parts {
		if err := process.Wait(t.Context()); err != nil {
			t.Fatalf("%v:\n%s", err, process.Log())
		}
	}
	return runDrill(t, "judge", scenario, dir)
}
