package world_test

import (
	"fmt"
	"testing"

	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/world"
)

// thinBurst is an edge of scenarios/scale/region.yaml at a fiftieth of its size, whose groups are one write each, as there.
// Another relay's viewers, aligned and staggered, come to it. With 240 of them its burst lasts as long as that of 31,000.
const thinBurst = `
duration: 36s
mesh:
  machine: {mtu: 60000, links: 2%%, egress: 20Mbit}
  egress: 20Mbit
  relays: [a, b, t, edge, other]
  links:
    - {between: [a, t], rtt: 60ms}
    - {between: [t, edge], rtt: 20ms}
    - {between: [a, edge, b, other, a], rtt: 80ms, cost: 10}
channels:
  - {name: aligned, count: 3, frames: 20, sources: &sources [{at: [a]}, {at: [b], cost: 100, skew: -200ms..200ms}]}
  - {name: staggered, count: 60, frames: 20, stagger: true, sources: *sources}
viewers:
  - {count: 315, at: [edge], fallback: [edge], channels: [aligned], zipf: 1.5, delivery: whole, stock: 5%%, quic: 36%%, join: 1s..14s}
  - {count: 185, at: [edge], fallback: [edge], channels: [staggered], delivery: whole, stock: 15%%, quic: 36%%, join: 1s..14s}
  - {count: %d, at: [other], fallback: [edge], channels: [aligned], zipf: 1.5, delivery: whole, spare: true, quic: 36%%, join: 1s..14s}
  - {count: %d, at: [other], fallback: [edge], channels: [staggered], delivery: whole, spare: true, quic: 36%%, join: 1s..14s}
faults: [%s]
`

func thinBurstWith(t *testing.T, movers int, faults string) world.Run {
	return world.Run{Scenario: saved(t, fmt.Sprintf(thinBurst, movers*63/100, movers*37/100, faults))}
}

func TestMoversResumeInTimeThoughABurstTakesOverASecond(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]string{"crash": "kill, position: 1%", "pause": "pause, position: 95%"} {
		sweep(t, name, thinBurstWith(t, 240, "{relays: [other], at: 24s, do: "+fault+"}"), 1, "", func(t *testing.T, r *judge.Report) {
			if unharmed(t, r); r.RawLateness.Max < 1000 {
				t.Errorf("the burst took only %v ms", r.RawLateness.Max)
			}
		})
	}
}

func TestAHostThatWithholdsAThirdOfItsTimeLengthensNoBurst(t *testing.T) {
	t.Parallel()
	starved := thinBurstWith(t, 120, "{do: kill, relays: [other], at: 17s}, {do: starve, relays: [edge], at: 24s, speed: 62%, for: 8s}")
	sweep(t, "starved", starved, 1, "", func(t *testing.T, r *judge.Report) {
		if unharmed(t, r); r.RawLateness.Max > 1200 {
			t.Errorf("the burst took %v ms", r.RawLateness.Max)
		}
	})
}

func TestAFewStockViewersDoNotWaitOutABurstThatHasGrown(t *testing.T) {
	t.Parallel()
	starved := thinBurstWith(t, 120, "{do: kill, relays: [other], at: 17s}, {do: starve, relays: [edge], at: 24s, speed: 32%, for: 8s}")
	sweep(t, "starved", starved, 1, "", func(t *testing.T, r *judge.Report) {
		if r.RawLateness.Max < 1400 {
			t.Errorf("the burst took only %v ms", r.RawLateness.Max)
		}
		for _, h := range r.Harms {
			if h.Stock {
				t.Fatalf("%+v", h)
			}
		}
	})
}
