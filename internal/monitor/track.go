package monitor

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/feed"
	"github.com/hitless/hitless/internal/health"
	"github.com/hitless/hitless/internal/media"
)

// unknownPeriod stands in for a period that the ingress has yet to learn: the longest
// with which a group can still be delivered within the default budget.
const unknownPeriod = media.DefaultBudget

// track follows one media track of a source.
type track struct {
	name string
	hold feed.Hold
	born time.Time // of the latest whole group, or when the track was first asked for
}

// Changed notes the latest whole group. The report misses one that ends after the next
// has begun, and the cache one that is longer than it keeps, so both are read.
func (k *track) Changed() {
	if r := k.hold.Report(); r.Whole && r.Born.After(k.born) {
		k.born = r.Born
	}
	for _, c := range slices.Backward(k.hold.Copies()) {
		if c.Whole {
			if c.Born.After(k.born) {
				k.born = c.Born
			}
			break
		}
	}
}

// Heard is never called, since the monitor doesn't carry.
func (*track) Heard(time.Time) {}

// describe counts the track as stalled once the group after its latest is a whole budget
// overdue. That covers a source that is silent, slow, late, or never finishes a group.
func (k *track) describe(now time.Time, format string) health.Track {
	r := k.hold.Report()
	period := min(r.Period, media.MaxBudget)
	if period == 0 {
		period = unknownPeriod
	}
	return health.Track{Name: k.name, Format: format, Stalled: now.Sub(k.born) > 2*period+media.DefaultBudget}
}
