package sim

import (
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
)

const twoWays = `
mesh:
  links:
    - {between: [r1, r0], rtt: 10ms}
    - {between: [r2, r0], rtt: 10ms}
    - {between: [r3, r2], rtt: 10ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 1s
    frames: 10
    keyframe: 1
`

func TestALateSourceAndOneBehindAnOverfullLinkSettleForGood(t *testing.T) {
	t.Parallel()
	keepsThePromises(t, twoWays+`
    sources:
      - {name: main, at: [r1], skew: 103ms}
      - {name: spare, at: [r3]}
viewers:
  - {at: [r3], join: 2.814s}
faults:
  - {do: lag, sources: {name: spare}, at: 12.34s, by: 2.088s, for: 300s}
  - {do: slow, links: [[r0, r1]], at: 12.34s, rate: 18.432kbit, for: 300s}
`)
}

// The last fault is harmless, and makes the run long.
func TestATrackFailsBackBehindALinkWithNoRoomForTwoCopies(t *testing.T) {
	t.Parallel()
	knownbug.Always(t, `the source changed 1 times, want 2`)
	switches := pass(t, twoWays+`
    sources:
      - {name: main, at: [r0]}
      - {name: spare, at: [r1], cost: 10}
viewers:
  - {at: [r3]}
faults:
  - {do: slow, links: [[r3, r2]], at: 5s, rate: 36kbit}
  - {do: stall, sources: {name: main}, at: 20s, for: 5s}
  - {do: slow, links: [[r0, r2]], at: 140s, rate: 1Mbit}
`).Record.Switches
	if switches != 2 {
		t.Errorf("the source changed %d times, want 2", switches)
	}
}
