package sim

import (
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
)

// losesNoEvent allows none of the losses that the judge excuses.
func losesNoEvent(t *testing.T, text string) {
	if r := pass(t, text); r.ExcusedEvents > 0 {
		t.Errorf("events lost: %d", r.ExcusedEvents)
	}
}

func TestACaptionFromBeyondACutComesWithItsPictures(t *testing.T) {
	losesNoEvent(t, `
events: true
mesh:
  links:
    - {between: [r1, r0], rtt: 40ms}
    - {between: [r2, r1], rtt: 30ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r0], skew: 342ms}
      - {name: spare, at: [r2]}
viewers:
  - {at: [r1], join: 2.932s}
faults:
  - {do: isolate, relays: [r0], at: 15.244s, for: 11.293s}
  - {do: stall, sources: {name: spare}, at: 23.182s, for: 1.915s, then: jump}`)
}

func TestACaptionComesWithItsPicturesThoughItsEdgeThenPauses(t *testing.T) {
	knownbug.Always(t, `events lost: [12]\b`)
	losesNoEvent(t, `
events: true
mesh:
  links:
    - {between: [r2, r1], rtt: 12ms}
channels:
  - path: news/one
    bitrate: 4.096kbit
    group: 500ms
    frames: 1
    keyframe: 1
    sources:
      - {name: main, at: [r1], skew: 494ms}
      - {name: spare, at: [r2]}
viewers:
  - {at: [r2], join: 1.255s}
faults:
  - {do: pause, relays: [r2], at: 4.878s, for: 3.77s}`)
}
