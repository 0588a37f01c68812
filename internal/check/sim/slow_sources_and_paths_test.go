package sim

import (
	"path"
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
)

func TestAPairBehindOneOverfullLinkDoesNotFlap(t *testing.T) {
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r1, r0], rtt: 20ms}
    - {between: [r2, r0]}
    - {between: [r3, r1], rtt: 2ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r3], batch: 2}
      - {name: spare, at: [r3], cost: 1}
viewers:
  - {at: [r2], join: 1.049s}
  - {at: [r1], join: 14.66s, budget: 10s}
faults:
  - {do: slow, links: [[r1, r3]], at: 21.269s, rate: 36.864kbit}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}

func TestASourceOfFewFramesThatLagsTwiceAndDropsOutIsServedAgain(t *testing.T) {
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r2, r1], rtt: 10ms}
channels:
  - path: news/one
    bitrate: 4.096kbit
    group: 2s
    frames: 4
    keyframe: 1
    sources:
      - {name: main, at: [r2], guessed: true}
      - {name: spare, at: [r1], skew: 352ms, guessed: true}
viewers:
  - {at: [r1], join: 2.124s}
faults:
  - {do: lag, sources: {name: spare}, at: 7.968s, for: 4.437s, by: 8.143s}
  - {do: lag, sources: {name: spare}, at: 12.018s, for: 6.624s, by: 4.089s}
  - {do: drop, sources: {name: main}, at: 14.591s, for: 12.226s}
  - {do: drop, sources: {name: spare}, at: 11.457s, for: 807ms}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}

func TestAYoungTrackOfTwoFramesFindsAThirdPathInTime(t *testing.T) {
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r1, r0], rtt: 6ms}
    - {between: [r2, r0], rtt: 2ms}
    - {between: [r3, r2]}
    - {between: [r4, r1], rtt: 12ms}
    - {between: [r5, r2], rtt: 4ms}
    - {between: [r2, r4], cost: 5, rtt: 2ms}
    - {between: [r0, r4], cost: 100, rtt: 12ms}
    - {between: [r1, r3], cost: 100, rtt: 14ms}
channels:
  - path: news/one
    bitrate: 2.048kbit
    group: 2s
    frames: 2
    keyframe: 1
    sources:
      - {name: main, at: [r5], guessed: true}
viewers:
  - {at: [r0], join: 1.981s}
faults:
  - {do: slow, links: [[r0, r1]], at: 3.666s, rate: 1.024kbit}
  - {do: cut, links: [[r2, r0]], at: 3.49s, for: 5.343s}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}

func TestASourceOfWholeGroupsIsServedFromItsFirstAfterARenumbering(t *testing.T) {
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r1, r0], rtt: 26ms, jitter: 10ms}
    - {between: [r2, r1], rtt: 10ms, jitter: 10ms}
    - {between: [r3, r0], cost: 100, rtt: 4ms, jitter: 10ms}
    - {between: [r0, r2], free: true, rtt: 20ms}
    - {between: [r2, r3], rtt: 20ms, jitter: 10ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r3], guessed: true, batch: 20}
viewers:
  - {at: [r1], join: 1.641s}
  - {at: [r2], join: 23.958s}
  - {at: [r0], join: 8.776s, leave: 10.049s, budget: 3.5s}
faults:
  - {do: reprice, links: [[r1, r0]], at: 12.279s, for: 3.776s}
  - {do: cut, links: [[r0, r1]], at: 20.828s}
  - {do: drain, relays: [r1], at: 22.326s, for: 411ms}
  - {do: renumber, sources: {name: main}, at: 22.613s, for: 815ms, offset: 20000000}
  - {do: cut, links: [[r0, r2]], at: 22.871s, for: 20.91s}
  - {do: renumber, sources: {name: main}, at: 25.482s, for: 3.113s}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}

func TestASlowSourceIsLeftInTimeBehindALinkThatWasNarrow(t *testing.T) {
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r1, r0], rtt: 16ms}
    - {between: [r3, r0], rtt: 2ms}
    - {between: [r4, r3], jitter: 2ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r0]}
      - {name: spare, at: [r1], batch: 5}
