package sim

import (
	"fmt"
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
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
	knownbug.Always(t, `state stuck at .* lacks the score 53`)
	if r, err := Run("scenario", `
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
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}

func TestStateDoesNotGoBackAtATakeOfASourceBehindASlowLink(t *testing.T) {
	if r, err := Run("scenario", `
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
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}

func TestACaptionComesThoughItsIngressDiesJustAfterAReconnect(t *testing.T) {
	knownbug.Always(t, `event lost at .* caption 69`)
	if r, err := Run("scenario", `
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
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}
