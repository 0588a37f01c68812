package sim

import "testing"

// The source of the old count that seems punctual has stalled, and its group isn't due until the new count's latest is too old.
func TestAJoinerWithAShortBudgetLeavesALateCountInTime(t *testing.T) {
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r2, r0], rtt: 6ms}
    - {between: [r3, r0], rtt: 10ms}
    - {between: [r5, r0], rtt: 6ms}
    - {between: [r6, r5], rtt: 8ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r3], guessed: true}
      - {name: spare, at: [r0], guessed: true}
      - {name: third, at: [r0], guessed: true}
viewers:
  - {at: [r6], join: 50ms}
  - {at: [r2], join: 10.962s, budget: 3.5s}
faults:
  - {do: lag, sources: {name: third}, at: 2.683s, by: 1.166s}
  - {do: renumber, sources: {name: main}, at: 4.58s}
  - {do: lag, sources: {name: spare}, at: 10.465s, by: 10.014s}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}
