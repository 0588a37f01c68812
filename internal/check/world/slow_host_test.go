package world_test

import (
	"testing"

	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/world"
)

func TestARelayWhoseHostSlowsDownHarmsNobody(t *testing.T) {
	t.Parallel()
	const beforeItHadShed = "up to 40 freezes and skips"
	sweep(t, "slow-host", world.Run{Scenario: "testdata/slow-host.yaml"}, 1, beforeItHadShed, func(t *testing.T, r *judge.Report) {
		for _, p := range r.Promises {
			if !p.Held && p.Name != "P2" {
				t.Fatal(r)
			}
		}
		if harm := r.Froze + r.Missed; harm > 0 && harm <= 40 {
			t.Fatal(beforeItHadShed)
		}
		unharmed(t, r)
	})
}

func TestARelayWhoseHostSuddenlyHalvesItHarmsNobody(t *testing.T) {
	t.Parallel()
	const beforeTheCall = "up to 120 freezes and skips"
	sweep(t, "halved-host", world.Run{Scenario: "testdata/halved-host.yaml"}, 1, beforeTheCall, func(t *testing.T, r *judge.Report) {
		for _, p := range r.Promises {
			if !p.Held && (p.Name == "P1" || p.Name == "P5") {
				t.Fatal(r)
			}
		}
		if harm := r.Froze + r.Missed; harm > 0 && harm <= 120 {
			t.Fatalf("%s: %d and %d", beforeTheCall, r.Froze, r.Missed)
		}
		unharmed(t, r)
	})
}
