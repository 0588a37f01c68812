package sim

import (
	"testing"
)

// The sweeps with events and mixed sources found these.

func TestAJoinerOfAMisalignedPairWithNoClockGetsItsFirstCaption(t *testing.T) {
	pass(t, `
events: true
mesh:
  links:
    - {between: [r2, r1]}
    - {between: [r4, r2]}
    - {between: [r7, r2], rtt: 2ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r4], guessed: true}
      - {name: spare, at: [r2], guessed: true}
viewers:
  - {at: [r1], join: 594ms}
  - {at: [r7], join: 23.247s}
faults:
  - {do: renumber, sources: {name: main}, at: 10.586s}
  - {do: slow, sources: {name: spare}, at: 18.796s, for: 3.351s, then: jump}`)
}

func TestTheFirstCaptionOfARestartedStockSourceOfWholeGroupsComes(t *testing.T) {
	pass(t, `
events: true
mesh:
  links:
    - {between: [r1, r0], rtt: 8ms}
    - {between: [r2, r0], rtt: 6ms}
    - {between: [r3, r2], rtt: 10ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r3]}
      - {name: spare, at: [r0], skew: 494ms, url: true, batch: 50}
viewers:
  - {at: [r1], join: 1.143s}
faults:
  - {do: kill, sources: {name: spare}, at: 25.971s, for: 8.347s}
  - {do: power-off, relays: [r2], at: 25.971s}`)
}

func TestACaptionFromAnOutageOfASourceWithNoClockComesAfterIt(t *testing.T) {
	pass(t, `
events: true
mesh:
  links:
    - {between: [r1, r0], rtt: 10ms}
    - {between: [r3, r0], rtt: 6ms}
    - {between: [r5, r1], rtt: 6ms}
channels:
  - path: news/one
    bitrate: 4.096kbit
    group: 2s
    frames: 4
    keyframe: 1
    sources:
      - {name: spare, at: [r3], guessed: true}
viewers:
  - {at: [r5], join: 2.486s}
faults:
  - {do: power-off, relays: [r0], at: 12.645s, for: 6.875s}`)
}

func TestEventsThatANewCountSendsAgainComeOnce(t *testing.T) {
	pass(t, `
events: true
mesh:
  links:
    - {between: [r1, r0], rtt: 14ms}
    - {between: [r2, r0], rtt: 14ms}
    - {between: [r3, r2], rtt: 6ms}
    - {between: [r1, r3], rtt: 16ms}
    - {between: [r1, r2], rtt: 8ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r2], guessed: true}
viewers:
  - {at: [r0], join: 1.674s}
faults:
  - {do: power-off, relays: [r2], at: 13.395s, for: 1.829s}
  - {do: renumber, sources: {name: main}, at: 15.775s, for: 2.964s}`)
}

func TestStateDoesNotGoBackBesideASourceOfUnstampedBatches(t *testing.T) {
	pass(t, `
events: true
mesh:
  links:
    - {between: [r1, r0], rtt: 8ms, jitter: 2ms}
    - {between: [r2, r0], cost: 5, rtt: 6ms, jitter: 2ms}
    - {between: [r3, r0], rtt: 6ms, jitter: 2ms}
    - {between: [r4, r2], rtt: 4ms, jitter: 2ms}
    - {between: [r5, r0], rtt: 10ms}
    - {between: [r2, r3], cost: 5, rtt: 6ms, jitter: 2ms}
    - {between: [r4, r0], rtt: 2ms, jitter: 2ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r0], guessed: true, unstamped: true, batch: 10, jitter: 10ms}
      - {name: spare, at: [r3], skew: 294ms, guessed: true, jitter: 35ms}
viewers:
  - {at: [r2], join: 2.095s}
faults:
  - {do: omit, sources: {name: spare, track: video}, at: 11.559s, for: 448ms}
  - {do: cut, links: [[r0, r4]], at: 12.193s, for: 2.386s}
  - {do: exit, sources: {name: main}, at: 12.193s, for: 253ms}`)
}

func TestTheFirstCueOfWhicheverCountIsChosenComes(t *testing.T) {
	pass(t, `
events: true
mesh:
  links:
    - {between: [r1, r0], rtt: 14ms}
    - {between: [r2, r1], rtt: 22ms}
    - {between: [r3, r0], rtt: 12ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r3], url: true}
      - {name: spare, at: [r2], batch: 10}
viewers:
  - {at: [r2], join: 15.864s}
faults:
  - {do: renumber, sources: {name: spare}, at: 10.657s, for: 23.587s, offset: 5000000}
  - {do: renumber, sources: {name: main}, at: 11.28s}`)
}

