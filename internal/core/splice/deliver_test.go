package splice_test

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/sim"
)

func TestAGroupDoesNotWaitForOneThatIsHereAndStale(t *testing.T) {
	text, err := os.ReadFile("../../check/sim/testdata/stale-group-is-not-waited-for.yaml")
	if err != nil {
		t.Fatal(err)
	}
	// The link is back at a time that the seed draws, and only the later ones leave a hole.
	holes := 0
	for seed := range 16 {
		var trace strings.Builder
		if _, err := sim.Run("", fmt.Sprintf("seed: %d\n%s", seed, text), &trace); err != nil {
			t.Fatal(err)
		}
		if !strings.Contains(trace.String(), "edge video: group 1000004") {
			holes++
		}
		line := regexp.MustCompile(`(\S+) edge video: group 1000005`).FindStringSubmatch(trace.String())
		if line == nil {
			t.Fatalf("seed %d: the group after the hole was not delivered", seed)
		}
		if at, err := time.ParseDuration(line[1] + "s"); err != nil || at > 6100*ms {
			t.Fatalf("seed %d: the group that ends at 5.9 s was delivered at %s s", seed, line[1])
		}
	}
	if holes == 0 {
		t.Fatal("the scenario no longer leaves a hole")
	}
}
