package sim

import (
	"fmt"
	"testing"
)

// The source is never late enough to be unhealthy, and is often punctual for as long as a trial takes.
func TestASourceThatKeepsStallingIsLeftOnceAndTakenBackOnce(t *testing.T) {
	t.Parallel()
	for seed := 1; seed <= 10; seed++ {
		r, err := Run("scenario", fmt.Sprint("seed: ", seed, `
mesh:
  links:
    - {between: [a, t], rtt: 30ms}
    - {between: [b, t], rtt: 30ms}
    - {between: [t, e], rtt: 4ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [a]}
      - {name: spare, at: [b], cost: 2}
viewers:
  - {at: [e], join: 3s}
faults:
  - {do: stall, sources: {name: main}, at: 8s, for: 200ms..900ms, every: 1s..5s, until: 88s}
`), nil)
		if err != nil || r.Breach != nil {
			t.Fatal(seed, err, r.Breach)
		}
		if r.Record.Switches != 2 {
			t.Errorf("seed %d: the source changed %d times, want away and back", seed, r.Record.Switches)
		}
	}
}
