package judge_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/drill/record"
)

// The main source's ingress dies during group 10, which is due from the standby at 22.307 s. The standby's
// ingress dies later, and the viewer never gets that group.
func TestPlaybackMustResumeIfAPathLastsLongEnough(t *testing.T) {
	for _, c := range []struct {
		name        string
		first, last time.Duration
		want        string
	}{
		{"the path dies within a second of the due time", 21500 * ms, 23250 * ms, ""},
		{"it outlasts that second", 21500 * ms, 23350 * ms, "P2"},
		{"it dies within the 3 s, which end sooner", 20100 * ms, 23050 * ms, ""},
		{"it outlasts the 3 s", 20100 * ms, 23150 * ms, "P2"},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := perfect(t, fmt.Sprintf("  - {do: kill, relays: [in-a], at: %v}\n  - {do: kill, relays: [in-b], at: %v}\n", c.first, c.last))
			r.drop(10, 30)
			r.add(record.Unavailable, 28*time.Second)
			if report := r.verdict(); breached(report) != c.want {
				t.Errorf("breached %q, want %q\n%v", breached(report), c.want, report)
			}
		})
	}
}

// Groups last 250 ms. Those from 80, which begins at 20 s, are held up until 21.6 s, and then come from the sources listed.
func TestOnlyAChangeOfSourceThatASpoiltGroupForcedIsNoOscillation(t *testing.T) {
	const (
		truncate  = "  - {do: truncate, sources: {}, at: 20100ms}\n"
		lag       = "  - {do: lag, sources: {}, at: 20s, for: 1500ms, by: "
		elsewhere = "  - {do: kill, relays: [spare], at: 21500ms}\n"
	)
	for _, c := range []struct{ name, faults, sources, want string }{
		{"three changes", elsewhere, "bab", ""},
		{"four", elsewhere, "baba", "P5"},
		{"four, of which an earlier fault forced one", truncate + elsewhere, "baba", ""},
		{"five, of which it forced one", truncate + elsewhere, "babab", "P5"},
		{"four, after the fault that forced one", truncate, "baba", "P5"},
		{"four, and it spoilt another group", "  - {do: truncate, sources: {}, at: 21100ms}\n" + elsewhere, "baba", "P5"},
		{"four, one for a group that was too late for players", lag + "1100ms}\n", "baba", ""},
		{"four, for groups that players could wait for", lag + "900ms}\n", "baba", "P5"},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := perfectIn(t, strings.NewReplacer("{name: tv,", "{name: tv, group: 250ms, frames: 60,", "skew: 300ms", "skew: 100ms").Replace(base)+c.faults)
			r.drop(0, 30)
			for group := 18; group < 238; group++ {
				source := int(c.sources[min(max(group-80, 0), len(c.sources)-1)] - 'a')
				at := r.plan.Sources[1].Nominal(group, 59) + 40*ms
				if group < 80 {
					source = 0
				} else {
					at = max(at, 21600*ms+time.Duration(group-80)*ms)
				}
				r.deliver(group, source, at)
			}
			if report := r.verdict(); breached(report) != c.want {
				t.Errorf("breached %q, want %q\n%v", breached(report), c.want, report)
			}
		})
	}
}
