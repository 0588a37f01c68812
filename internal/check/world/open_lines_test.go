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

// mostGroupsCome is for runs of 40 s, in which each of four viewers could have 15 groups of a track.
func mostGroupsCome(t *testing.T, r *judge.Report) {
	if h := harmOf(r); h.p1+h.p3 > 0 {
		t.Fatal(r)
	}
	if r.Groups < 30 {
		t.Fatalf("only %d groups came", r.Groups)
	}
}

func TestALineThatIsJustTooSlowBringsMostGroups(t *testing.T) {
	t.Parallel()
	for _, quic := range []string{"0%", "100%"} {
		sweep(t, "quic "+quic, atOneRelay(t, 40, "bitrate: 3Mbit", "count: 4, quic: "+quic+", line: {rate: 2900kbit, rtt: 40ms}"), 1, `only \d groups came`, mostGroupsCome)
	}
}

func TestAShortBudgetOnALongLineBringsMostGroups(t *testing.T) {
	t.Parallel()
	for name, stock := range map[string]string{"library": "0%", "stock": "100%"} {
		viewers := "count: 4, stock: " + stock + ", budget: 2600ms, line: {rate: 4Mbit, rtt: 400ms}"
		sweep(t, name, atOneRelay(t, 40, "tracks: [v, w], bitrate: 100kbit", viewers), 1, `only \d groups came`, mostGroupsCome)
	}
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
