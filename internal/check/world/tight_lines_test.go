package world_test

import (
	"fmt"
	"testing"

	"github.com/hitless/hitless/internal/check/drill/judge"
)

// groupsCome is for runs of 40 s, in which each of four viewers could have 15 groups of a track.
func groupsCome(least int) func(*testing.T, *judge.Report) {
	return func(t *testing.T, r *judge.Report) {
		if h := harmOf(r); h.p1+h.p3 > 0 {
			t.Fatal(r)
		}
		if r.Groups < least {
			t.Fatalf("only %d groups came", r.Groups)
		}
	}
}

func TestALineThatIsJustTooSlowBringsMostGroups(t *testing.T) {
	t.Parallel()
	for _, quic := range []string{"0%", "100%"} {
		for rate, least := range map[string]int{"2000kbit": 20, "2900kbit": 30, "3200kbit": 38} {
			viewers := fmt.Sprintf("count: 4, quic: %s, line: {rate: %s, rtt: 40ms}", quic, rate)
			sweep(t, rate+" quic "+quic, atOneRelay(t, 40, "bitrate: 3Mbit", viewers), 1, "", groupsCome(least))
		}
	}
}

func TestAShortBudgetOnALongLineBringsMostGroups(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		stock, budget, rtt string
		least              int
	}{
		{"0%", "2600ms", "300ms", 90},
		{"0%", "2600ms", "400ms", 90},
		{"0%", "2600ms", "500ms", 90},
		// A stock viewer checks no ages, so a group's end waits for its word: a round trip and a half, and 100 ms for the bytes.
		{"100%", "2600ms", "200ms", 90},
		{"100%", "3400ms", "400ms", 90},
		{"100%", "2600ms", "400ms", 0}, // none fits, and none may be stale
	} {
		viewers := fmt.Sprintf("count: 4, stock: %s, budget: %s, line: {rate: 4Mbit, rtt: %s}", c.stock, c.budget, c.rtt)
		sweep(t, fmt.Sprint("stock ", c.stock, " ", c.budget, " ", c.rtt), atOneRelay(t, 40, "tracks: [v, w], bitrate: 100kbit", viewers), 1, "", groupsCome(c.least))
	}
}
