package world_test

import (
	"os"
	"regexp"
	"testing"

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
