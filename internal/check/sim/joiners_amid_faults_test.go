package sim

import (
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
)

// The earlier source comes back 515 ms behind the other, while nobody watches. A pair that was always so sends the same.
func TestAnEarlierSourceThatReturnsJustBehindItsPartnerKeepsItsLead(t *testing.T) {
	keepsThePromises(t, returnsJustBehind)
	t.Run("short budget", func(t *testing.T) {
		knownbug.Always(t, `P3 at .*at the age of 2\.4`)
		keepsThePromises(t, strings.Replace(returnsJustBehind, "join:", "budget: 2.3s, join:", 1))
	})
}

const returnsJustBehind = `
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
`

func TestAViewerWhoJoinsAmidTwoFaultsStartsInTime(t *testing.T) {
	for name, text := range map[string]string{
		"a source of whole groups slows, and then the link": `
mesh:
  links:
    - {between: [r2, r1], rtt: 8ms}
    - {between: [r3, r2], rtt: 10ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r1], skew: 35ms}
      - {name: spare, at: [r2], batch: 50}
viewers:
  - {at: [r3], join: 3.951s}
faults:
  - {do: slow, sources: {name: spare}, at: 3.977s, for: 1.443s, then: jump}
  - {do: slow, links: [[r2, r3]], at: 5.993s, for: 1.937s, by: 338ms}
`,
		"the standby counts afresh, and the main source stalls": `
mesh:
  links:
    - {between: [r1, r0], rtt: 4ms}
    - {between: [r2, r1], rtt: 8ms}
    - {between: [r4, r2], rtt: 6ms}
    - {between: [r5, r4], rtt: 8ms}
    - {between: [r6, r5], rtt: 4ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r6], url: true}
      - {name: spare, at: [r6], skew: 438ms}
viewers:
  - {at: [r0], join: 184ms}
  - {at: [r1], join: 20.168s}
faults:
  - {do: renumber, sources: {name: spare}, at: 12.356s, for: 13.32s}
  - {do: stall, sources: {name: main}, at: 19.355s, for: 1.704s, then: jump}
`,
	} {
		t.Run(name, func(t *testing.T) {
			if r, err := Run("scenario", text, nil); err != nil || r.Breach != nil {
				t.Error(err, r.Breach)
			}
		})
	}
}
