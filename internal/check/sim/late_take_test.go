package sim

import "testing"

func TestASourceThatTrailsAGroupIsTakenBackInTime(t *testing.T) {
	t.Parallel()
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r1, r0], rtt: 10ms}
    - {between: [r2, r1], rtt: 24ms}
    - {between: [r3, r2], rtt: 24ms}
channels:
  - path: news/one
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r3], guessed: true, unstamped: true, batch: 10}
      - {name: spare, at: [r1], skew: 409ms, url: true, batch: 5}
viewers:
  - {at: [r0], join: 1.063s}
faults:
  - {do: take, sources: {name: spare}, at: 9.278s, to: r2}
  - {do: take, sources: {name: main}, at: 6.97s, to: r2}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}
