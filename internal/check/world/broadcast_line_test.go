package world_test

import (
	"testing"

	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/world"
)

func TestViewersOfThreeMegabitsOnALossyLineMoveUnharmed(t *testing.T) {
	t.Parallel()
	const frozeAtTheMove = "viewers froze, and two at most skipped"
	sweep(t, "pause", world.Run{Scenario: saved(t, `
duration: 36s
mesh:
  relays: [in-a, in-b, a, b]
  links: [{between: [a, in-a]}, {between: [b, in-a]}, {between: [a, in-b]}, {between: [b, in-b]}]
channels:
  - {name: tv, bitrate: 3Mbit, sources: [{at: [in-a]}, {at: [in-b], cost: 100}]}
viewers:
  - {name: v, count: 8, at: [a], fallback: [b], join: 5s..9s, quic: 100%, line: {rate: 12500kbit, rtt: 80ms, loss: 1%}}
faults:
  - {do: pause, relays: [a], at: 24s, position: 10%}
`)}, 1, frozeAtTheMove, func(t *testing.T, r *judge.Report) {
		if held(t, r); r.Froze > 0 && r.Skipped <= 2 {
			t.Fatal(frozeAtTheMove)
		}
		unharmed(t, r)
	})
}
