package sim

import (
	"fmt"
	"testing"
	"time"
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

func TestAMoveWithoutATrialSkipsNothing(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		link, rate string
		switches   int
	}{{"[r3, r2]", "26kbit", 2}, {"[r3, r2]", "31kbit", 2}, {"[r3, r2]", "39kbit", 2}, {"[r0, r1]", "17kbit", 1}} {
		for _, skew := range []string{"0s", "400ms"} {
			switches := pass(t, twoWays+fmt.Sprintf(`
    sources:
      - {name: main, at: [r1], skew: %s}
      - {name: spare, at: [r0], cost: 10}
viewers:
  - {at: [r3]}
faults:
  - {do: kill, sources: {name: main}, at: 10s, for: 5s}
  - {do: slow, links: [%s], at: 14s, rate: %s}
  - {do: slow, links: [[r0, r2]], at: 90s, rate: 1Mbit}
`, skew, c.link, c.rate)).Record.Switches
			if switches != c.switches {
				t.Errorf("%v with a skew of %s: the source changed %d times", c, skew, switches)
			}
		}
	}
}

func TestATakeBesideASlowLinkChangesTheSourceOnce(t *testing.T) {
	t.Parallel()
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

func TestATakenSourceThatSlowsOnAllItsTracksGetsNoMoreTime(t *testing.T) {
	t.Parallel()
	lateness := func(tracks string) time.Duration {
		return pass(t, diamond{declared: true, shape: "tracks: " + tracks}.with("do: take, at: 6s, to: edge, "+main, "do: slow, at: 13.4s, for: 6s, "+main)).Lateness()
	}
	if alone, together := lateness("[video]"), lateness("[video, audio]"); together > alone+50*ms {
		t.Errorf("a group was %v late, and only %v with one track", together, alone)
	}
}
