package sim

import (
	"slices"
	"testing"

	"github.com/hitless/hitless/internal/check/drill/record"
)

func TestAGroupGoesOnOverAnotherPathWhenItsTransitFails(t *testing.T) {
	for _, fault := range []string{"pause", "kill"} {
		t.Run(fault, func(t *testing.T) {
			events := pass(t, `
mesh:
  links:
    - {between: [edge, near], rtt: 10ms}
    - {between: [near, in], rtt: 10ms}
    - {between: [edge, far], rtt: 12ms}
    - {between: [far, in], rtt: 12ms}
channels: [{path: news/one, bitrate: 51.2kbit, group: 2s, frames: 50, keyframe: 1, sources: [{name: main, at: [in]}]}]
viewers: [{at: [edge], join: 1s}]
faults: [{do: `+fault+`, relays: [near], at: 15s}]`).Simulation.Subscriptions[0].Events
			if i := slices.IndexFunc(events, func(e record.Event) bool { return e.Kind == record.Cut }); i >= 0 {
				t.Errorf("the open group was withdrawn at %v", events[i].At)
			}
		})
	}
}
