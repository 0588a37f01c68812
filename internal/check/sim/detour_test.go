package sim

import (
	"testing"

	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/sim/simnet"
	"github.com/hitless/hitless/internal/format/wire"
)

// Every path crosses the slow gateway, and beyond it there are plenty. Each one that the edge tries is more work for the gateway.
func TestDetoursSpareAGatewayThatEveryPathCrosses(t *testing.T) {
	t.Parallel()
	const tracks = 128 // a video and a catalog for each channel
	w, err := newWorld("gateway", `
duration: 14s
mesh:
  regions: {count: 2, relays: 6, inside: {rtt: 2ms}, between: {rtt: 80ms}}
channels:
  - {name: tv, count: 64, frames: 10, stagger: true, sources: [{at: [r0-2]}, {at: [r0-4], cost: 100}]}
viewers: [{count: 64, at: [r1-2], join: 2s}]
faults:
  - {do: kill, relays: [r1-0], at: 4s}
  - {do: slow, by: 700ms, links: [[r1-1, r1-2]], at: 8s, for: 5s}`, nil)
	if err != nil {
		t.Fatal(err)
	}
	opened := 0
	w.Sent = func(from, _ *simnet.Host, m wire.Message) {
		if _, ok := m.(wire.Subscribe); ok && from.Name == "r1-2" && w.Elapsed() >= w.plan.Faults[1].At {
			opened++
		}
	}
	if w.play(); w.result.Breach != nil {
		t.Fatal(w.result.Breach)
	}
	if opened == 0 || opened > 2*tracks {
		t.Errorf("the edge opened %d more feeds through the gateway, for %d tracks", opened, tracks)
	}
}

// Here the only gateway is sound, and the five best of its six ways out are slow. The
// edge needs more long shots than its ration, so those that take over must pay for the rest.
func TestDetoursThatDoGoodGetThroughTheOnlyGateway(t *testing.T) {
	t.Parallel()
	r := pass(t, `
duration: 16s
mesh:
  links:
    - {between: [edge, gateway], rtt: 2ms}
    - {between: [gateway, x, a], rtt: 20ms}
    - {between: [gateway, y, b], rtt: 20ms}
    - {between: [gateway, w, a], rtt: 20ms, cost: 2}
    - {between: [gateway, v, a], rtt: 20ms, cost: 3}
    - {between: [gateway, u, b], rtt: 20ms, cost: 3}
    - {between: [gateway, z, a], rtt: 20ms, cost: 5}
    - {between: [z, b], rtt: 20ms, cost: 5}
channels:
  - {name: tv, count: 64, frames: 20, bitrate: 300kbit, stagger: true, sources: [{at: [a]}, {at: [b], cost: 100}]}
viewers: [{count: 64, at: [edge], join: 2s..4s}]
faults:
  - {do: slow, rate: 500kbit, links: [[gateway, x], [gateway, y], [gateway, w], [gateway, v], [gateway, u]], at: 10s, for: 4s}`)
	if report := judge.Verdict(r.Plan, r.Record); report.Groups == 0 || report.Missed+report.Signals > 0 {
		t.Errorf("groups were skipped or refused:\n%v", report)
	}
}
