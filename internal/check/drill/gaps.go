package drill

import (
	"fmt"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
)

// mostUnanswered is how long a relay's admin port may be closed or silent, as when it starts or exits.
const mostUnanswered = 3 * time.Second

// gaps returns what the records don't show of the run that the scenario asks for.
func gaps(p *plan.Plan, sum *record.Record) (reasons []string) {
	add := func(format string, args ...any) { reasons = append(reasons, fmt.Sprintf(format, args...)) }
	if sum.Groups == 0 {
		add("no viewer got a group")
	}
	if len(sum.Egress) > 1 {
		add("the viewers were not judged by the relays' rate: give both parts the same --egress, after --")
	}
	if sum.Swamped {
		add("this machine could not carry the viewers' lines at their rate: use slower ports, or several machines")
	}
	// A drill of a running mesh has no relays of its own, and so can neither strike nor measure them.
	needsRelays, struck := len(sum.Relays) > 0 || p.Flat, map[int]bool{}
	for _, f := range slices.Concat(p.Faults, p.Takes) {
		struck[f.Entry] = struck[f.Entry] || f.At < p.Duration
		needsRelays = needsRelays || !f.Outside && (len(f.Relays)+len(f.Links) > 0 || f.To != "")
	}
	for entry, f := range p.Scenario.Faults {
		if !struck[entry] {
			add("the fault %q did not strike before the end", f.Name)
		} else if slices.Contains(sum.Mistimed, entry) {
			add("the fault %q did not strike on time, since the relays' part ran late", f.Name)
		}
	}
	if needsRelays && len(sum.Relays) != len(p.Relays) {
		add("the records cover %d of %d relays", len(sum.Relays), len(p.Relays))
	}
	for _, relay := range sum.Relays {
		if relay.Unanswered > mostUnanswered {
			add("relay %s did not answer for %v, and no fault explains that", relay.Name, relay.Unanswered.Round(time.Second))
		}
	}
	return reasons
}
