package sim

import (
	"testing"
)

func TestASourceWithNoClockThatCutsAGroupJustAfterAStallIsPassedOver(t *testing.T) {
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r3, r0], rtt: 6ms}
    - {between: [r4, r2], rtt: 18ms}
    - {between: [r4, r3], rtt: 14ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 1s
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r0], guessed: true, jitter: 35ms}
      - {name: spare, at: [r3]}
viewers:
  - {at: [r2], join: 861ms}
  - {at: [r0], join: 15.727s}
faults:
  - {do: stall, sources: {name: main, track: video}, at: 11.61s, for: 4.256s, then: jump}
  - {do: truncate, sources: {name: main}, at: 16.555s, finish: true}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}
