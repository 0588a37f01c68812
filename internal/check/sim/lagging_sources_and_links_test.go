package sim

import (
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
)

func TestATakeOfASourceThatLagsByASecondLeavesNoLongWait(t *testing.T) {
	t.Parallel()
	knownbug.Always(t, `P2 at 32\.9s: .* no new group came within 3s`)
	keepsThePromises(t, `
mesh:
  links:
    - {between: [r2, r0], rtt: 4ms}
    - {between: [r3, r2], rtt: 8ms}
    - {between: [r4, r0], rtt: 8ms}
    - {between: [r5, r3], rtt: 8ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r5]}
      - {name: spare, at: [r4], batch: 5, jitter: 35ms}
viewers:
  - {at: [r4], join: 2.301s}
faults:
  - {do: lag, sources: {name: spare}, at: 13.847s, for: 25.421s, by: 950ms}
  - {do: take, sources: {name: spare}, at: 28.121s, to: r2}`)
}

func TestFourFaultsAtOnceOnSourcesWithNoClockAreMendedInTime(t *testing.T) {
	t.Parallel()
	knownbug.Always(t, `P2 at 14\.782s: .* came within 3s`)
	keepsThePromises(t, `
mesh:
  links:
    - {between: [r1, r0], rtt: 40ms}
    - {between: [r2, r1], rtt: 18ms}
channels:
  - path: news/one
    bitrate: 4.096kbit
    group: 2s
    frames: 4
    keyframe: 1
    sources:
      - {name: main, at: [r2], guessed: true}
      - {name: spare, at: [r1], skew: 83ms}
      - {name: third, at: [r0], guessed: true}
viewers:
  - {at: [r2], join: 1.034s}
faults:
  - {do: starve, relays: [r2], at: 11.782s, for: 3.023s, speed: 13%}
  - {do: slow, links: [[r2, r1]], at: 11.936s, for: 5.043s, by: 373ms}
  - {do: lag, sources: {name: main}, at: 11.936s, for: 12.379s, by: 5.039s}
  - {do: truncate, sources: {name: spare}, at: 12.102s}`)
}

func TestALinkThatIsJustTooSlowCarriesMostGroupsBesideEvents(t *testing.T) {
	t.Parallel()
	knownbug.Always(t, `P2 at .*: [7-9] of 15 groups came over a link that carries 90%`)
	keepsThePromises(t, `
events: true
mesh:
  links:
    - {between: [r1, r0], rtt: 4ms}
    - {between: [r2, r1], rtt: 12ms}
    - {between: [r5, r0], rtt: 6ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r2], cost: 2}
viewers:
  - {at: [r5], join: 7.125s}
faults:
  - {do: slow, links: [[r0, r5]], at: 12.331s, rate: 18.432kbit}`)
}

func TestAShortBudgetAtAColdEdgeKeepsASourceThatJustMeetsIt(t *testing.T) {
	t.Parallel()
	keepsThePromises(t, `
mesh:
  links:
    - {between: [r1, r0], rtt: 10ms}
    - {between: [r3, r0], rtt: 8ms}
    - {between: [r4, r3], rtt: 10ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r4]}
      - {name: spare, at: [r0], skew: 489ms}
viewers:
  - {at: [r0], join: 2.319s}
  - {at: [r1], join: 12.573s, budget: 2.8s}`)
}

func TestAShortBudgetKeepsATrailingSourceThatItHasFailedBackTo(t *testing.T) {
	t.Parallel()
	keepsThePromises(t, `
mesh:
  links:
    - {between: [r2, r0], rtt: 18ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r2], skew: 366ms}
      - {name: spare, at: [r2], cost: 2}
viewers:
  - {at: [r0], join: 585ms, budget: 2.6s}`)
}

func TestAShortBudgetKeepsATrailingSourceOfWholeGroups(t *testing.T) {
	t.Parallel()
	keepsThePromises(t, `
mesh:
  links:
    - {between: [r1, r0], rtt: 10ms}
    - {between: [r3, r1], rtt: 8ms}
    - {between: [r4, r0], rtt: 8ms}
channels:
  - path: news/one
    bitrate: 4.096kbit
    group: 2s
    frames: 4
    keyframe: 1
    sources:
      - {name: main, at: [r1], skew: 219ms, batch: 4}
      - {name: spare, at: [r4]}
viewers:
  - {at: [r4], join: 505ms}
  - {at: [r3], join: 7.906s, budget: 2.6s}`)
}
