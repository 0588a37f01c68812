package sim

import (
	"fmt"
	"testing"
)

func TestSeedsWithEventsAndState(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			pass(t, WithEvents(Declaring(Random(seed)), seed).String())
			pass(t, WithEvents(Declaring(WithTakes(Listed(Random(5160+seed), 5160+seed), 5160+seed)), seed).String())
		})
	}
}

func TestEventsThatASlowLinkRefusedComeWithTheirPictures(t *testing.T) {
	pass(t, WithEvents(Declaring(Random(770296)), 0).String())
	pass(t, WithEvents(Declaring(Crowded(770131)), 0).String())
}

func TestEventsDoNotMakeMissingVideoPassForARest(t *testing.T) {
	pass(t, `
events: true
mesh:
  links:
    - {between: [r1, r0], rtt: 4ms}
    - {between: [r2, r1], rtt: 12ms}
    - {between: [r3, r2], rtt: 16ms}
    - {between: [r0, r3]}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r2], guessed: true}
viewers:
  - {at: [r3], join: 18.133s}
faults:
  - {do: omit, sources: {name: main, track: video}, at: 11.658s}
  - {do: cut, links: [[r3, r0]], at: 11.928s, for: 11.258s}`)
}

func TestStateDoesNotGoBackBehindASlowLink(t *testing.T) {
	const seed = 990104
	pass(t, WithEvents(Declaring(WithTakes(Listed(Random(seed), seed), seed)), seed).String())
}

func TestChangesOfStateOpenNoDetours(t *testing.T) {
	pass(t, Declaring(WithEvents(Random(990002), 0)).String())
}

func TestStateThatASlowLinkHeldUpDoesNotReplaceANewerValue(t *testing.T) {
	const seed = 1250073
	pass(t, Declaring(WithEvents(WithTakes(Listed(Random(seed), seed), seed), seed)).String())
}

func TestAStandbysLastStateComesThoughItLeavesJustAfterTheLeadDies(t *testing.T) {
	pass(t, `
events: true
mesh:
  links:
    - {between: [r4, r0]}
    - {between: [r7, r6]}
    - {between: [r1, r7], rtt: 6ms}
    - {between: [r6, r4], rtt: 8ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r1]}
      - {name: spare, at: [r0]}
viewers:
  - {at: [r4], join: 2.682s}
faults:
  - {do: power-off, relays: [r0], at: 15.831s}
  - {do: exit, sources: {name: main}, at: 16.173s}
`)
}

func TestStateDoesNotGoBackAtATakeOfASourceBehindASlowLink(t *testing.T) {
	pass(t, `
events: true
mesh:
  links:
    - {between: [r1, r0], free: true}
    - {between: [r2, r0]}
    - {between: [r3, r2], rtt: 6ms}
    - {between: [r4, r1], free: true, rtt: 2ms}
    - {between: [r3, r1], rtt: 6ms}
channels:
  - path: news/one
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r4]}
      - {name: spare, at: [r2], skew: 418ms}
viewers:
  - {at: [r0], join: 1.779s}
faults:
  - {do: slow, links: [[r2, r0]], at: 12.139s, for: 13.812s, rate: 2.048kbit}
  - {do: take, sources: {name: spare}, at: 15.733s, to: r1}
`)
}

func TestACaptionComesThoughItsIngressDiesJustAfterAReconnect(t *testing.T) {
	pass(t, `
events: true
mesh:
  links:
    - {between: [r2, r0]}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 1s
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r2], skew: 371ms, batch: 10}
viewers:
  - {at: [r0], join: 2.274s}
faults:
  - {do: drop, sources: {name: main}, at: 18.759s, for: 2.215s}
  - {do: power-off, relays: [r2], at: 21.403s, for: 6.865s}
`)
}

func TestACueComesThoughItsIngressDiesJustAfterARestart(t *testing.T) {
	pass(t, `
events: true
mesh:
  links:
    - {between: [r5, r2], rtt: 6ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 1s
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r2], batch: 10}
viewers:
  - {at: [r5], join: 2.4s}
faults:
  - {do: kill, relays: [r2], at: 17.099s, for: 721ms}
  - {do: kill, relays: [r2], at: 18.963s}`)
}

