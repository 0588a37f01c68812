package sim

import (
	"testing"

	"github.com/hitless/hitless/internal/check/drill/scenario"
	"github.com/hitless/hitless/internal/core/lineup"
)

func mustStay(t *testing.T, text string) {
	t.Helper()
	draft, err := scenario.Draft(text)
	if err != nil {
		t.Fatal(err)
	}
	if n := failbacks(t, draft, lineup.Entry{Manual: true}); n > 0 {
		t.Errorf("%d subscriptions failed back", n)
	}
}

func TestAFailoverAsACutHealsLastsUnderManualFailback(t *testing.T) {
	mustStay(t, `
mesh:
  links:
    - {between: [r1, r0], free: true, rtt: 20ms, jitter: 2ms}
    - {between: [r2, r1], cost: 1, rtt: 18ms, jitter: 2ms}
    - {between: [r3, r2], cost: 1, rtt: 18ms, jitter: 2ms}
    - {between: [r0, r3], cost: 1, rtt: 2ms, jitter: 2ms}
    - {between: [r2, r0], cost: 1, rtt: 14ms, jitter: 2ms}
    - {between: [r1, r3], cost: 100, rtt: 6ms, jitter: 2ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r3], cost: 1}
      - {name: spare, at: [r1], skew: 445ms, jitter: 35ms}
viewers:
  - {at: [r2], join: 2.72s}
  - {at: [r3], join: 12.939s}
faults:
  - {do: isolate, relays: [r2], at: 11.515s, for: 1.332s}
`)
}

func TestAFailoverPastASlowLinkLastsUnderManualFailback(t *testing.T) {
	mustStay(t, `
mesh:
  links:
    - {between: [r1, r0], cost: 2, rtt: 12ms, jitter: 2ms}
    - {between: [r2, r0], cost: 1, rtt: 10ms, jitter: 2ms}
    - {between: [r3, r0], cost: 1, rtt: 4ms, jitter: 2ms}
    - {between: [r4, r0], cost: 100, jitter: 2ms}
    - {between: [r5, r3], free: true, rtt: 2ms, jitter: 2ms}
    - {between: [r6, r4], cost: 5, rtt: 10ms, jitter: 2ms}
    - {between: [r7, r2], cost: 1, rtt: 8ms, jitter: 2ms}
    - {between: [r6, r2], free: true, jitter: 2ms}
    - {between: [r1, r7], cost: 1, rtt: 4ms, jitter: 2ms}
    - {between: [r0, r6], cost: 1, rtt: 6ms, jitter: 2ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r4], cost: 2, jitter: 10ms}
      - {name: spare, at: [r4], cost: 2, jitter: 35ms}
viewers:
  - {at: [r3], join: 2.828s}
faults:
  - {do: slow, links: [[r4, r6]], at: 10.487s, rate: 10.24kbit}
`)
}
