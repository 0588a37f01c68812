package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/localmesh"
	"github.com/hitless/hitless/internal/check/meshtest"
)

func TestADrillIsVoidIfARelayStartedAfterItsFault(t *testing.T) {
	t.Parallel()
	const text = `
duration: 14s
mesh: {relays: [a, b], links: [{between: [a, b]}]}
channels: [{name: tv, sources: [{at: [a]}, {at: [b], cost: 100}]}]
viewers: [{count: 2, at: [b]}]
faults: [{do: kill, relays: [a], at: 6s, for: 1s}]`
	dir, binary := t.TempDir(), meshtest.Binary(t)
	scenario, start := filepath.Join(dir, "scenario.yaml"), time.Now().Add(4*time.Second)
	if err := os.WriteFile(scenario, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	var hosts []string
	for range 2 {
		addr, claim, err := localmesh.ReserveAddr()
		if err != nil {
			t.Fatal(err)
		}
		defer claim.Close()
		hosts = append(hosts, addr)
	}
	run := func(part, shard string) *exec.Cmd {
		cmd := exec.CommandContext(t.Context(), binary, "drill", part, scenario,
			"--hosts", strings.Join(hosts, ","), "--start", start.Format(time.RFC3339Nano), "--shard", shard, "--out", dir)
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		return cmd
	}
	parts := []*exec.Cmd{run("relays", "1/2"), run("sources", "0/1"), run("viewers", "0/1")}
	time.Sleep(time.Until(start.Add(8 * time.Second)))
	for _, part := range append(parts, run("relays", "0/2")) {
		_ = part.Wait() // for the late one to fail would be right too
	}
	switch report := runDrill(t, "judge", scenario, dir); {
	case report.Outcome == judge.Held:
		t.Errorf("the drill passed, though relay a started after its kill was over:\n%v", report)
	case slices.ContainsFunc(report.Late, func(p judge.LatePart) bool { return !strings.HasPrefix(p.Part, "relays") }):
		t.Skip("the sources or viewers ran late")
	}
}
