package sim

import (
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
)

// The earlier source comes back 515 ms behind the other, while nobody watches. A pair that was always so sends the same.
func TestAnEarlierSourceThatReturnsJustBehindItsPartnerKeepsItsLead(t *testing.T) {
	knownbug.Always(t, `P3 at .*at the age of 4\.1`)
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r4, r1], rtt: 10ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r4]}
      - {name: spare, at: [r1], skew: 476ms}
viewers:
  - {at: [r1], join: 34.069s}
faults:
  - {do: exit, sources: {name: main}, at: 17.519s, for: 9.44s}
  - {do: lag, sources: {name: main}, at: 22.373s, by: 991ms}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}
