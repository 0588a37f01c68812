package world_test

import (
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/check/world"
)

func TestAShortBudgetResumesInTimeAtAnEdgeThatLackedTheChannel(t *testing.T) {
	t.Parallel()
	knownbug.Always(t, `P1 held\s+P2 BREACHED\s+[1-6] after pause.*came within 3s(?s:.*)P3 held\s+P4 held\s+P5 held`)
	held(t, run(t, world.Run{Scenario: saved(t, `
duration: 24s
mesh: {relays: [i1, i2, e1, e2], links: [{between: [i1, e1, i2, e2], rtt: 40ms}]}
channels: [{name: tv, count: 5, stagger: true, sources: [{at: [i1], skew: 400ms}, {at: [i2], cost: 100}]}]
viewers: [{count: 20, at: [e1], fallback: [e2], budget: 3s, line: {rtt: 40ms}}]
faults: [{do: pause, relays: [e1], at: 14s}]
`)}))
}
