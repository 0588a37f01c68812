package sim

import (
	"testing"
)

// The last link falls to 5% of the channel 176 ms after the group was due, which the judge treats as it would a cut.
func TestAStarvedEdgeIsOwedNoGroupOnceItsLastLinkIsChoked(t *testing.T) {
	t.Parallel()
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r2, r0], rtt: 14ms}
    - {between: [r3, r2], rtt: 6ms}
    - {between: [r5, r3], free: true, rtt: 4ms}
    - {between: [r0, r4], rtt: 2ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r5], skew: 396ms}
      - {name: spare, at: [r4], cost: 2}
viewers:
  - {at: [r0], join: 9.973s}
faults:
  - {do: slow, links: [[r2, r3]], at: 11.879s, rate: 1.024kbit}
  - {do: slow, links: [[r4, r0]], at: 12.472s, for: 4.109s, rate: 1.024kbit}
  - {do: starve, relays: [r0], at: 10.472s, for: 28.015s, speed: 13%}`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}