viewers:
  - {at: [r4], join: 377ms}
faults:
  - {do: slow, links: [[r3, r4]], at: 8.072s, for: 4.102s, rate: 18.432kbit}
  - {do: slow, sources: {name: spare}, at: 34.088s, for: 20.096s}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}

func TestAStarvedEdgeLeavesItsOwnLateSource(t *testing.T) {
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r1, r0], rtt: 26ms, jitter: 10ms}
    - {between: [r2, r0], cost: 5, rtt: 14ms}
    - {between: [r3, r0], free: true, rtt: 6ms, jitter: 10ms}
    - {between: [r3, r2], rtt: 22ms}
    - {between: [r1, r3], free: true, rtt: 26ms, jitter: 10ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r1], cost: 2, batch: 5, jitter: 35ms}
      - {name: spare, at: [r3], jitter: 35ms}
viewers:
  - {at: [r1], join: 2.784s}
  - {at: [r0], join: 29.473s, budget: 3.5s}
  - {at: [r3], join: 24.335s, leave: 34.105s}
faults:
  - {do: slow, links: [[r3, r1]], at: 13.907s, for: 818ms, rate: 46.08kbit}
  - {do: drop, sources: {name: main}, at: 14.666s, for: 550ms}
  - {do: starve, relays: [r3], at: 14.666s, for: 29.927s, speed: 13%}
  - {do: lag, sources: {name: spare}, at: 16.041s, for: 23.02s, by: 908ms}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}

// The link recovers while nothing is waiting at it, so it shows no room.
func TestASlowSourceIsLeftInTimeBehindALinkThatRecoveredUnseen(t *testing.T) {
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r1, r0], rtt: 16ms}
    - {between: [r3, r0], rtt: 2ms}
    - {between: [r4, r3]}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r0]}
      - {name: spare, at: [r1], batch: 5}
viewers:
  - {at: [r4], join: 377ms}
faults:
  - {do: slow, links: [[r3, r4]], at: 9.429s, for: 4.102s, rate: 18.432kbit}
  - {do: slow, sources: {name: spare}, at: 34.088s, for: 20.096s}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}

// The source still changes three times at a few phases of the next test's scenario.
func TestTwoEdgesBehindAnOverfullLinkSettleAtEveryPhase(t *testing.T) {
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r1, r0], rtt: 20ms}
    - {between: [r2, r0]}
    - {between: [r3, r1], rtt: 2ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r3]}
      - {name: spare, at: [r3]}
viewers:
  - {at: [r2], join: 895ms}
  - {at: [r1], join: 14.898s, budget: 10s}
faults:
  - {do: slow, links: [[r1, r3]], at: 21.012s, rate: 36.864kbit}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}

func TestTwoEdgesBehindAnOverfullLinkSettleBeforeItSheds(t *testing.T) {
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r1, r0], rtt: 20ms}
    - {between: [r2, r0]}
    - {between: [r3, r1], rtt: 2ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r3]}
      - {name: spare, at: [r3]}
viewers:
  - {at: [r2], join: 895ms}
  - {at: [r1], join: 14.898s, budget: 10s}
faults:
  - {do: slow, links: [[r1, r3]], at: 21.991s, rate: 36.864kbit}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}

// The best path is cut and the next is slow as the first viewer joins.
func TestAJoinerOfTwoFramesFindsAThirdPathInTime(t *testing.T) {
	t.Run("3.865s", joinTwoFrames)
	t.Run("3.9s", joinTwoFrames)
}

// joinTwoFrames has its viewer join at the time that names the test.
func joinTwoFrames(t *testing.T) {
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r1, r0], rtt: 6ms}
    - {between: [r2, r0], rtt: 2ms}
    - {between: [r3, r2]}
    - {between: [r4, r1], rtt: 12ms}
    - {between: [r5, r2], rtt: 4ms}
    - {between: [r2, r4], cost: 5, rtt: 2ms}
    - {between: [r0, r4], cost: 100, rtt: 12ms}
    - {between: [r1, r3], cost: 100, rtt: 14ms}