func TestAStandbysLastStateComesThoughBothSourcesDieWithinTheirSkew(t *testing.T) {
	pass(t, `
events: true
mesh:
  links:
    - {between: [r2, r1], rtt: 12ms}
    - {between: [r4, r1], cost: 5, rtt: 8ms}
channels:
  - path: news/one
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r2], skew: 228ms}
      - {name: spare, at: [r4]}
viewers:
  - {at: [r1], join: 1.982s}
faults:
  - {do: kill, sources: {name: spare}, at: 11.06s}
  - {do: kill, sources: {name: main}, at: 11.004s}`)
}

func TestStateDoesNotGoBackWhenALinkSlowsJustAfterAChangeOfSource(t *testing.T) {
	pass(t, `
events: true
mesh:
  links:
    - {between: [r1, r0], rtt: 8ms}
    - {between: [r2, r1], rtt: 16ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 1s
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r0], skew: 156ms}
      - {name: spare, at: [r2]}
      - {name: third, at: [r2]}
viewers:
  - {at: [r2], join: 239ms}
faults:
  - {do: stall, sources: {name: third, track: video}, at: 20.639s, for: 6.658s}
  - {do: slow, links: [[r1, r0]], at: 21.103s, for: 5.441s, rate: 1.024kbit}
  - {do: stall, sources: {name: spare, track: video}, at: 15.264s}`)
	pass(t, `
events: true
mesh:
  links:
    - {between: [r1, r0], rtt: 18ms}
    - {between: [r2, r1], rtt: 14ms}
channels:
  - path: news/one
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r2]}
      - {name: spare, at: [r0]}
viewers:
  - {at: [r2], join: 1.636s}
faults:
  - {do: slow, links: [[r2, r1]], at: 10.457s, rate: 36.864kbit}
  - {do: take, sources: {name: spare}, at: 10.537s, to: r1}`)
}

func TestStateThatLayAtAPausedIngressDoesNotPassForNew(t *testing.T) {
	pass(t, `
events: true
mesh:
  links:
    - {between: [r1, r0], rtt: 14ms}
    - {between: [r3, r1], rtt: 2ms}
    - {between: [r4, r3], rtt: 12ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r0]}
      - {name: spare, at: [r4]}
viewers:
  - {at: [r1], join: 21.979s}
faults:
  - {do: pause, relays: [r1], at: 23.811s, for: 1.75s}
  - {do: pause, relays: [r0], at: 23.323s, for: 1.56s}`)
}

func TestCuesFollowTheirPicturesRoundASlowLink(t *testing.T) {
	pass(t, `
events: true
mesh:
  links:
    - {between: [r1, r0], cost: 100, rtt: 26ms}
    - {between: [r2, r1], rtt: 8ms}
    - {between: [r3, r1], rtt: 18ms}
    - {between: [r0, r2], rtt: 14ms}
    - {between: [r3, r2], rtt: 22ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r3]}
      - {name: spare, at: [r1]}
viewers:
  - {at: [r0], join: 16.367s}
faults:
  - {do: omit, sources: {name: main, track: video}, at: 19.871s, for: 3.558s}
  - {do: slow, links: [[r3, r2]], at: 21.926s, rate: 1.024kbit}
  - {do: omit, sources: {name: spare, track: video}, at: 17.501s, for: 12.303s}
  - {do: slow, links: [[r0, r1]], at: 20.011s, for: 10.948s, rate: 18.432kbit}
  - {do: slow, links: [[r0, r2]], at: 23.871s, for: 3.063s, rate: 1.024kbit}`)
	pass(t, `
events: true
mesh:
  links:
    - {between: [r6, r1], rtt: 8ms}
    - {between: [r7, r1], rtt: 2ms}
    - {between: [r6, r7], rtt: 8ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r7]}
      - {name: spare, at: [r1]}
viewers:
  - {at: [r1], join: 554ms}
faults:
  - {do: truncate, sources: {name: spare}, at: 15.898s, finish: true}
  - {do: slow, links: [[r1, r7]], at: 14.202s, rate: 1.024kbit}`)
	pass(t, `
events: true
mesh:
  links:
    - {between: [r1, r0], rtt: 4ms}
    - {between: [r2, r1], rtt: 2ms}
    - {between: [r3, r0], rtt: 6ms}
    - {between: [r4, r3], rtt: 10ms}
    - {between: [r6, r4], rtt: 2ms}
    - {between: [r2, r6], rtt: 2ms}
channels:
  - path: news/one
    bitrate: 2.048kbit
    group: 2s
    frames: 2
    keyframe: 1
    sources:
      - {name: main, at: [r1]}
      - {name: spare, at: [r3]}
viewers:
  - {at: [r2], join: 4.173s}
faults:
  - {do: slow, links: [[r1, r2]], at: 16.03s, rate: 0.1024kbit}
  - {do: move, sources: {name: spare}, at: 23.665s, for: 2.727s, to: r6}`)
}

