package sim

import "testing"

// Two paths share a link that carries 90% of the channel.
func TestALinkThatIsJustTooSlowBringsItsShareOfGroups(t *testing.T) {
	t.Parallel()
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r1, r0], rtt: 6ms}
    - {between: [r2, r1], rtt: 12ms}
    - {between: [r3, r1], rtt: 4ms}
    - {between: [r6, r0], rtt: 6ms}
    - {between: [r7, r3], rtt: 4ms}
    - {between: [r2, r7], rtt: 10ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r2]}
viewers:
  - {at: [r6], join: 2.483s}
faults:
  - {do: slow, links: [[r1, r0]], at: 13.647s, rate: 18.432kbit}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}

// The link carries half of a source of whole groups, for 2 s.
func TestALinkThatHasHealedShedsNoMoreGroups(t *testing.T) {
	t.Parallel()
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r4, r1], rtt: 6ms}
    - {between: [r5, r4]}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: spare, at: [r1], skew: 134ms, batch: 50, jitter: 35ms}
viewers:
  - {at: [r5], join: 9.209s}
faults:
  - {do: slow, links: [[r5, r4]], at: 30.088s, for: 1.995s, rate: 25.6kbit}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}

// A link further up carries 5% of the channel, and the only source has restarted twice.
func TestAJoinerFarBehindAChokedLinkIsToldOfTheCatalogInTime(t *testing.T) {
	t.Parallel()
	if r, err := Run("scenario", `
mesh:
  links:
    - {between: [r1, r0], rtt: 2ms}
    - {between: [r2, r1], rtt: 34ms}
channels:
  - path: news/one
    bitrate: 4.096kbit
    group: 2s
    frames: 4
    keyframe: 1
    sources:
      - {name: main, at: [r0]}
viewers:
  - {at: [r2], join: 25.631s}
faults:
  - {do: kill, sources: {name: main}, at: 10.153s, for: 91ms}
  - {do: slow, links: [[r1, r0]], at: 12.814s, rate: 0.2048kbit}
  - {do: kill, sources: {name: main}, at: 14.665s, for: 2.69s}
`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}
