package sim

import "testing"

func TestStateDoesNotGoBackWhenBothSourcesAreCutOffInTurn(t *testing.T) {
	pass(t, `
events: true
mesh:
  links:
    - {between: [r1, r0], rtt: 14ms}
    - {between: [r2, r0]}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r1]}
      - {name: spare, at: [r2], url: true}
viewers:
  - {at: [r0], join: 1.288s}
faults:
  - {do: renumber, sources: {name: main}, at: 11.473s, offset: 5000000}
  - {do: omit, sources: {name: spare, track: video}, at: 11.473s}
  - {do: isolate, relays: [r1], at: 21.138s, for: 2.783s}
  - {do: isolate, relays: [r2], at: 22.32s, for: 540ms}`)
}

func TestStateIsAsNewAsThePicturesWhenOnlyALateSourceIsLeft(t *testing.T) {
	pass(t, `
events: true
mesh:
  links:
    - {between: [r2, r0], rtt: 6ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r0], guessed: true}
      - {name: spare, at: [r2], url: true}
viewers:
  - {at: [r0], join: 28.695s, leave: 44.872s}
faults:
  - {do: drop, sources: {name: spare}, at: 41.664s, for: 4.713s}
  - {do: lag, sources: {name: main}, at: 12.766s, by: 7.649s}`)
}
