package sim

import "testing"

func TestAPunctualSourceOfTwoFramesAGroupIsNotLeft(t *testing.T) {
	t.Parallel()
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r1, r0], rtt: 10ms}
    - {between: [r4, r3], cost: 5}
    - {between: [r2, r0], rtt: 2ms}
    - {between: [r1, r3], rtt: 18ms}
channels:
  - path: news/one
    bitrate: 2.048kbit
    group: 2s
    frames: 2
    keyframe: 1
    sources:
      - {name: main, at: [r0], url: true, jitter: 10ms}
      - {name: spare, at: [r3], url: true, jitter: 35ms}
      - {name: third, at: [r4], url: true, jitter: 10ms}
viewers:
  - {at: [r3], join: 19.827s}
faults:
  - {do: power-off, relays: [r0], at: 16.542s, for: 50ms}
  - {do: slow, sources: {name: main}, at: 14.231s, for: 6.253s, then: jump}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}
