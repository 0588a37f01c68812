package sim

import (
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
)

// The standby has recovered 6 s before the cut. See journal/bugs/failback-to-a-trailing-source-cuts-its-first-group.md.
func TestAShortBudgetCutsNoGroupOfATrailingSourceOfBatches(t *testing.T) {
	knownbug.Always(t, `P5 at 33\.9\d*s: .*a group was cut, with no fault to cause it`)
	keepsThePromises(t, `
mesh:
  links:
    - {between: [r1, r0], rtt: 18ms}
    - {between: [r2, r0], rtt: 10ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r1], skew: 284ms, batch: 5, jitter: 35ms}
      - {name: spare, at: [r0]}
viewers:
  - {at: [r2], join: 11.633s, budget: 2.4s}
faults:
  - {do: slow, sources: {name: spare}, at: 11.291s, for: 16.533s}
`)
}
