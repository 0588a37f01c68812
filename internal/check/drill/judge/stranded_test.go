package judge_test

import (
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/drill/record"
)

func TestAStockViewerIsOwedNothingUntilItNoticesALossOfPower(t *testing.T) {
	for notices, want := range map[time.Duration]string{35 * time.Second: "", 24 * time.Second: "P2"} {
		r := perfectIn(t, strings.Replace(base, "count: 1,", "count: 1, stock: 100%,", 1)+"  - {do: power-off, relays: [edge], at: 20s, for: 4s}\n")
		r.drop(9, 16)
		r.add(record.Disconnected, notices)
		if got := breached(r.verdict()); got != want {
			t.Errorf("if it notices at %v, the breaches are %q", notices, got)
		}
	}
}

func TestAStockViewerThatNoticesALossOfPowerAtOnceIsOwedGroups(t *testing.T) {
	r := perfectIn(t, strings.Replace(base, "count: 1,", "count: 1, stock: 100%,", 1)+"  - {do: power-off, relays: [edge], at: 20s, for: 100ms}\n")
	r.drop(9, 16)
	r.add(record.Disconnected, 20200*ms)
	if got := breached(r.verdict()); !strings.Contains(got, "P2") {
		t.Errorf("the breaches are %q", got)
	}
}

func TestAStockViewerThatJoinsAfterALossOfPowerIsOwedGroups(t *testing.T) {
	r := perfectIn(t, strings.Replace(base, "count: 1,", "count: 1, stock: 100%,", 1)+"  - {do: power-off, relays: [edge], at: 100ms, for: 100ms}\n")
	r.drop(1, 5)
	if got := breached(r.verdict()); !strings.Contains(got, "P2") {
		t.Errorf("the breaches are %q", got)
	}
}
