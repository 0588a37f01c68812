package world_test

import (
	"fmt"
	"testing"

	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/world"
)

// atOneRelay is a run with no fault.
func atOneRelay(t *testing.T, seconds int, channel, viewers string) world.Run {
	return world.Run{Scenario: saved(t, fmt.Sprintf(`
duration: %ds
mesh: {relays: [a]}
channels: [{name: tv, %s, sources: [{at: [a]}]}]
viewers: [{at: [a], join: 5s..9s, %s}]
`, seconds, channel, viewers))}
}

func TestALossAtTheEndOfItsBudgetGivesAStockViewerNoStaleGroup(t *testing.T) {
	t.Parallel()
	r := atOneRelay(t, 60, "tracks: [v, w], bitrate: 100kbit", "count: 30, stock: 100%, budget: 2600ms, line: {rate: 4Mbit, rtt: 200ms, loss: 0.5%}")
	sweep(t, "two tracks", r, 4, `P1 held(?s:.*)P3 BREACHED\s+\d after no fault.*\(stock, TLS.* at the age of 2\.[67]\d*s`, func(t *testing.T, r *judge.Report) {
		if h := harmOf(r); h.p1+h.p3 > 0 || r.Groups == 0 {
			t.Fatal(r)
		}
	})
}

// The library drops such a group, so no application sees it.
func TestARelayThatDropsPacketsPutsNoStaleGroupOnALibrarysWire(t *testing.T) {
	t.Parallel()
	libraries := shortOfPackets("{rtt: 80ms}")
	libraries.edits = append(libraries.edits, "stock: 100%", "stock: 0%")
	sweep(t, "80ms", libraries.run(t), 1, `P1 held(?s:.*)P3 BREACHED\s+\d\d? after no fault.*\(library, TLS.* was on the wire at the age of`, func(t *testing.T, r *judge.Report) {
		if h := harmOf(r); h.p1+h.p3 > 0 || r.Groups == 0 {
			t.Fatal(r)
		}
	})
}