channels:
  - path: news/one
    bitrate: 2.048kbit
    group: 2s
    frames: 2
    keyframe: 1
    sources:
      - {name: main, at: [r5], guessed: true}
viewers:
  - {at: [r0], join: `+path.Base(t.Name())+`}
faults:
  - {do: slow, links: [[r0, r1]], at: 3.666s, rate: 1.024kbit}
  - {do: cut, links: [[r2, r0]], at: 3.125s, for: 5.343s}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}

// The link has recovered, but no group has been whole since it shed.
func TestASlowSourceIsLeftInTimeJustAfterALinkHasShed(t *testing.T) {
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r3, r2], rtt: 16ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r3]}
      - {name: spare, at: [r2], batch: 10}
viewers:
  - {at: [r2], join: 2.793s}
faults:
  - {do: move, sources: {name: spare}, at: 15.21s, to: r3}
  - {do: slow, links: [[r2, r3]], at: 15.928s, for: 4.022s, rate: 2.56kbit}
  - {do: slow, sources: {name: spare}, at: 22.152s, for: 9.343s}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}

// The only source cuts a group, and the path fails silently as the next ends, behind a link that has slowed.
func TestASilentCutAfterACutGroupOnASlowedLinkIsMendedInTime(t *testing.T) {
	knownbug.Always(t, `no group that ended after the fault`)
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r1, r0], rtt: 2ms}
    - {between: [r2, r1], rtt: 14ms}
    - {between: [r3, r2], rtt: 12ms}
    - {between: [r0, r2], rtt: 24ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r1], skew: 85ms}
viewers:
  - {at: [r3], join: 1.916s}
faults:
  - {do: slow, links: [[r2, r3]], at: 11.992s, for: 9.272s, by: 357ms}
  - {do: truncate, sources: {name: main}, at: 13.989s}
  - {do: cut, links: [[r2, r1]], at: 15.961s}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}

// The cheaper source has been 1.4 s late for long enough to be the live edge, when the other returns on time.
func TestALateSourceThatBecameTheLiveEdgeIsLeftInTime(t *testing.T) {
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r1, r0], rtt: 2ms}
    - {between: [r2, r1], rtt: 10ms}
    - {between: [r3, r0], rtt: 16ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r2], skew: 380ms}
      - {name: spare, at: [r3]}
viewers:
  - {at: [r2], join: 1.277s}
faults:
  - {do: stall, sources: {name: spare}, at: 10.357s, for: 27.973s}
  - {do: lag, sources: {name: main}, at: 10.693s, by: 1.058s}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}

// Without timestamps, this arrives just as a still picture with a mute does.
func TestSoundThatIsCutAndFallsBehindWithItsVideoIsOld(t *testing.T) {
	knownbug.Always(t, `P3 at .*audio: group .* was delivered at the age of 12`)
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r4, r0], rtt: 6ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r4], guessed: true, unstamped: true}
viewers:
  - {at: [r4], join: 2.21s}
faults:
  - {do: lag, sources: {name: main}, at: 13.662s, by: 11.734s}
  - {do: truncate, sources: {name: main}, at: 13.662s, finish: true}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}

// Both paths are too slow. The second recovers just after it was tried, and carries nothing that could show it.
func TestAPathThatRecoveredUnseenIsTriedAgainInTime(t *testing.T) {
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r1, r0], rtt: 6ms}
    - {between: [r2, r0], rtt: 6ms}
    - {between: [r4, r2], rtt: 16ms}
    - {between: [r5, r4]}
    - {between: [r1, r5], rtt: 4ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r5]}
viewers:
  - {at: [r1], join: 12.801s}
faults:
  - {do: slow, links: [[r2, r0]], at: 22.136s, for: 20.088s, rate: 18.432kbit}
  - {do: stall, sources: {name: main, track: video}, at: 22.349s, for: 25.864s}
  - {do: slow, links: [[r1, r5]], at: 27.43s, rate: 10.24kbit}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}
