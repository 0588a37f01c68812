package sim

import "testing"

// In each, the viewer's only link has room for one copy and not for two.
func TestSecondCopiesDoNotPileUpOnANarrowLink(t *testing.T) {
	for name, text := range map[string]string{
		"the next relay pauses": `
mesh:
  links:
    - {between: [r1, r0], rtt: 12ms}
    - {between: [r2, r0], rtt: 8ms}
    - {between: [r3, r1], rtt: 4ms}
    - {between: [r7, r0], rtt: 4ms}
    - {between: [r7, r1], rtt: 6ms}
    - {between: [r3, r0], rtt: 6ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r0]}
      - {name: spare, at: [r0], skew: 379ms}
      - {name: third, at: [r3]}
viewers:
  - {at: [r2], join: 2.725s}
faults:
  - {do: pause, relays: [r0], at: 13.825s, for: 991ms}
  - {do: slow, links: [[r2, r0]], at: 5.46s, rate: 94.166kbit}`,
		"the link closes": `
mesh:
  links:
    - {between: [r2, r0], rtt: 40ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 1s
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r0]}
      - {name: spare, at: [r0]}
viewers:
  - {at: [r2], join: 976ms}
faults:
  - {do: cut, links: [[r0, r2]], at: 12.076s, for: 1.846s}
  - {do: slow, links: [[r2, r0]], at: 2.916s, rate: 26.956kbit}`,
		"the source reconnects": `
mesh:
  links:
    - {between: [r3, r1], rtt: 8ms}
    - {between: [r4, r1], rtt: 8ms}
    - {between: [r5, r4], rtt: 4ms}
    - {between: [r1, r5], rtt: 6ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r4]}
viewers:
  - {at: [r3], join: 21ms}
faults:
  - {do: drop, sources: {name: main}, at: 26.58s, for: 1.196s}
  - {do: slow, links: [[r3, r1]], at: 6.167s, rate: 126.293kbit}`,
		"the next relay is cut off": `
mesh:
  links:
    - {between: [r1, r0], rtt: 6ms}
    - {between: [r2, r1], rtt: 14ms}
    - {between: [r3, r2], rtt: 4ms}
    - {between: [r4, r3], rtt: 8ms}
    - {between: [r5, r0], rtt: 14ms}
    - {between: [r5, r1], rtt: 4ms}
    - {between: [r3, r0], rtt: 8ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 1s
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r0]}
      - {name: spare, at: [r5]}
viewers:
  - {at: [r4], join: 2.962s}
faults:
  - {do: isolate, relays: [r3], at: 21.096s, for: 708ms}
  - {do: slow, links: [[r4, r3]], at: 3.084s, rate: 36.84kbit}`,
		"four frames a group": `
mesh:
  links:
    - {between: [r1, r0], rtt: 2ms}
    - {between: [r2, r1], rtt: 12ms}
    - {between: [r3, r0], rtt: 8ms}
channels:
  - path: news/one
    bitrate: 4.096kbit
    group: 2s
    frames: 4
    keyframe: 1
    sources:
      - {name: main, at: [r2], jitter: 35ms}
      - {name: spare, at: [r0], skew: 26ms}
viewers:
  - {at: [r3], join: 207ms}
faults:
  - {do: slow, links: [[r3, r0]], at: 936ms, rate: 5.068kbit}`,
		"one frame a group": `
mesh:
  links:
    - {between: [r1, r0], rtt: 10ms}
    - {between: [r3, r0], rtt: 2ms}
channels:
  - path: news/one
    bitrate: 2.048kbit
    group: 1s
    frames: 1
    keyframe: 1
    sources:
      - {name: main, at: [r1]}
      - {name: spare, at: [r1]}
viewers:
  - {at: [r3], join: 382ms}
faults:
  - {do: slow, links: [[r3, r0]], at: 4.301s, rate: 3.084kbit}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pass(t, text)
		})
	}
}

// The source in use gives up a group and goes on with the next, while the standby's copy of the first crosses the same link.
func TestAGroupThatIsGivenUpIsFetchedAloneOverANarrowLink(t *testing.T) {
	for name, text := range map[string]string{
		"two tracks": `
mesh:
  links:
    - {between: [r1, r0], rtt: 4ms}
    - {between: [r2, r0], rtt: 4ms}
    - {between: [r3, r2], rtt: 10ms}
    - {between: [r5, r3], rtt: 10ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r5]}
      - {name: spare, at: [r2]}
viewers:
  - {at: [r1], join: 2.286s}
faults:
  - {do: truncate, sources: {name: spare}, at: 13.567s, finish: true}
  - {do: slow, links: [[r1, r0]], at: 440ms, rate: 138.48kbit}`,
		"a short budget": `
mesh:
  links:
    - {between: [r1, r0], rtt: 22ms}
    - {between: [r2, r0], rtt: 26ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r1]}
      - {name: spare, at: [r1], cost: 1}
viewers:
  - {at: [r2], join: 65ms, budget: 3.5s}
faults:
  - {do: truncate, sources: {name: main}, at: 11.048s}
  - {do: slow, links: [[r2, r0]], at: 5.733s, rate: 25.167kbit}`,
		"a stall": `
mesh:
  links:
    - {between: [r2, r1], rtt: 8ms}
    - {between: [r4, r3], rtt: 8ms}
    - {between: [r6, r4], rtt: 10ms}
    - {between: [r1, r6], rtt: 8ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r6], skew: 478ms}
      - {name: spare, at: [r3]}
viewers:
  - {at: [r2], join: 2.687s}
faults:
  - {do: stall, sources: {name: main, track: video}, at: 13.883s, for: 503ms, then: jump}
  - {do: slow, links: [[r2, r1]], at: 1.467s, rate: 34.521kbit}`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pass(t, text)
		})
	}
}
