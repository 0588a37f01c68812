package splice_test

import (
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
	var trace strings.Builder
	if _, err := sim.Run("", string(text), &trace); err != nil {
		t.Fatal(err)
	}
	if strings.Contains(trace.String(), "edge video: group 1000004") {
		t.Fatal("the scenario no longer leaves a hole")
	}
	line := regexp.MustCompile(`(\S+) edge video: group 1000005`).FindStringSubmatch(trace.String())
	if line == nil {
		t.Fatal("the group after the hole was not delivered")
	}
	if at, err := time.ParseDuration(line[1] + "s"); err != nil || at > 6100*ms {
		t.Fatalf("the group that ends at 5.9 s was delivered at %s s", line[1])
	}
}
