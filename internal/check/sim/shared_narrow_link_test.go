package sim

import "testing"

// Both sources are behind one link that carries 90% of a copy, and one sends whole groups at once.
func TestSourcesBehindOneLinkThatIsTooNarrowSettle(t *testing.T) {
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r2, r0], cost: 100, rtt: 8ms, jitter: 10ms}
    - {between: [r4, r0], rtt: 12ms}
    - {between: [r5, r4], rtt: 10ms, jitter: 10ms}
    - {between: [r6, r2], rtt: 10ms}
    - {between: [r7, r2], rtt: 6ms, jitter: 10ms}
    - {between: [r7, r0], rtt: 8ms}
channels:
  - path: news/one
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r6], guessed: true, batch: 10}
      - {name: spare, at: [r6], cost: 1, url: true, jitter: 35ms}
      - {name: third, at: [r0], guessed: true}
viewers:
  - {at: [r5], join: 1.337s}
  - {at: [r2], join: 17.385s}
  - {at: [r4], join: 25.789s, leave: 30.884s}
faults:
  - {do: slow, links: [[r2, r0]], at: 5.371s, rate: 2.048kbit}
  - {do: kill, sources: {name: third}, at: 6.241s}
  - {do: slow, links: [[r2, r6]], at: 5.252s, rate: 36.864kbit}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}
