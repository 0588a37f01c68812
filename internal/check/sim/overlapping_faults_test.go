package sim

import (
	"testing"
)

// The main source trails by 0.5 s, and both links of its path slow down.
func TestATrailingSourceBehindTwoSlowedLinksIsLeftInTime(t *testing.T) {
	t.Parallel()
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r1, r0], rtt: 12ms, jitter: 10ms}
    - {between: [r2, r0], rtt: 14ms, jitter: 10ms}
    - {between: [r3, r2], rtt: 14ms}
    - {between: [r4, r2]}
    - {between: [r5, r3], rtt: 2ms}
    - {between: [r0, r4], rtt: 6ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r4], skew: 495ms}
      - {name: spare, at: [r5]}
viewers:
  - {at: [r1], join: 177ms}
faults:
  - {do: slow, links: [[r4, r0]], at: 11.751s, for: 9.044s, by: 285ms}
  - {do: drop, sources: {name: main}, at: 11.92s, for: 50ms}
  - {do: slow, links: [[r0, r1]], at: 12.92s, for: 2.406s, by: 229ms}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}

// A viewer starts on a count that is astray. Its source then returns to the standby's count, in the middle of a group.
func TestARenumberedViewerStartsAgainInTime(t *testing.T) {
	t.Parallel()
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r1, r0], rtt: 12ms}
    - {between: [r2, r1], rtt: 24ms}
    - {between: [r3, r0], rtt: 18ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r2], url: true}
      - {name: spare, at: [r3], skew: 160ms, guessed: true}
viewers:
  - {at: [r2], join: 21.97s, budget: 10s}
faults:
  - {do: renumber, sources: {name: main}, at: 13.135s, for: 9.905s, offset: 5000000}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}

// The link carries 5% of the channel. Old reports of spare feeds take turns with the catalog, and don't hold up its end.
func TestAJoinerBehindAChokedLinkGetsTheCatalog(t *testing.T) {
	t.Parallel()
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r1, r0], rtt: 2ms}
    - {between: [r2, r1], rtt: 10ms}
    - {between: [r3, r2], rtt: 6ms}
    - {between: [r5, r1], rtt: 4ms}
    - {between: [r6, r5], rtt: 6ms}
    - {between: [r0, r2], rtt: 6ms}
    - {between: [r3, r5], rtt: 4ms}
    - {between: [r5, r2], rtt: 4ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r0]}
      - {name: spare, at: [r2]}
viewers:
  - {at: [r6], join: 27.97s}
faults:
  - {do: slow, links: [[r6, r5]], at: 26.434s, rate: 1.024kbit}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}

// The main source sends whole groups at once, and loses one. The standby, which has it, dies 160 ms after it was due.
func TestAMissingBatchIsFetchedBeforeTheStandbyDies(t *testing.T) {
	t.Parallel()
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r1, r0], rtt: 38ms}
    - {between: [r2, r0], rtt: 32ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r2], skew: 469ms, batch: 20}
      - {name: spare, at: [r1]}
viewers:
  - {at: [r2], join: 10.968s}
faults:
  - {do: truncate, sources: {name: main}, at: 11.225s, finish: true}
  - {do: kill, relays: [r1], at: 12.526s, for: 7.096s}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}

func TestPlaybackResumesInTimeWhenBothSourcesFail(t *testing.T) {
	t.Parallel()
	for name, text := range map[string]string{
		"the standby stalls and jumps as the main source's relay dies": `
mesh:
  links:
    - {between: [r3, r2], rtt: 8ms}
    - {between: [r5, r3], rtt: 6ms}
    - {between: [r6, r2], rtt: 10ms}
    - {between: [r6, r1], rtt: 4ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r2]}
      - {name: spare, at: [r3], skew: 476ms}
viewers:
  - {at: [r5], join: 1.918s}
faults:
  - {do: kill, relays: [r2], at: 12.523s}
  - {do: kill, relays: [r6], at: 11.872s}
  - {do: stall, sources: {name: spare, track: video}, at: 12.246s, for: 931ms, then: jump}
`,
		"a late standby stalls, and the main source drops": `
mesh:
  links:
    - {between: [r1, r0], rtt: 6ms}
    - {between: [r2, r1], rtt: 6ms}
    - {between: [r4, r0], rtt: 10ms}
    - {between: [r2, r3], rtt: 6ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r3], skew: 419ms}
      - {name: spare, at: [r0], guessed: true}
viewers:
  - {at: [r4], join: 1.617s}
faults:
  - {do: lag, sources: {name: spare}, at: 12.037s, by: 498ms}
  - {do: stall, sources: {name: spare}, at: 16.314s, for: 4.935s}
  - {do: drop, sources: {name: main}, at: 16.991s, for: 8.86s}
`,
		"both sources count afresh": `
mesh:
  links:
    - {between: [r1, r0], rtt: 30ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r0], url: true}
      - {name: spare, at: [r0], jitter: 35ms}
viewers:
  - {at: [r0], join: 321ms}
faults:
  - {do: slow, sources: {name: spare}, at: 11.818s, for: 15.418s}
  - {do: renumber, sources: {name: main}, at: 11.885s}
  - {do: renumber, sources: {name: spare}, at: 16.487s, for: 20.28s, offset: 15000000}
`,
	} {
		t.Run(name, func(t *testing.T) {
			if r, err := Run("scenario", text, nil); err != nil || r.Breach != nil {
				t.Error(err, r.Breach)
			}
		})
	}
}