func TestCuesOfANewCountComeWithItsFirstPictures(t *testing.T) {
	pass(t, `
events: true
mesh:
  links:
    - {between: [r4, r2], rtt: 8ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r4], skew: 162ms, url: true}
      - {name: spare, at: [r2], guessed: true}
viewers:
  - {at: [r4], join: 12.26s}
faults:
  - {do: renumber, sources: {name: spare}, at: 10.11s, for: 13.062s, offset: 5000000}
  - {do: stall, sources: {name: main}, at: 12.1s, for: 174ms, then: jump}`)
	pass(t, `
events: true
mesh:
  links:
    - {between: [r2, r1], rtt: 4ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r2]}
      - {name: spare, at: [r2], guessed: true}
viewers:
  - {at: [r2], join: 2.46s}
faults:
  - {do: renumber, sources: {name: main}, at: 13.242s, for: 9.913s, offset: 15000000}
  - {do: stall, sources: {name: spare}, at: 13.242s, for: 3.856s, then: jump}`)
}

func TestATrailingStandbysLastStateIsNotServedAfterTheLeadHasReconnected(t *testing.T) {
	pass(t, `
events: true
mesh:
  links:
    - {between: [r1, r0], free: true, rtt: 8ms}
    - {between: [r3, r0], rtt: 20ms}
    - {between: [r4, r0], rtt: 10ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r1], url: true}
      - {name: spare, at: [r3], skew: 414ms, guessed: true}
viewers:
  - {at: [r4], join: 716ms}
faults:
  - {do: drain, relays: [r1], at: 10.265s, for: 608ms}
  - {do: drain, relays: [r0], at: 10.994s}`)
}

func TestALateStandbysLastStateIsNotServed(t *testing.T) {
	pass(t, `
events: true
mesh:
  links:
    - {between: [r1, r0], rtt: 6ms}
    - {between: [r2, r1], rtt: 4ms}
    - {between: [r4, r2], rtt: 8ms}
    - {between: [r5, r0], rtt: 4ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r5]}
      - {name: spare, at: [r5]}
viewers:
  - {at: [r4], join: 1.613s}
faults:
  - {do: power-off, relays: [r1], at: 20.115s}
  - {do: lag, sources: {name: spare}, at: 16.792s, for: 8.307s, by: 2.255s}`)
}

func TestAStateThatStoodAMomentLongerIsNotNewer(t *testing.T) {
	pass(t, `
events: true
mesh:
  links:
    - {between: [r1, r0], rtt: 6ms}
    - {between: [r2, r0], rtt: 6ms}
    - {between: [r3, r1], rtt: 2ms}
    - {between: [r4, r3], rtt: 2ms}
    - {between: [r5, r0], rtt: 6ms}
    - {between: [r6, r1], rtt: 4ms}
    - {between: [r7, r5], rtt: 6ms}
    - {between: [r5, r1], rtt: 8ms}
channels:
  - path: news/one
    bitrate: 4.096kbit
    group: 500ms
    frames: 1
    keyframe: 1
    sources:
      - {name: main, at: [r3]}
      - {name: spare, at: [r3], cost: 2, jitter: 10ms}
viewers:
  - {at: [r5], join: 350ms}
  - {at: [r4], join: 10.728s, leave: 11.675s}
faults:
  - {do: cut-one-way, links: [[r4, r3]], at: 10.948s}`)
}

func TestStateWaitsForALateStandbyToCatchUp(t *testing.T) {
	pass(t, `
events: true
mesh:
  links:
    - {between: [r2, r0]}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r2]}
      - {name: spare, at: [r0]}
viewers:
  - {at: [r2], join: 28.649s, leave: 36.233s}
faults:
  - {do: lag, sources: {name: main}, at: 14.333s, by: 8.53s}
  - {do: drop, sources: {name: spare}, at: 32.702s, for: 4.981s}`)
}
