package sim

import (
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
)

func TestAWokenEdgeDoesNotSpinWhileItsIngressIsPaused(t *testing.T) {
	t.Parallel()
	wakeBesideAPausedIngress(t, "3.631s")
}

// Its links come back in the second in which its neighbours give the ingress up.
func TestAnEdgeThatWakesLaterAsksLittleToo(t *testing.T) {
	t.Parallel()
	knownbug.Sometimes(t, `spin at .*requests in a second`)
	wakeBesideAPausedIngress(t, "3.88s")
}

func wakeBesideAPausedIngress(t *testing.T, after string) {
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r1, r0], cost: 5, rtt: 2ms}
    - {between: [r2, r1], free: true, rtt: 10ms}
    - {between: [r3, r1], cost: 5, rtt: 2ms}
    - {between: [r4, r2], rtt: 4ms}
    - {between: [r5, r1], rtt: 10ms}
    - {between: [r6, r5], cost: 5, rtt: 4ms}
    - {between: [r7, r6], rtt: 2ms}
    - {between: [r0, r4], rtt: 2ms}
    - {between: [r6, r1]}
    - {between: [r0, r5], rtt: 8ms}
    - {between: [r4, r6], cost: 5, rtt: 4ms}
    - {between: [r3, r6], free: true, rtt: 6ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r0], batch: 10, jitter: 35ms}
      - {name: spare, at: [r0], skew: 31ms, jitter: 10ms}
viewers:
  - {at: [r5], join: 278ms}
  - {at: [r7], join: 11.16s}
  - {at: [r1], join: 20.896s}
  - {at: [r6], join: 18.505s}
faults:
  - {do: pause, relays: [r6], at: 17.286s, for: `+after+`}
  - {do: pause, relays: [r0], at: 20.93s, for: 7.658s}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}

func TestALongStallWithNoClockIsNoNewCount(t *testing.T) {
	t.Parallel()
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r3, r1], rtt: 18ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r1], guessed: true}
      - {name: spare, at: [r1]}
viewers:
  - {at: [r3], join: 553ms}
faults:
  - {do: stall, sources: {name: main}, at: 14.634s, for: 25.63s}
  - {do: slow, links: [[r1, r3]], at: 14.72s, rate: 36.864kbit}
  - {do: kill, sources: {name: spare}, at: 21.193s}
  - {do: stall, sources: {name: main}, at: 21.193s, for: 29.421s}
  - {do: omit, sources: {name: main, track: audio}, at: 21.193s, for: 3.36s}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}
