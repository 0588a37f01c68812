package sim

import "testing"

// An undeclared source that sends both frames of a group at once has been 6.6 s late for over half a minute.
func TestALateSourceOfBatchesIsNotDatedAheadOfAPunctualOne(t *testing.T) {
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r1, r0], rtt: 2ms}
    - {between: [r3, r1]}
    - {between: [r4, r3], rtt: 2ms}
    - {between: [r5, r0], rtt: 8ms}
    - {between: [r6, r1], rtt: 4ms}
channels:
  - path: news/one
    bitrate: 2.048kbit
    group: 2s
    frames: 2
    keyframe: 1
    sources:
      - {name: main, at: [r4], guessed: true, batch: 2}
      - {name: spare, at: [r1], guessed: true, unstamped: true}
viewers:
  - {at: [r5], join: 2.031s}
faults:
  - {do: twin, relays: [r3], at: 13.835s, for: 29.783s, to: r6}
  - {do: lag, sources: {name: main}, at: 25.603s, by: 6.626s}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}

// The main source sends single frames without timestamps, and slows twice.
func TestASourceOfSingleFramesThatSlowedTwiceCostsItsStandbyNoGroup(t *testing.T) {
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r1, r0], rtt: 2ms}
    - {between: [r2, r0], rtt: 10ms}
    - {between: [r4, r3], rtt: 4ms}
    - {between: [r5, r0], rtt: 2ms}
    - {between: [r6, r1], rtt: 6ms}
    - {between: [r1, r7], rtt: 4ms}
channels:
  - path: news/one
    bitrate: 2.048kbit
    group: 1s
    frames: 1
    keyframe: 1
    sources:
      - {name: main, at: [r2], url: true, unstamped: true, jitter: 35ms}
      - {name: spare, at: [r7], url: true, jitter: 10ms}
viewers:
  - {at: [r7], join: 231ms}
faults:
  - {do: slow, sources: {name: main}, at: 3.25s, for: 4.538s}
  - {do: slow, sources: {name: main}, at: 9.09s, for: 4.309s}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}