func TestStateDoesNotGoBackWhenAPausedIngressLosesItsSource(t *testing.T) {
	pass(t, `
events: true
mesh:
  links:
    - {between: [r2, r1], rtt: 4ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 1s
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r1], skew: 428ms, guessed: true}
      - {name: spare, at: [r2]}
viewers:
  - {at: [r2], join: 525ms}
faults:
  - {do: pause, relays: [r2], at: 11.617s, for: 7.622s}
  - {do: exit, sources: {name: spare}, at: 12.805s, for: 82ms}`)
}

func TestCaptionsThatASlowLinkHeldBackAreNotOvertaken(t *testing.T) {
	pass(t, `
events: true
mesh:
  links:
    - {between: [r1, r0], rtt: 6ms}
    - {between: [r2, r1], rtt: 12ms}
    - {between: [r3, r0], rtt: 6ms}
    - {between: [r4, r3]}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r3], guessed: true}
      - {name: spare, at: [r4], url: true}
viewers:
  - {at: [r2], join: 2.919s}
faults:
  - {do: slow, links: [[r0, r1]], at: 10.616s, for: 16.313s, rate: 1.024kbit}`)
}

func TestAPartnersCueIsNotRepeatedAfterARenumbering(t *testing.T) {
	pass(t, `
events: true
mesh:
  links:
    - {between: [r2, r0], rtt: 8ms}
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
  - {at: [r0], join: 728ms}
faults:
  - {do: renumber, sources: {name: main}, at: 22.925s, for: 27.084s, offset: 10000000}
  - {do: drop, sources: {name: spare}, at: 51.151s, for: 1.358s}
  - {do: stall, sources: {name: spare, track: video}, at: 29.351s, for: 26.032s}`)
}

func TestACueOfASourceThatHasMovedComesOnceToAJoiner(t *testing.T) {
	pass(t, `
events: true
mesh:
  links:
    - {between: [r1, r0], rtt: 20ms}
    - {between: [r3, r2], rtt: 14ms}
    - {between: [r3, r1], rtt: 2ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r3], skew: 463ms, guessed: true}
      - {name: spare, at: [r3], url: true}
viewers:
  - {at: [r0], join: 1.072s}
  - {at: [r3], join: 14.177s}
faults:
  - {do: move, sources: {name: main}, at: 13.454s, for: 974ms, to: r2}`)
}

func TestTheCuesOfAStandbyWithNoPicturesRenumberNobody(t *testing.T) {
	pass(t, `
events: true
mesh:
  links:
    - {between: [r1, r0], rtt: 14ms, jitter: 10ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r1], guessed: true}
      - {name: spare, at: [r1], url: true}
viewers:
  - {at: [r0], join: 815ms}
faults:
  - {do: renumber, sources: {name: main}, at: 13.144s}
  - {do: exit, sources: {name: spare}, at: 13.507s, for: 9.085s}
  - {do: stall, sources: {name: spare, track: video}, at: 16.427s}`)
}

func TestStateDoesNotGoBackAtAFailoverJustAfterAPause(t *testing.T) {
	pass(t, `
events: true
mesh:
  links:
    - {between: [r5, r2], cost: 5, rtt: 12ms}
    - {between: [r1, r5], rtt: 4ms}
    - {between: [r4, r5], rtt: 4ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r1]}
      - {name: spare, at: [r2], skew: 255ms}
viewers:
  - {at: [r4], join: 2.664s}
faults:
  - {do: pause, relays: [r1], at: 13.172s, for: 780ms}`)
}

