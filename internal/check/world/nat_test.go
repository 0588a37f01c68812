package world_test

import (
	"fmt"
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/check/world"
)

const behindANAT = `
duration: 34s
mesh: {regions: {count: 1, relays: 3, inside: {rtt: 2ms}}, public: true}
channels: [{name: tv, sources: [{at: [r0-0]}]}]
viewers: [{count: 30, at: [r0], nat: %s, join: 3s..4s, line: {rtt: 80ms}}]
faults: [{do: pause, relays: [r0-2], at: 26s, position: 95%%}]
`

func TestAViewerBehindAForgetfulNATMovesAsFastAsAnother(t *testing.T) {
	t.Parallel()
	hit := func(forgets string) (worst float64) {
		r := run(t, world.Run{Scenario: saved(t, fmt.Sprintf(behindANAT, forgets))})
		whole(t, r)
		for _, h := range r.Hits {
			worst = max(worst, h.Max)
		}
		return worst
	}
	usual := hit("60s")
	for _, forgets := range []string{"10s", "3s"} {
		more := hit(forgets) - usual
		t.Run(forgets, func(t *testing.T) {
			if forgets == "3s" {
				knownbug.Always(t, `the NAT adds [1-9]\d\d ms to the hit`)
			}
			if more >= 100 {
				t.Errorf("the NAT adds %.0f ms to the hit", more)
			}
		})
	}
}
