package sim

import (
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
)

func TestAPairBehindOneOverfullLinkDoesNotFlap(t *testing.T) {
	knownbug.Always(t, `P5 at .*the source changed`)
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r1, r0], rtt: 20ms}
    - {between: [r2, r0]}
    - {between: [r3, r1], rtt: 2ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r3], batch: 2}
      - {name: spare, at: [r3], cost: 1}
viewers:
  - {at: [r2], join: 1.049s}
  - {at: [r1], join: 14.66s, budget: 10s}
faults:
  - {do: slow, links: [[r1, r3]], at: 21.269s, rate: 36.864kbit}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}

func TestASourceOfFewFramesThatLagsTwiceAndDropsOutIsServedAgain(t *testing.T) {
	knownbug.Always(t, `P4 at .*playback did not return`)
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r2, r1], rtt: 10ms}
channels:
  - path: news/one
    bitrate: 4.096kbit
    group: 2s
    frames: 4
    keyframe: 1
    sources:
      - {name: main, at: [r2], guessed: true}
      - {name: spare, at: [r1], skew: 352ms, guessed: true}
viewers:
  - {at: [r1], join: 2.124s}
faults:
  - {do: lag, sources: {name: spare}, at: 7.968s, for: 4.437s, by: 8.143s}
  - {do: lag, sources: {name: spare}, at: 12.018s, for: 6.624s, by: 4.089s}
  - {do: drop, sources: {name: main}, at: 14.591s, for: 12.226s}
  - {do: drop, sources: {name: spare}, at: 11.457s, for: 807ms}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}

func TestAYoungTrackOfTwoFramesFindsAThirdPathInTime(t *testing.T) {
	knownbug.Always(t, `P2 at .*no group that ended after the fault`)
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r1, r0], rtt: 6ms}
    - {between: [r2, r0], rtt: 2ms}
    - {between: [r3, r2]}
    - {between: [r4, r1], rtt: 12ms}
    - {between: [r5, r2], rtt: 4ms}
    - {between: [r2, r4], cost: 5, rtt: 2ms}
    - {between: [r0, r4], cost: 100, rtt: 12ms}
    - {between: [r1, r3], cost: 100, rtt: 14ms}
channels:
  - path: news/one
    bitrate: 2.048kbit
    group: 2s
    frames: 2
    keyframe: 1
    sources:
      - {name: main, at: [r5], guessed: true}
viewers:
  - {at: [r0], join: 1.981s}
faults:
  - {do: slow, links: [[r0, r1]], at: 3.666s, rate: 1.024kbit}
  - {do: cut, links: [[r2, r0]], at: 3.49s, for: 5.343s}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}
