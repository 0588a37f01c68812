package sim

import (
	"strings"
	"testing"

	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/knownbug"
)

func keepsThePromises(t *testing.T, text string) {
	t.Helper()
	if r, err := Run("scenario", text, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}

func TestTwoTracksKeepTheirSourceOnAnOverfullLink(t *testing.T) {
	t.Parallel()
	keepsThePromises(t, twoTracksOnAnOverfullLink)
}

func TestTwoTracksShareAnOverfullLink(t *testing.T) {
	t.Parallel()
	wantNoTrackStopped(t, strings.Replace(twoTracksOnAnOverfullLink, "36.864kbit", "36kbit", 1))
}

func TestAJoinersSecondTrackStartsOnAnOverfullLink(t *testing.T) {
	t.Parallel()
	knownbug.Sometimes(t, `a track stopped, with 1 signals`)
	for rate, join := range map[string]string{"34kbit": "28.1s", "32kbit": "28s", "27kbit": "27.9s"} {
		wantNoTrackStopped(t, strings.NewReplacer("36.864kbit", rate, "28.307s", join).Replace(twoTracksOnAnOverfullLink))
	}
}

func wantNoTrackStopped(t *testing.T, text string) {
	t.Helper()
	r := pass(t, text)
	if report := judge.Verdict(r.Plan, r.Record); report.Signals > 0 {
		t.Errorf("a track stopped, with %d signals", report.Signals)
	}
}

const twoTracksOnAnOverfullLink = `
mesh:
  links:
    - {between: [r1, r0], rtt: 12ms}
    - {between: [r2, r1], rtt: 4ms}
    - {between: [r3, r2], rtt: 24ms, jitter: 10ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r0], skew: 294ms, jitter: 10ms}
      - {name: spare, at: [r1]}
viewers:
  - {at: [r3], join: 28.307s}
faults:
  - {do: slow, links: [[r1, r2]], at: 3.397s, rate: 36.864kbit}
`

func TestALateSourceAndOneBehindAnOverfullLinkDoNotAlternate(t *testing.T) {
	t.Parallel()
	keepsThePromises(t, `
mesh:
  links:
    - {between: [r1, r0], rtt: 10ms}
    - {between: [r2, r0], rtt: 10ms}
    - {between: [r3, r2], rtt: 10ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 1s
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r1], skew: 103ms}
      - {name: spare, at: [r3]}
viewers:
  - {at: [r3], join: 2.814s}
faults:
  - {do: lag, sources: {name: spare}, at: 12.34s, by: 2.088s}
  - {do: slow, links: [[r0, r1]], at: 12.34s, rate: 18.432kbit}
`)
}

func TestAnOverfullLinkCarriesMostGroupsOfALoneStandby(t *testing.T) {
	t.Parallel()
	keepsThePromises(t, `
mesh:
  links:
    - {between: [r1, r0], rtt: 2ms}
    - {between: [r2, r0], rtt: 12ms}
    - {between: [r3, r1], rtt: 6ms}
    - {between: [r4, r3], rtt: 18ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r2], cost: 1}
viewers:
  - {at: [r4], join: 573ms}
faults:
  - {do: slow, links: [[r4, r3]], at: 13.442s, rate: 18.432kbit}
`)
}

func TestASourceWithNoClockPlaysAtOnceAfterManyReconnects(t *testing.T) {
	t.Parallel()
	knownbug.Sometimes(t, `P4 at .*playback did not return`)
	keepsThePromises(t, `
mesh:
  links:
    - {between: [r2, r0], rtt: 24ms}
channels:
  - path: news/one
    bitrate: 2.048kbit
    group: 2s
    frames: 2
    keyframe: 1
    sources:
      - {name: main, at: [r2], skew: 423ms, guessed: true, unstamped: true}
viewers:
  - {at: [r2], join: 2.404s}
faults:
  - {do: drop, sources: {name: main}, at: 11.816s, for: 4.677s}
  - {do: drop, sources: {name: main}, at: 23.821s, for: 3.374s}
  - {do: drop, sources: {name: main}, at: 28.777s, for: 2.322s}
  - {do: drop, sources: {name: main}, at: 33.798s, for: 1.605s}
  - {do: exit, sources: {name: main}, at: 14.272s, for: 6.958s}
`)
}

// The catalog's frame is half sent as a spare when its route becomes the only one.
func TestACatalogCrossesAnOverfullLinkAfterItsSourceMoves(t *testing.T) {
	t.Parallel()
	keepsThePromises(t, `
mesh:
  links:
    - {between: [r1, r0], rtt: 22ms}
    - {between: [r2, r1], rtt: 28ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 1s
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r0]}
viewers:
  - {at: [r1], join: 249ms}
  - {at: [r2], join: 26.774s}
faults:
  - {do: move, sources: {name: main}, at: 12.21s, to: r1}
  - {do: slow, links: [[r0, r1]], at: 12.229s, rate: 18.432kbit}
  - {do: move, sources: {name: main}, at: 14.235s, to: r2}
  - {do: move, sources: {name: main}, at: 14.22s, for: 123ms, to: r0}
`)
}

func TestPlaybackResumesInTimeWhenThreePathsSlowAtOnce(t *testing.T) {
	t.Parallel()
	keepsThePromises(t, `
mesh:
  links:
    - {between: [r1, r0], rtt: 8ms}
    - {between: [r2, r1], rtt: 8ms}
    - {between: [r3, r2], rtt: 2ms}
    - {between: [r4, r0], rtt: 10ms}
    - {between: [r5, r0], rtt: 4ms}
    - {between: [r6, r1], rtt: 8ms}
    - {between: [r4, r2], rtt: 6ms}
    - {between: [r4, r3], rtt: 6ms}
    - {between: [r0, r6], rtt: 12ms}
    - {between: [r6, r5], rtt: 8ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r1]}
      - {name: spare, at: [r5], batch: 5}
viewers:
  - {at: [r6], join: 213ms}
faults:
  - {do: slow, links: [[r6, r5]], at: 12.061s, for: 399ms, rate: 10.24kbit}
  - {do: slow, links: [[r5, r6]], at: 13.775s, for: 3.947s, rate: 10.24kbit}
  - {do: slow, links: [[r5, r0]], at: 13.867s, rate: 10.24kbit}
  - {do: slow, links: [[r1, r6]], at: 13.841s, for: 2.072s, rate: 1.024kbit}
`)
}

func TestPlaybackReturnsOverADetourAfterAnotherLinkWasOverfull(t *testing.T) {
	keepsThePromises(t, `
mesh:
  links:
    - {between: [r1, r0], rtt: 20ms}
    - {between: [r2, r1], rtt: 4ms}
    - {between: [r3, r0], rtt: 24ms}
    - {between: [r2, r0], rtt: 2ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 1s
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r3], cost: 2}
viewers:
  - {at: [r0], join: 851ms}
  - {at: [r1], join: 10.929s}
faults:
  - {do: slow, links: [[r0, r3]], at: 37.059s, for: 20.037s, rate: 10.24kbit}
  - {do: slow, links: [[r0, r2]], at: 31.127s, for: 3.072s, rate: 18.432kbit}
  - {do: slow, links: [[r1, r0]], at: 16.922s, rate: 1.024kbit}
`)
}
