package sim

import "testing"

// One source has restarted its count and is punctual. The other two keep the old count, and are too late for the joiner's budget.
func TestAJoinerTakesANewCountIfTheOldIsTooLateForIt(t *testing.T) {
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
  - {at: [r6], join: 901ms}
  - {at: [r2], join: 11.627s, budget: 3.5s}
faults:
  - {do: lag, sources: {name: third}, at: 1.961s, by: 1.166s}
  - {do: renumber, sources: {name: main}, at: 3.946s}
  - {do: lag, sources: {name: spare}, at: 10.465s, by: 10.014s}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}

// The main source restarts its count as the standby stalls, just after a viewer has joined.
func TestAJoinersEdgeDoesNotFlipBetweenAStalledCountAndANewOne(t *testing.T) {
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r2, r1], rtt: 10ms}
    - {between: [r3, r0], rtt: 8ms}
    - {between: [r4, r1], rtt: 14ms}
    - {between: [r5, r4]}
    - {between: [r2, r3], rtt: 6ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r0], guessed: true}
      - {name: spare, at: [r1], guessed: true}
viewers:
  - {at: [r4], join: 2.168s}
  - {at: [r0], join: 12.626s}
  - {at: [r3], join: 13.511s, budget: 3.5s}
faults:
  - {do: move, sources: {name: main}, at: 13.307s, for: 4.317s, to: r5}
  - {do: renumber, sources: {name: main}, at: 13.741s, for: 8.998s}
  - {do: stall, sources: {name: spare}, at: 13.741s}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}

// The joiner's only path to its aligned sources carries under half of the channel, and a third source has another count.
func TestAJoinerBehindANarrowLinkStartsInTimeBesideAnotherCount(t *testing.T) {
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r1, r0], rtt: 20ms, jitter: 10ms}
    - {between: [r2, r0], rtt: 16ms}
    - {between: [r3, r1], cost: 100, rtt: 6ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r2]}
      - {name: spare, at: [r2], guessed: true}
      - {name: third, at: [r3], url: true}
viewers:
  - {at: [r2], join: 1.657s}
  - {at: [r1], join: 17.236s}
faults:
  - {do: renumber, sources: {name: third}, at: 11.583s, offset: 10000000}
  - {do: slow, links: [[r0, r2]], at: 11.626s, rate: 18.432kbit}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}

func TestANewCountBehindALongLinkSettlesOnOneSource(t *testing.T) {
	t.Parallel()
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

// The old count's group turns out to be too old while the new count's latest is still fresh, but not for long.
func TestAJoinerTurnsToANewCountAsSoonAsTheOldIsTooLate(t *testing.T) {
	pass(t, `
mesh:
  links:
    - {between: [r2, r0], rtt: 12ms, jitter: 2ms}
    - {between: [r3, r0]}
    - {between: [r5, r2], rtt: 4ms}
    - {between: [r6, r3], rtt: 12ms}
channels:
  - path: news/one
    bitrate: 2.048kbit
    group: 2s
    frames: 2
    keyframe: 1
    sources:
      - {name: main, at: [r2], skew: 470ms}
      - {name: spare, at: [r6], guessed: true}
viewers:
  - {at: [r2], join: 130ms}
  - {at: [r5], join: 14.356s, budget: 3.5s}
faults:
  - {do: lag, sources: {name: spare}, at: 11.322s, for: 15.459s, by: 1.957s}
  - {do: renumber, sources: {name: main}, at: 11.322s}`)
}

// The main source's latest group is too old for the joiner, but only because it was finished over a second ago.
func TestAJoinerKeepsToACountWhoseLatestGroupEndedBeforeItCame(t *testing.T) {
	pass(t, `
mesh:
  links:
    - {between: [r1, r0], rtt: 2ms}
    - {between: [r3, r1]}
    - {between: [r4, r3], rtt: 2ms}
    - {between: [r5, r0], rtt: 8ms}
channels:
  - path: news/one
    bitrate: 2.048kbit
    group: 2s
    frames: 2
    keyframe: 1
    sources:
      - {name: main, at: [r4], guessed: true}
      - {name: spare, at: [r1], guessed: true}
viewers:
  - {at: [r5], join: 2.031s}
  - {at: [r3], join: 16.292s, budget: 3.5s}
faults:
  - {do: renumber, sources: {name: spare}, at: 13.835s, for: 8.271s}`)
}
