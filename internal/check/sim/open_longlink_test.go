package sim

import (
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
)

func TestANewCountBehindALongLinkSettlesOnOneSource(t *testing.T) {
	t.Parallel()
	knownbug.Sometimes(t, `P5 at .*the source changed 4 times`)
	if r, err := Run("new count", `
mesh:
  links:
    - {between: [r1, r0]}
    - {between: [r2, r1], rtt: 8ms}
    - {between: [r3, r0], rtt: 10ms}
channels:
  - path: news/one
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r3], skew: 135ms, url: true}
      - {name: spare, at: [r0], guessed: true}
viewers:
  - {at: [r2], join: 14.162s, budget: 10s}
faults:
  - {do: renumber, sources: {name: spare}, at: 12.301s, for: 6.234s, offset: 5000000}
  - {do: slow, links: [[r1, r2]], at: 12.301s, for: 29.511s, by: 295ms}`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}
