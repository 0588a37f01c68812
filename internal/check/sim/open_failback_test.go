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

func TestATakeBesideASlowLinkChangesTheSourceOnce(t *testing.T) {
	t.Parallel()
	knownbug.Sometimes(t, `P5 at .*the source changed 4 times with no fault in between`)
	keepsThePromises(t, `
mesh:
  links:
    - {between: [r1, r0], rtt: 8ms}
    - {between: [r2, r0], rtt: 8ms}
    - {between: [r3, r1], rtt: 2ms}
    - {between: [r2, r3], cost: 100, rtt: 26ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 1s
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r2], skew: 381ms, batch: 5}
      - {name: spare, at: [r2]}
viewers:
  - {at: [r3], join: 203ms}
faults:
  - {do: exit, sources: {name: main}, at: 28.812s, for: 2.568s}
  - {do: slow, links: [[r2, r0]], at: 29.729s, rate: 1.024kbit}
  - {do: take, sources: {name: main}, at: 33.995s, for: 14.736s, to: r3}
`)
}
