package sim

import "testing"

// The last source sends single frames without timestamps, and falls 4 s behind. A viewer then joins at another edge.
func TestAJoinerGetsNoOldGroupFromALateSourceOfSingleFrames(t *testing.T) {
	pass(t, `
mesh:
  links:
    - {between: [r1, r0], rtt: 22ms}
    - {between: [r2, r0]}
    - {between: [r3, r1], rtt: 14ms}
channels:
  - path: news/one
    bitrate: 4.096kbit
    group: 500ms
    frames: 1
    keyframe: 1
    sources:
      - {name: main, at: [r3], guessed: true, unstamped: true}
      - {name: third, at: [r2]}
viewers:
  - {at: [r0], join: 1.654s}
  - {at: [r1], join: 24.573s}
faults:
  - {do: omit, sources: {name: third, track: video}, at: 13.88s}
  - {do: lag, sources: {name: main}, at: 20.292s, for: 9.317s, by: 4.349s}
`)
}

// The only source sends single frames without timestamps, and falls 4 s behind.
func TestALateLoneSourceOfSingleFramesIsNotTakenToHaveRested(t *testing.T) {
	pass(t, `
mesh:
  links:
    - {between: [r3, r1], rtt: 12ms}
channels:
  - path: news/one
    bitrate: 4.096kbit
    group: 500ms
    frames: 1
    keyframe: 1
    sources:
      - {name: main, at: [r3], guessed: true, unstamped: true}
viewers:
  - {at: [r1], join: 543ms}
faults:
  - {do: lag, sources: {name: main}, at: 10.545s, for: 20.299s, by: 3.902s}
`)
}
