package world_test

import (
	"testing"

	"github.com/hitless/hitless/internal/check/world"
)

func lossyMove(t *testing.T, delivery, position string) world.Run {
	return world.Run{Scenario: saved(t, `
duration: 36s
mesh:
  relays: [in-a, in-b, a, b]
  links: [{between: [a, in-a]}, {between: [b, in-a]}, {between: [a, in-b]}, {between: [b, in-b]}]
channels:
  - {name: tv, bitrate: 3Mbit, sources: [{at: [in-a]}, {at: [in-b], cost: 100}]}
viewers:
  - {name: v, count: 8, at: [a], fallback: [b], join: 5s..9s, quic: 100%, `+delivery+`line: {rate: 12500kbit, rtt: 80ms, loss: 1%}}
faults:
  - {do: pause, relays: [a], at: 24s, position: `+position+`}
`)}
}

func TestViewersOfThreeMegabitsOnALossyLineMoveUnharmed(t *testing.T) {
	t.Parallel()
	sweep(t, "pause", lossyMove(t, "", "10%"), 1, "", unharmed)
	sweep(t, "stream", lossyMove(t, "delivery: stream, ", "50%"), 1, "", unharmed)
	sweep(t, "stream-at-the-end", lossyMove(t, "delivery: stream, ", "95%"), 1, "", unharmed)
}

func TestAStreamOnALossyLineSkipsNothingAtAStallLateInAGroup(t *testing.T) {
	t.Parallel()
	sweep(t, "stall", world.Run{Scenario: saved(t, `
duration: 32s
mesh:
  relays: [in-a, in-b, a]
  links: [{between: [a, in-a]}, {between: [a, in-b]}]
channels: [{name: tv, bitrate: 3Mbit, sources: [{at: [in-a]}, {at: [in-b], cost: 100}]}]
viewers: [{name: v, count: 8, at: [a], join: 5s..9s, delivery: stream, quic: 50%, line: {rate: 12500kbit, rtt: 80ms, loss: 1%}}]
faults: [{do: stall, sources: {}, at: 24s, position: 75%}]
`)}, 4, "", whole)
}
