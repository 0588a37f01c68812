package sim

import "testing"

// These are about the first groups that an ingress sees of an undeclared source.

// The cheaper source declares nothing, has no timestamps and sends two frames a group. It restarts, and a viewer joins in its second group.
func TestAJoinerStartsInTimeBesideARestartedSourceOfFewUnstampedFrames(t *testing.T) {
	pass(t, `
mesh:
  links:
    - {between: [r2, r0], rtt: 12ms}
channels:
  - path: news/one
    bitrate: 2.048kbit
    group: 2s
    frames: 2
    keyframe: 1
    sources:
      - {name: main, at: [r2], skew: 53ms}
      - {name: spare, at: [r0], guessed: true, unstamped: true}
viewers:
  - {at: [r2], join: 2.868s}
  - {at: [r0], join: 24.029s, budget: 3.5s}
faults:
  - {do: kill, sources: {name: spare}, at: 13.527s, for: 6.999s}
`)
}

// The standby sends two frames a group. Its ingress restarts, and it drops out twice before its period is known.
func TestASourceOfFewFramesThatDropsOutEarlyIsNotTakenForLate(t *testing.T) {
	pass(t, `
mesh:
  links:
    - {between: [r1, r0], rtt: 6ms}
    - {between: [r2, r0], rtt: 6ms}
channels:
  - path: news/one
    bitrate: 2.048kbit
    group: 2s
    frames: 2
    keyframe: 1
    sources:
      - {name: main, at: [r2], guessed: true}
      - {name: spare, at: [r1], guessed: true}
viewers:
  - {at: [r0], join: 567ms}
faults:
  - {do: drop, sources: {name: spare}, at: 20.796s, for: 4.369s}
  - {do: drop, sources: {name: spare}, at: 29.15s, for: 4.252s}
  - {do: drain, relays: [r1], at: 13.819s, for: 635ms}
  - {do: stall, sources: {name: main}, at: 17.396s}
`)
}

// The joiner is at the ingress of a source that sends in batches without timestamps. That relay is cut off from the standby until 2 s later.
func TestAJoinerAtAnIsolatedIngressStartsInTime(t *testing.T) {
	pass(t, `
mesh:
  links:
    - {between: [r1, r0], rtt: 20ms}
    - {between: [r0, r4], rtt: 16ms}
    - {between: [r0, r3], rtt: 18ms}
    - {between: [r2, r3], rtt: 14ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r1], guessed: true, unstamped: true, batch: 10}
      - {name: spare, at: [r3], skew: 455ms, guessed: true}
viewers:
  - {at: [r1], join: 17.51s}
  - {at: [r2], join: 8.866s}
faults:
  - {do: isolate, relays: [r1], at: 10.024s, for: 9.463s}
  - {do: starve, relays: [r3], at: 8.482s, for: 39.31s, speed: 13%}
`)
}

// The only source sends two frames a group, without timestamps. A viewer joins just before its second group is whole.
func TestAJoinerGetsNoOldFirstGroupJustBeforeTheSecond(t *testing.T) {
	pass(t, `
mesh:
  links:
    - {between: [r2, r1], rtt: 14ms}
    - {between: [r3, r2], rtt: 14ms}
channels:
  - path: news/one
    bitrate: 2.048kbit
    group: 2s
    frames: 2
    keyframe: 1
    sources:
      - {name: spare, at: [r1], guessed: true, unstamped: true}
viewers:
  - {at: [r1], join: 1.11s}
  - {at: [r3], join: 2.977s}
`)
}

// The channel's first viewer is at the main source's ingress, and the path from the standby slows during the first group.
func TestAJoinerKeepsAWholeFirstGroupThoughTheStandbysPathSlows(t *testing.T) {
	pass(t, `
mesh:
  links:
    - {between: [r4, r3], rtt: 2ms}
    - {between: [r5, r3]}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r5], skew: 148ms, guessed: true}
      - {name: spare, at: [r4], skew: 181ms, guessed: true}
viewers:
  - {at: [r5], join: 2.282s}
faults:
  - {do: slow, links: [[r3, r5]], at: 2.883s, for: 7.338s, by: 376ms}
`)
}

// The standby has no timestamps, and sends a batch every half second. Its first group seems longer than the rest. It falls 8 s behind as the other dies.
func TestASourceOfSlowBatchesGetsAPeriodAndIsSeenToFallBehind(t *testing.T) {
	pass(t, `
mesh:
  links:
    - {between: [r1, r0], rtt: 32ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r1]}
      - {name: spare, at: [r0], guessed: true, unstamped: true, batch: 5, jitter: 10ms}
viewers:
  - {at: [r0], join: 5ms}
faults:
  - {do: lag, sources: {name: spare}, at: 11.712s, by: 8.069s}
  - {do: kill, sources: {name: main}, at: 11.712s}
  - {do: stall, sources: {name: spare}, at: 21.391s, for: 660ms}
`)
}
