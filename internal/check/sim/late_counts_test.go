package sim

import "testing"

// The viewer's first group is of the old count, whose sources are all too late from then on.
func TestAViewerIsRenumberedIfItsCountIsTooLateBesideAPunctualOne(t *testing.T) {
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
  - {at: [r2], join: 10.724s, budget: 3.5s}
faults:
  - {do: lag, sources: {name: third}, at: 1.961s, by: 1.166s}
  - {do: renumber, sources: {name: main}, at: 3.946s}
  - {do: lag, sources: {name: spare}, at: 10.465s, by: 10.014s}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}

// When the joiner gives up on the narrow link, the other count's latest group has just become too old.
func TestAJoinerGivesUpOnACountInTimeForTheOthersGroup(t *testing.T) {
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r1, r0], rtt: 20ms}
    - {between: [r2, r0], rtt: 16ms}
    - {between: [r3, r1], cost: 100, rtt: 6ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r2]}
      - {name: spare, at: [r2], guessed: true}
      - {name: third, at: [r3], url: true}
viewers:
  - {at: [r1], join: 18.847s}
faults:
  - {do: renumber, sources: {name: third}, at: 11.583s, offset: 10000000}
  - {do: slow, links: [[r0, r2]], at: 13.266s, rate: 18.432kbit}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}
