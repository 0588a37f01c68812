package load

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
)

func TestOnlyAPauseThatThePlanLacksIsLateness(t *testing.T) {
	const ms = time.Millisecond
	pauses := []*plan.Fault{{At: 7000 * ms, Undo: 9000 * ms}, {At: 5000 * ms, Undo: 8000 * ms}}
	for name, c := range map[string]struct{ due, fired, late time.Duration }{
		"before any":          {1000 * ms, 3000 * ms, 2000 * ms},
		"two that overlap":    {4990 * ms, 9001 * ms, ms},
		"woken late":          {5010 * ms, 9800 * ms, 800 * ms},
		"stopped well before": {4000 * ms, 9000 * ms, 5000 * ms},
		"not yet stopped":     {5010 * ms, 5011 * ms, ms},
	} {
		if late := c.fired - afterPauses(pauses, c.due, c.fired); late != c.late {
			t.Errorf("%s: late by %v, want %v", name, late, c.late)
		}
	}
}
