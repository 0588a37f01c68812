package world_test

import (
	"fmt"
	"testing"

	"github.com/hitless/hitless/internal/check/world"
)

func TestAShortBudgetResumesInTimeAtAnEdgeThatLackedTheChannel(t *testing.T) {
	t.Parallel()
	for _, guessed := range []bool{false, true} {
		t.Run(fmt.Sprint("guessed=", guessed), func(t *testing.T) {
			t.Parallel()
			held(t, run(t, world.Run{Scenario: saved(t, fmt.Sprintf(`
duration: 24s
mesh: {relays: [i1, i2, e1, e2], links: [{between: [i1, e1, i2, e2], rtt: 40ms}]}
channels: [{name: tv, count: 5, stagger: true, sources: [{at: [i1], skew: 400ms, guessed: %[1]v}, {at: [i2], cost: 100, guessed: %[1]v}]}]
viewers: [{count: 20, at: [e1], fallback: [e2], budget: 3s, line: {rtt: 40ms}}]
faults: [{do: pause, relays: [e1], at: 14s}]
`, guessed))}))
		})
	}
}
