package world_test

import (
	"fmt"
	"testing"

	"github.com/hitless/hitless/internal/check/world"
)

func TestViewersLeaveAnEdgeWhoseLinkFallsBelowTheBitrateInTime(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ at, rate string }{{"14400ms", "400kbit"}, {"14800ms", "400kbit"}, {"15200ms", "400kbit"}, {"14400ms", "660kbit"}} {
		sweep(t, c.at+"-"+c.rate, world.Run{Scenario: saved(t, fmt.Sprintf(`
duration: 26s
mesh:
  relays: [e1, e2, t1, i1, i2]
  links:
    - {between: [e1, t1], rtt: 20ms}
    - {between: [e2, t1], rtt: 20ms}
    - {between: [t1, i1], rtt: 20ms}
    - {between: [t1, i2], rtt: 20ms}
channels:
  - {name: tv, bitrate: 1Mbit, sources: [{at: [i1]}, {at: [i2], cost: 100, skew: 200ms}]}
viewers:
  - {name: all, count: 4, at: [e1], fallback: [e2], join: 3s}
faults:
  - {do: slow, links: [[e1, t1]], at: %s, rate: %s}
`, c.at, c.rate))}, 1, "", held)
	}
}
