package sim

import (
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
)

func TestAJoinerOfAMisalignedPairWithNoClockGetsItsFirstCaption(t *testing.T) {
	knownbug.Always(t, `event lost at .* caption 78`)
	if r, err := Run("scenario", `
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
  - {do: slow, sources: {name: spare}, at: 18.796s, for: 3.351s, then: jump}`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}

func TestTheFirstCaptionOfARestartedStockSourceOfWholeGroupsComes(t *testing.T) {
	knownbug.Always(t, `event lost at .* caption 114`)
	if r, err := Run("scenario", `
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
  - {do: power-off, relays: [r2], at: 25.971s}`, nil); err != nil || r.Breach != nil {
		t.Error(err, r.Breach)
	}
}
