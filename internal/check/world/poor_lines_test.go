package world_test

import (
	"fmt"
	"testing"

	"github.com/hitless/hitless/internal/check/world"
)

func TestViewersOnPoorLinesAreUnharmed(t *testing.T) {
	t.Parallel()
	const scenario = `
duration: 36s
mesh:
  relays: [in-a, in-b, a, b]
  links: [{between: [a, in-a]}, {between: [b, in-a]}, {between: [a, in-b]}, {between: [b, in-b]}]
channels: [{name: tv, %s, sources: [{at: [in-a]}, {at: [in-b], cost: 100}]}]
viewers: [{name: v, count: 8, at: [a], join: 5s..9s, %s}]
faults: [%s]
`
	const (
		stall, pause = "{do: stall, sources: {}, at: 24s, position: 75%}", "{do: pause, relays: [a], at: 24s, position: 90%}"
		fourTracks   = "tracks: [v, w, x, y], bitrate: 400kbit"
	)
	joiners := fmt.Sprintf(scenario, "bitrate: 1Mbit", "stock: 100%, line: {rate: 1300kbit, rtt: 80ms}", "")
	sweep(t, "stock-joiners", world.Run{Scenario: saved(t, joiners)}, 3, "", unharmed)
	joiners = fmt.Sprintf(scenario, "bitrate: 3Mbit", "stock: 100%, line: {rate: 3900kbit, rtt: 80ms}", "")
	sweep(t, "stock-joiners-at-3M", world.Run{Scenario: saved(t, joiners)}, 3, "", unharmed)
	for _, c := range []struct {
		name, channel, viewers, fault string
	}{
		{"tracks-at-a-move", fourTracks, "fallback: [b], line: {rate: 5Mbit, rtt: 60ms}", pause},
		{"tracks-at-a-stall", fourTracks, "line: {rate: 5Mbit, rtt: 60ms}", stall},
	} {
		sweep(t, c.name, world.Run{Scenario: saved(t, fmt.Sprintf(scenario, c.channel, c.viewers, c.fault))}, 1, "", harmsNobody(harm{}))
	}
}
