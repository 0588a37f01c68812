package judge_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/check/drill/record"
)

func TestHarmIsListedBySecondRelayAndCourse(t *testing.T) {
	r := perfect(t, "  - {do: kill, relays: [edge], at: 41s}\n")
	r.drop(10, 10)
	for group := 20; group < 29; group++ {
		r.Events[r.index(group)].Relay = spare
	}
	r.Events[r.index(20)].At += 1200 * ms
	report := r.verdict()

	var got []record.HarmKey
	for _, h := range report.Harms {
		got = append(got, h.HarmKey)
	}
	want := []record.HarmKey{{Second: 22, Relay: "edge", Transport: "TLS", Course: "waited"}, {Second: 42, Relay: "edge", Transport: "TLS", Course: "moved"}}
	if !slices.Equal(got, want) {
		t.Fatalf("the harms are %+v, want %+v", got, want)
	}
	if what := report.Harms[1].Example.What; !strings.Contains(what, "1.2s behind the pace") {
		t.Errorf("the freeze is described as %q", what)
	}
	table := strings.Join(strings.Fields(report.String()), " ")
	for _, row := range []string{"22s edge 1 0 0 4000 TLS 1; waited 1", "42s edge 0 1 0 3200 TLS 1; moved 1", "any all 1 1 0 4000 TLS 2; moved 1, waited 1"} {
		if !strings.Contains(table, row) {
			t.Errorf("the report lacks %q:\n%s", row, report)
		}
	}
}
