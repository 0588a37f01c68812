package sim

import (
	"fmt"
	"testing"
)

func TestASourceOfWholeGroupsIsNotLeftAsItStarts(t *testing.T) {
	t.Parallel()
	const text = `
mesh:
  links:
    - {between: [r1, r0], rtt: 8ms, jitter: 10ms}
    - {between: [r2, r1], rtt: 12ms}
    - {between: [r3, r2], rtt: 18ms, jitter: 10ms}
    - {between: [r4, r3], rtt: 8ms, jitter: 10ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 20.48kbit
    group: 1s
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r4]}
      - {name: spare, at: [r3], batch: 10, jitter: 35ms}
viewers:
  - {at: [r0], join: 403ms}
`
	for seed := range 40 {
		if r, err := Run("scenario", fmt.Sprint("seed: ", seed, text), nil); err != nil || r.Breach != nil {
			t.Error(seed, err, r.Breach)
		}
	}
}
