package sim

import (
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
)

// One source has restarted its count and is punctual. The other two keep the old count, and are too late for the joiner's budget.
func TestAJoinerTakesANewCountIfTheOldIsTooLateForIt(t *testing.T) {
	knownbug.Always(t, `P2 at .*no new group came within 3s`)
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r2, r0], rtt: 6ms}
    - {between: [r3, r0], rtt: 10ms}
    - {between: [r5, r0], rtt: 6ms}
    - {between: [r6, r5], rtt: 8ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r3], guessed: true}
      - {name: spare, at: [r0], guessed: true}
      - {name: third, at: [r0], guessed: true}
viewers:
  - {at: [r6], join: 901ms}
  - {at: [r2], join: 11.627s, budget: 3.5s}
faults:
  - {do: lag, sources: {name: third}, at: 1.961s, by: 1.166s}
  - {do: renumber, sources: {name: main}, at: 3.946s}
  - {do: lag, sources: {name: spare}, at: 10.465s, by: 10.014s}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}

// The channel's first viewer is at the main source's ingress, and the path from the standby slows during the first group.
func TestAJoinerKeepsAWholeFirstGroupThoughTheStandbysPathSlows(t *testing.T) {
	knownbug.Always(t, `P2 at .*no new group came within 3s`)
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r4, r3], rtt: 2ms}
    - {between: [r5, r3]}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r5], skew: 148ms, guessed: true}
      - {name: spare, at: [r4], skew: 181ms, guessed: true}
viewers:
  - {at: [r5], join: 2.282s}
faults:
  - {do: slow, links: [[r3, r5]], at: 2.883s, for: 7.338s, by: 376ms}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}
