package fleet

import (
	"context"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
)

// latestStrike is how late a lasting fault may begin or end. The judge goes by the plan's times.
const latestStrike = time.Second

// mistimed follows the faults that this process applies, and returns the entries of those for which it ran too late.
func (f *Fleet) mistimed(ctx context.Context, clock plan.Clock) (entries []int) {
	own := slices.DeleteFunc(slices.Concat(f.Plan.Faults, f.Plan.Takes), func(fault *plan.Fault) bool { return !f.applies(fault) })
	for _, e := range plan.Edges(own) {
		if e.At >= f.Plan.Duration {
			break
		}
		clock.Wait(ctx, e.At)
		limit := min(max(e.Fault.Undo-e.Fault.At, record.TooLate), latestStrike)
		if clock.Now()-e.At >= limit && !slices.Contains(entries, e.Fault.Entry) {
			entries = append(entries, e.Fault.Entry)
		}
	}
	return entries
}

func (f *Fleet) applies(fault *plan.Fault) bool {
	own := len(fault.Links) > 0
	for i := range f.relays {
		own = own || slices.Contains(fault.Relays, i) || fault.To == f.Plan.Relays[i].Name
	}
	return own && !fault.Outside
}