func TestTheFirstCaptionAfterARenumberingComes(t *testing.T) {
	if r, err := Run("scenario", `
events: true
mesh:
  links:
    - {between: [r3, r0], rtt: 10ms}
channels:
  - path: news/one
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r3], guessed: true}
      - {name: spare, at: [r0], skew: 436ms}
viewers:
  - {at: [r0], join: 26.14s}
faults:
  - {do: drop, sources: {name: main}, at: 24.671s, for: 3.89s}
  - {do: renumber, sources: {name: spare}, at: 17.389s, for: 20.017s}`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}

func TestACueOfANewCountsFirstGroupComesBesideAStalledSource(t *testing.T) {
	if r, err := Run("scenario", `
events: true
mesh:
  links:
    - {between: [r1, r0], rtt: 8ms}
    - {between: [r2, r0], rtt: 4ms}
    - {between: [r3, r0], rtt: 2ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r2], skew: 458ms, guessed: true}
      - {name: spare, at: [r3], guessed: true}
viewers:
  - {at: [r1], join: 1.718s}
faults:
  - {do: stall, sources: {name: main, track: video}, at: 14.063s}
  - {do: renumber, sources: {name: spare}, at: 14.129s}`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}

// The standby's first pictures come at once, so that for a moment its captions seem as old as the main source's last.
func TestAReturningStandbysCaptionsAreNotTakenForEarlierOnes(t *testing.T) {
	pass(t, `
events: true
mesh:
  links:
    - {between: [r2, r0], rtt: 8ms}
    - {between: [r6, r0], rtt: 12ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r6], guessed: true}
      - {name: spare, at: [r2], skew: 466ms, url: true, batch: 20}
viewers:
  - {at: [r2], join: 1.689s}
faults:
  - {do: exit, sources: {name: spare}, at: 13.345s, for: 8.816s}
  - {do: kill, sources: {name: main}, at: 22.302s, for: 4.635s}`)
}

// The main source's new count is two behind the standby's, so its events are dated 2 s early.
func TestCaptionsThatComeTogetherUnderOneNumberAreOneWhateverTheirDates(t *testing.T) {
	pass(t, `
events: true
mesh:
  links:
    - {between: [r1, r0], rtt: 18ms}
    - {between: [r2, r0], rtt: 2ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 1s
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r2]}
      - {name: spare, at: [r1], guessed: true}
viewers:
  - {at: [r2], join: 6.193s}
faults:
  - {do: renumber, sources: {name: spare}, at: 3.595s}
  - {do: drop, sources: {name: main}, at: 4.261s, for: 975ms}
  - {do: renumber, sources: {name: main}, at: 5.273s, for: 6.24s}`)
}

func TestCuesComeFromAStockSourceThatMovesAndRestartsItsCountTwice(t *testing.T) {
	pass(t, `
events: true
mesh:
  links:
    - {between: [r1, r0], rtt: 2ms}
    - {between: [r2, r0], rtt: 2ms}
    - {between: [r3, r2], rtt: 4ms}
channels:
  - path: news/one
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r3], url: true}
viewers:
  - {at: [r0], join: 2.391s}
faults:
  - {do: renumber, sources: {name: main}, at: 17.229s, for: 5.932s}
  - {do: renumber, sources: {name: main}, at: 24.494s}
  - {do: move, sources: {name: main}, at: 17.41s, for: 1.196s, to: r1}`)
}

func TestAStandbyThatReturnsAtARenumberingRepeatsNoCaption(t *testing.T) {
	pass(t, `
events: true
mesh:
  links:
    - {between: [r1, r0], rtt: 14ms}
    - {between: [r3, r0], rtt: 20ms}
    - {between: [r2, r0], rtt: 16ms, jitter: 10ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 1s
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r0], url: true, jitter: 35ms}
      - {name: spare, at: [r2], skew: 362ms}
viewers:
  - {at: [r0], join: 894ms}
  - {at: [r2], join: 16.817s}
faults:
  - {do: pause, relays: [r2], at: 13.102s, for: 6.126s}
  - {do: drain, relays: [r0], at: 22.796s, for: 2.187s}
  - {do: kill, relays: [r2], at: 20.231s, for: 24.719s}
  - {do: renumber, sources: {name: main}, at: 45.004s, for: 1.105s, offset: 165000000}`)
}

func TestAStandbyThatComesBackByANewRouteRepeatsNoCaption(t *testing.T) {
	pass(t, `
events: true
mesh:
  links:
    - {between: [r1, r0], rtt: 4ms}
    - {between: [r2, r1], rtt: 10ms}
    - {between: [r3, r0], rtt: 2ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 1s
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r3], url: true}
      - {name: spare, at: [r2], skew: 388ms, guessed: true}
viewers:
  - {at: [r2], join: 1.519s}
faults:
  - {do: move, sources: {name: main}, at: 12.373s, for: 877ms, to: r1}
  - {do: move, sources: {name: spare}, at: 12.923s, for: 3.207s, to: r1}`)
}
