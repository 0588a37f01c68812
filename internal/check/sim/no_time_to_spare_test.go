package sim

import (
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
)

func TestFaultsThatLeaveNoTimeToSpareBreakNoPromise(t *testing.T) {
	for name, c := range map[string]struct{ breach, text string }{
		"whole groups on 1.4 copies": {`P2 at .*no group that ended after the fault`, `
mesh:
  links:
    - {between: [r1, r0], rtt: 12ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r0], batch: 20}
viewers:
  - {at: [r1], join: 2.089s}
faults:
  - {do: slow, links: [[r1, r0]], at: 5.981s, rate: 32.517kbit}
`},
		"a failover of two tracks on 1.3 copies": {`P2 at .*audio: no group that ended after the fault`, `
mesh:
  links:
    - {between: [r1, r0], rtt: 22ms}
    - {between: [r2, r0], rtt: 30ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r0]}
      - {name: spare, at: [r1]}
viewers:
  - {at: [r2], join: 2.091s}
faults:
  - {do: slow, links: [[r2, r0]], at: 12.993s, for: 17.222s, by: 284ms}
  - {do: stall, sources: {name: main}, at: 12.993s}
  - {do: slow, links: [[r2, r0]], at: 6.301s, rate: 149.558kbit}
`},
		"a standby of whole groups on 2 copies": {`P2 at .*audio: no group that ended after the fault`, `
mesh:
  links:
    - {between: [r1, r0], rtt: 12ms}
    - {between: [r2, r1], rtt: 6ms}
    - {between: [r3, r2], rtt: 4ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r3], skew: 207ms, batch: 20}
      - {name: spare, at: [r0]}
viewers:
  - {at: [r1], join: 10.576s}
faults:
  - {do: slow, sources: {name: spare}, at: 13.972s, for: 9.058s}
  - {do: slow, links: [[r2, r1]], at: 5.803s, rate: 90.424kbit}
`},
		"the standby dies as a batch goes missing": {`P2 at .*no group that ended after the fault`, `
mesh:
  links:
    - {between: [r1, r0], rtt: 38ms}
    - {between: [r2, r0], rtt: 32ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r2], skew: 469ms, batch: 20}
      - {name: spare, at: [r1]}
viewers:
  - {at: [r2], join: 10.968s}
faults:
  - {do: truncate, sources: {name: main}, at: 11.225s, finish: true}
  - {do: kill, relays: [r1], at: 12.425s, for: 7.096s}
`},
		"a new source sends half a batch as the link slows": {`P2 at .*no group that ended after the fault`, `
mesh:
  links:
    - {between: [r2, r1], rtt: 8ms}
    - {between: [r3, r2], rtt: 10ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r1], skew: 35ms}
      - {name: spare, at: [r2], batch: 50}
viewers:
  - {at: [r3], join: 3.951s}
faults:
  - {do: slow, sources: {name: spare}, at: 3.977s, for: 3.389s}
  - {do: slow, links: [[r2, r3]], at: 5.993s, for: 1.937s, by: 338ms}
`},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.Always(t, c.breach)
			keepsThePromises(t, c.text)
		})
	}
}

// The tracks take turns by whole groups while they catch up, so each has waited long when its turn begins.
func TestAJoinersTwoTracksCatchUpOnANarrowLink(t *testing.T) {
	t.Parallel()
	keepsThePromises(t, `
mesh:
  links:
    - {between: [r1, r0], rtt: 2ms}
    - {between: [r3, r1], rtt: 20ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r0]}
viewers:
  - {at: [r3], join: 21.324s}
faults:
  - {do: slow, links: [[r1, r0]], at: 1.419s, rate: 125.185kbit}
`)
}

// The nearer edge has failed over when a viewer joins the one behind it.
func TestTwoEdgesBehindANarrowLinkDoNotFillItWithTwoSources(t *testing.T) {
	t.Parallel()
	knownbug.Always(t, `P2 at .*from r3.*skipped with no failover`)
	keepsThePromises(t, twoEdgesBehindANarrowLink)
}

const twoEdgesBehindANarrowLink = `
mesh:
  links:
    - {between: [r1, r0], rtt: 18ms}
    - {between: [r3, r1], rtt: 10ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: spare, at: [r0], skew: 362ms}
      - {name: third, at: [r0]}
viewers:
  - {at: [r1], join: 424ms}
  - {at: [r3], join: 24.627s}
faults:
  - {do: truncate, sources: {name: spare}, at: 11.741s, finish: true}
  - {do: slow, links: [[r1, r0]], at: 4.791s, rate: 98.043kbit}
`

// Both ways to the edge carry 90% of the channel.
func TestTwoOverfullPathsDoNotTakeTurns(t *testing.T) {
	t.Parallel()
	keepsThePromises(t, `
mesh:
  links:
    - {between: [r1, r0], rtt: 6ms}
    - {between: [r3, r1], rtt: 10ms}
    - {between: [r4, r0], rtt: 12ms}
    - {between: [r6, r0], cost: 100, rtt: 2ms}
    - {between: [r7, r6], rtt: 8ms}
    - {between: [r3, r6], rtt: 6ms}
    - {between: [r4, r7], rtt: 2ms}
    - {between: [r6, r5], rtt: 10ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r7], skew: 33ms}
      - {name: spare, at: [r4]}
viewers:
  - {at: [r4], join: 2.801s}
  - {at: [r5], join: 14.571s}
faults:
  - {do: slow, links: [[r0, r4]], at: 12.074s, rate: 18.432kbit}
  - {do: slow, links: [[r7, r6]], at: 11.927s, rate: 18.432kbit}
`)
}
