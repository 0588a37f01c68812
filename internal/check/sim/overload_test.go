package sim

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/sim/simnet"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

// priceMessages has a relay take its steps one at a time. Each step, and each message that it sends, takes what cost says.
func (w *world) priceMessages(cost func(*simnet.Host) time.Duration) {
	around, waiting, sent := w.Around, map[*simnet.Host][]func(){}, 0
	w.Sent = func(_, _ *simnet.Host, _ wire.Message) { sent++ }
	var serve func(*simnet.Host)
	serve = func(h *simnet.Host) {
		sent = 0
		around(h, waiting[h][0])
		w.After(time.Duration(1+sent)*cost(h), func() {
			if waiting[h] = waiting[h][1:]; len(waiting[h]) > 0 {
				serve(h)
			}
		})
	}
	w.Around = func(h *simnet.Host, step func()) {
		if cost(h) == 0 {
			around(h, step)
		} else if waiting[h] = append(waiting[h], step); len(waiting[h]) == 1 {
			serve(h)
		}
	}
}

// Both gateways need a share of their time, and for 12 s over twice what they have. The reports and detours that
// follow must not keep them overloaded.
func TestARegionRecoversWhenItsGatewaysHaveBeenOverloaded(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a region")
	}
	t.Parallel()
	t.Run("30%", func(t *testing.T) { overloadGateways(t, 80*time.Microsecond) })
	t.Run("46%", func(t *testing.T) { overloadGateways(t, 120*time.Microsecond) })
	t.Run("58%", func(t *testing.T) { overloadGateways(t, 150*time.Microsecond) })
	t.Run("70%", func(t *testing.T) { overloadGateways(t, 180*time.Microsecond) })
}

func overloadGateways(t *testing.T, usualCost time.Duration) {
	const from, until, groupsASecond = 12 * time.Second, 24 * time.Second, 8 * 64 / 2
	w, err := newWorld("region", `
duration: 50s
mesh:
  regions: {count: 1, relays: 8, inside: {rtt: 2ms}}
  relays: [a-0, a-1, b-0, b-1]
  links:
    - {between: [a-1, a-0], rtt: 2ms}
    - {between: [b-1, b-0], rtt: 2ms}
    - {between: [a-0, r0-0], rtt: 80ms, cost: 10}
    - {between: [a-1, r0-1], rtt: 80ms, cost: 10}
    - {between: [b-0, r0-0], rtt: 80ms, cost: 10}
    - {between: [b-1, r0-1], rtt: 80ms, cost: 10}
channels:
  - {name: tv, count: 64, frames: 20, bitrate: 20kbit, stagger: true, sources: [{at: [a-0, a-1]}, {at: [b-0, b-1], cost: 100, skew: -200ms..200ms}]}
viewers: [{count: 3000, at: [r0], join: 2s}]`, nil)
	if err != nil {
		t.Fatal(err)
	}
	w.priceMessages(func(h *simnet.Host) time.Duration {
		switch at := w.Elapsed(); {
		case h.Name != "r0-0" && h.Name != "r0-1" || at < 8*time.Second:
			return 0
		case at > from && at < until:
			return 600 * time.Microsecond
		}
		return usualCost
	})
	groups := 0
	w.tamper = func(v *viewer) contract.Sink {
		return tampered{v, func(v *viewer, g *media.Group) { groups++; play(v, g) }}
	}
	w.start()
	w.Run(until + 10*time.Second)
	groups = 0
	if w.Run(4 * time.Second); groups < 4*groupsASecond*99/100 {
		t.Errorf("10 s later, %d groups came in 4 s; want %d", groups, 4*groupsASecond)
	}
}

func TestAWideLinkStopsMarkingFramesSoonAfterAFailover(t *testing.T) {
	t.Parallel()
	w, err := newWorld("scenario", `
mesh: {links: [{between: [a, edge, b], rtt: 20ms}]}
channels: [{path: news/one, frames: 50, bitrate: 50kbit, sources: [{name: main, at: [a]}, {name: spare, at: [b], cost: 100}]}]
viewers: [{at: [edge], join: 1s}]
faults: [{do: kill, sources: {name: main}, at: 11s}]`, nil)
	if err != nil {
		t.Fatal(err)
	}
	var last time.Duration
	w.Sent = func(_, _ *simnet.Host, m wire.Message) {
		if _, is := m.(wire.Mark); is {
			last = w.Elapsed()
		}
	}
	if w.play(); last < 11*time.Second || last > 14*time.Second || w.result.Breach != nil {
		t.Errorf("the last mark was at %v, and the breach %v", last, w.result.Breach)
	}
}
