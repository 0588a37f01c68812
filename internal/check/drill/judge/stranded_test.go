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

func TestAStockViewerIsNotOwedAGroupThatWasStillInItsDeadRelaysBurst(t *testing.T) {
	// The port takes 1.5 s for a burst, so group 8 is due at 19.8 s.
	for _, c := range []struct {
		stock, fault string
		skipped      int
	}{
		{"100%", "kill, relays: [edge], at: 19500ms", 0},
		{"100%", "kill, relays: [edge], at: 19900ms", 1},
		{"100%", "kill, relays: [spare], at: 19500ms", 1},
		{"0%", "kill, relays: [edge], at: 19500ms", 1},
	} {
		text := strings.NewReplacer("count: 1,", "count: 1, stock: "+c.stock+",", "mesh:", "mesh:\n  egress: 10kbit").Replace(base)
		r := perfectIn(t, text+"  - {do: "+c.fault+"}\n")
		r.drop(8, 8)
		if got := r.verdict().Missed; got != c.skipped {
			t.Errorf("%+v: %d were skipped", c, got)
		}
	}
}
