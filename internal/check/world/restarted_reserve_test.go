package world_test

import (
	"fmt"
	"testing"

	"github.com/hitless/hitless/internal/check/drill/judge"
)

func TestARelayThatHasJustStartedLeavesRoomForANeighboursViewers(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"kill, for: 1s", "kill, for: 8s", "isolate, for: 12s", "pause, for: 2s", "pause, for: 12s"} {
		restarted := crowd{
			edges: 2, seconds: 60,
			viewers: []string{"count: 90, at: [r0], channels: [news], join: 1s..22s", "count: 300, at: [r0], channels: [news], join: 24s..28s, spare: false"},
			faults:  []string{"do: " + fault + ", relays: [r0-0], at: 30s", "do: kill, relays: [r0-1], at: 48s, position: 50%"},
		}
		sweep(t, fault, restarted.run(t), 1, "", func(t *testing.T, r *judge.Report) {
			if first, before, after := playingBy(r, 30), playingBy(r, 48), playingBy(r, 58); after < max(first, before) || first < fullPair {
				t.Fatalf("%d played at first and %d after the restart, and only %d kept their picture", first, before, after)
			}
		})
	}
}

func TestASiteWithNoPublicAddressKeepsItsReserveBesideAMonitor(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		audience string
		served   int
	}{"two edges": {"[r0-0, r0-1]", fullPair}, "three edges": {"[r0-0, r0-1, r0-2]", 2 * fullPair}} {
		private := crowd{
			edges: 3, seconds: 40, edits: []string{"public: true", "", "fallback: [r0], ", ""},
			viewers: []string{"count: 1, at: [r0-2], channels: [news]", "count: 200, channels: [news], join: 2s..22s, at: " + c.audience + ", fallback: " + c.audience},
			faults:  []string{"do: kill, relays: [r0-1], at: 30s, position: 50%"},
		}
		sweep(t, name, private.run(t), 1, "", func(t *testing.T, r *judge.Report) {
			if before, after := playingBy(r, 30), playingBy(r, 38); after < before || before < c.served {
				t.Fatalf("%d played, and %d kept their picture", before, after)
			}
		})
	}
}

func TestHiccupsOfARelayKeepNoNewcomerOut(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fault   string
		everyMS int
	}{"links": {"isolate, for: 450ms", 1500}, "pauses": {"pause, for: 800ms", 1900}} {
		troubled := crowd{
			edges: 2, seconds: 34, edits: []string{"fallback: [r0], ", ""},
			viewers: []string{"count: 2, at: [r0], channels: [news], join: 1s..2s", "count: 4, at: [r0-0], channels: [news], stock: 100%, join: 12s..16s"},
		}
		for at := 8000; at < 32000; at += c.everyMS {
			troubled.faults = append(troubled.faults, fmt.Sprintf("do: %s, relays: [r0-0], at: %dms", c.fault, at))
		}
		sweep(t, name, troubled.run(t), 1, "", func(t *testing.T, r *judge.Report) {
			if playing := max(playingBy(r, 24), playingBy(r, 26)); r.Refusals > 0 || playing < 6 {
				t.Fatalf("%d of 6 played, after %d refusals:\n%v", playing, r.Refusals, r)
			}
		})
	}
}
