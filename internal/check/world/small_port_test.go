package world_test

import (
	"testing"

	"github.com/hitless/hitless/internal/check/drill/judge"
)

// atUnknownPort is 30 viewers of 1 Mbit/s, at an edge that is not told its port's rate.
func atUnknownPort(port, audience string, seconds int) crowd {
	return crowd{
		seconds: seconds, viewers: []string{newsViewers + "count: 30, " + audience},
		edits: []string{"machine: {egress: 20Mbit}", "", "20Mbit", port, "200kbit", "1Mbit"},
	}
}

// settlesBy checks that from some second on, all who are not turned away play, and that they are enough.
func settlesBy(second, viewers int) func(*testing.T, *judge.Report) {
	return func(t *testing.T, r *judge.Report) {
		for _, s := range r.Timeline {
			if int(s.From) >= second && (s.Playing < viewers || s.Playing != r.Timeline[len(r.Timeline)-1].Playing || s.Refusals == 0) {
				t.Fatalf("it had not settled by %v s:\n%v", s.From, r)
			}
		}
	}
}

// The port carries 12, and newcomers may fill 62% of it.
func TestAPortThatACrowdHasOverwhelmedServesSomeOfItAgain(t *testing.T) {
	t.Parallel()
	for audience, served := range map[string]int{
		"join: 1s..2s": 7, "join: 1s..2s, quic: 100%": 7, "join: 1s..2s, stock: 100%": 4, "join: 1s..10s": 7,
	} {
		sweep(t, audience, atUnknownPort("13Mbit", audience, 34).run(t), 1, "", settlesBy(24, served))
	}
	const distant = "join: 1s..2s, line: {rtt: 40ms}"
	sweep(t, distant, atUnknownPort("13Mbit", distant, 34).run(t), 3, "", settlesBy(24, 6))
}

func TestSlowLinesOfTheirOwnAreNotTakenForAnOverfilledPort(t *testing.T) {
	t.Parallel()
	slow := atUnknownPort("10Gbit", "join: 1s..2s, quic: 50%, line: {rtt: 80ms, rate: 900kbit, loss: 3%}", 24)
	if r := run(t, slow.run(t)); r.Refusals > 0 {
		t.Fatal(r)
	}
}
