package drill

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/check/drill/scenario"
)

func jobWith(t *testing.T, mesh, relayFlags string) *Job {
	t.Helper()
	p, err := plan.Parse("s.yaml", []byte("duration: 12s\nmesh: {relays: [a], "+mesh+"}\nchannels: [{name: tv}]"))
	if err != nil {
		t.Fatal(err)
	}
	j := &Job{Plan: p, Shard: plan.Shard{Count: 1}}
	j.HeedEgress(strings.Fields(relayFlags))
	return j
}

func TestTheJudgeAllowsNoMoreTimeThanTheRelaysEgressNeeds(t *testing.T) {
	file := filepath.Join(t.TempDir(), "mesh.yaml")
	if err := os.WriteFile(file, []byte("defaults: {egress: 1Gbit/s}\nrelays:\n  a: {address: 'a.example.com:4443'}\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		mesh, flags string
		want        scenario.Rate
	}{
		{"egress: 750Mbit", "", 750e6},
		{"egress: 750Mbit", "--egress 1Gbit --log-level debug", 1e9},
		{"egress: 750Mbit", "--egress=1Gbit/s", 1e9},
		{"egress: 750Mbit", "--egress 500Mbit", 750e6},
		{"egress: 750Mbit", "--egress", 750e6},
		{"egress: 750Mbit", "--config " + file, 1e9},
		{"egress: 750Mbit", "--egress 800Mbit --config=" + file, 800e6},
		{"port: 100Mbit", "--egress 1Gbit", 100e6},
		{"", "--egress 1Gbit", 0},
	} {
		if got := jobWith(t, c.mesh, c.flags).Plan.Mesh.Egress; got != c.want {
			t.Errorf("with %q and %q it allows for %v, want %v", c.mesh, c.flags, got, c.want)
		}
	}
}

func TestViewersWhoWereJudgedByAnotherEgressVoidADrill(t *testing.T) {
	const given = "--egress 1Gbit"
	for _, told := range []string{given, ""} {
		dir := t.TempDir()
		for part, flags := range map[string]string{"relays": given, "viewers": told, "sources": ""} {
			j := jobWith(t, "egress: 750Mbit", flags)
			j.Dir = dir
			if err := j.run(t.Context(), part, func(*record.Record) error { return nil }); err != nil {
				t.Fatal(err)
			}
		}
		report, err := Judge(jobWith(t, "egress: 750Mbit", "").Plan, dir)
		if err != nil || strings.Contains(strings.Join(report.Void, ""), "--egress") != (told == "") {
			t.Errorf("viewers with the flags %q: %v\n%v", told, err, report)
		}
	}
}
