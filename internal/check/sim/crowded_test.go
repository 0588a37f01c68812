package sim

import "testing"

// A source that sends whole groups skips one, and the edge is starved just as it is due.
func TestAStarvedEdgeResumesInTimeAfterABatchingSourceSkipsAGroup(t *testing.T) {
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r3, r0], rtt: 10ms}
    - {between: [r1, r3], rtt: 24ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r1], batch: 50}
      - {name: spare, at: [r0]}
viewers:
  - {at: [r1], join: 2.498s}
faults:
  - {do: stall, sources: {name: main, track: video}, at: 8.025s, for: 139ms, then: jump}
  - {do: starve, relays: [r1], at: 10.011s, for: 26.394s, speed: 13%}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}

// Each source stops offering the track in turn, and the link to the standby has lengthened.
func TestAChannelIsNotWithdrawnWhileAStandbyThatIsBackHasAGroup(t *testing.T) {
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r1, r0], rtt: 32ms}
    - {between: [r2, r0], rtt: 4ms}
    - {between: [r2, r1], rtt: 24ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r2], skew: 374ms}
      - {name: spare, at: [r1], batch: 20}
viewers:
  - {at: [r2], join: 15.954s}
faults:
  - {do: omit, sources: {name: spare, track: video}, at: 15.994s, for: 7.378s}
  - {do: slow, links: [[r2, r1]], at: 20.008s, for: 10.225s, by: 216ms}
  - {do: omit, sources: {name: main, track: video}, at: 21.981s, for: 4.44s}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}

// Both ingresses drain, one after the other.
func TestThreeSourcesSettleAfterTwoDrains(t *testing.T) {
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r1, r0], rtt: 8ms}
    - {between: [r4, r2], rtt: 2ms}
    - {between: [r0, r4], rtt: 12ms}
channels:
  - path: news/one
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r1], skew: 414ms}
      - {name: spare, at: [r2], skew: 379ms}
      - {name: third, at: [r2]}
viewers:
  - {at: [r0], join: 193ms}
faults:
  - {do: drain, relays: [r2], at: 12.314s, for: 1.061s}
  - {do: drain, relays: [r1], at: 14.003s}
  - {do: truncate, sources: {name: main}, at: 14.297s}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}

// The last change of source comes long after the last fault.
func TestSourcesSettleLongAfterTheLastFault(t *testing.T) {
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r1, r0], rtt: 38ms}
    - {between: [r2, r1], rtt: 10ms}
channels:
  - path: news/one
    bitrate: 40.96kbit
    group: 500ms
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r2], skew: 500ms, jitter: 10ms}
      - {name: spare, at: [r0], batch: 2, jitter: 35ms}
viewers:
  - {at: [r2], join: 2.292s}
  - {at: [r1], join: 23.517s}
  - {at: [r0], join: 1.411s, budget: 10s}
faults:
  - {do: slow, links: [[r0, r1]], at: 1.933s, rate: 36.864kbit}
  - {do: slow, links: [[r2, r1]], at: 2.02s, rate: 36.864kbit}
  - {do: drop, sources: {name: spare}, at: 1.933s, for: 4.182s}
  - {do: drop, sources: {name: spare}, at: 8.419s, for: 3.747s}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}

// Each source is behind a link that carries 90% of it, and sheds a group now and then.
func TestViewersBehindTwoLinksThatAreTooNarrowSettleOnOne(t *testing.T) {
	t.Parallel()
	pass(t, `
mesh:
  links:
    - {between: [r1, r0], cost: 2, rtt: 4ms, jitter: 10ms}
    - {between: [r2, r1], cost: 1, jitter: 10ms}
    - {between: [r3, r0], cost: 1, rtt: 6ms, jitter: 10ms}
    - {between: [r4, r3], cost: 1, rtt: 12ms, jitter: 10ms}
    - {between: [r5, r2], cost: 1, rtt: 8ms, jitter: 10ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r5], cost: 2, skew: 214ms, guessed: true, batch: 5, jitter: 35ms}
      - {name: spare, at: [r3], cost: 2, batch: 5}
      - {name: third, at: [r5], cost: 2, skew: 165ms}
viewers:
  - {at: [r4], join: 2.47s}
  - {at: [r5], join: 2.092s, budget: 10s}
  - {at: [r2], join: 24.126s}
faults:
  - {do: slow, links: [[r0, r3]], at: 15.989s, rate: 18.432kbit}
  - {do: slow, links: [[r2, r5]], at: 16.135s, rate: 18.432kbit}
  - {do: truncate, sources: {name: main}, at: 13.255s, finish: true}
  - {do: reprice, links: [[r5, r2]], at: 18.099s, for: 4.31s, cost: 3}
  - {do: reprice, links: [[r1, r2]], at: 24.162s, for: 756ms, cost: 3}
  - {do: truncate, sources: {name: spare}, at: 30.229s, finish: true}`)
}

// The source sends its open group again at the new relay, 2 s late. An edge's word of that comes after the next group has begun on time.
func TestALagIsTakenBackWhenASourceThatMovedHasCaughtUp(t *testing.T) {
	t.Parallel()
	pass(t, `
mesh:
  links:
    - {between: [r1, r0], rtt: 12ms}
    - {between: [r2, r0], rtt: 26ms, jitter: 2ms}
    - {between: [r3, r2], rtt: 24ms, jitter: 2ms}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r1], url: true, unstamped: true}
viewers:
  - {at: [r0], join: 2.191s}
  - {at: [r3], join: 3.662s}
faults:
  - {do: move, sources: {name: main}, at: 51.937s, to: r3}`)
}
