package world_test

import (
	"testing"

	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/world"
)

// scenarios/scale/full-ports.yaml at a fifth of its size.
const fullPorts = `
duration: 30s
over_capacity: true # the reserves leave room for 47, and the last viewer gets in only ahead of a report
mesh:
  regions: {count: 1, relays: 3, gateways: 3, inside: {rtt: 2ms}}
  public: true
  port: 100Mbit
  relays: [a, b]
  links:
    - {between: [a, r0-0, b], rtt: 80ms, cost: 10}
    - {between: [a, r0-1, b], rtt: 80ms, cost: 10}
    - {between: [a, r0-2, b], rtt: 80ms, cost: 10}
channels:
  - {name: tv, count: 2, bitrate: 3Mbit, sources: [{at: [a]}, {at: [b], cost: 100}]}
viewers:
  - &near {count: 24, at: [r0], fallback: [r0], hot: 70%, quic: 40%, join: 1s..5s, line: {rtt: 10ms}}
  - {<<: *near, line: {rtt: 80ms, loss: 1%}}
faults:
  - {name: edge pauses, do: pause, relays: [r0-1], at: 20s, position: 95%}
`

func TestAPauseInASiteOfThreeFillsTheOtherPorts(t *testing.T) {
	t.Parallel()
	run := world.Run{Scenario: saved(t, fullPorts), Flags: []string{"--egress", "100Mbit"}}
	sweep(t, "full-ports", run, 2, withinKnownHarm, func(t *testing.T, r *judge.Report) {
		if seated := playingBy(r, 20); seated < 47 || playingBy(r, 30) < seated {
			t.Fatal(r)
		}
		harmOf(r).expectNone(t, r, harm{breaches{p2: 16}, 16, 36})
	})
}
