package monitor

import (
	"math"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/core/health"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

const (
	// unknownPeriod stands in for a period that the ingress has yet to learn: the longest
	// with which a group can still be delivered within the default budget.
	unknownPeriod = media.DefaultBudget
	// A track's count is told again once it is this far out. An encoder's clock takes hours to
	// drift by a second. A guessed period may be a thousandth out, and gets as long.
	declaredSlack = time.Second
	guessedSlack  = 10 * time.Second
)

// track follows one media track of a source.
type track struct {
	name  string
	hold  feed.Hold
	born  time.Time // of the latest whole group, or when the track was first asked for
	begun bool      // it has had a whole group
}

// Changed notes the latest whole group. The report misses one that ends after the next
// has begun, and the cache one that is longer than it keeps, so both are read.
func (k *track) Changed() {
	if r := k.hold.Report(); r.Whole {
		k.noteWhole(r.Born)
	}
	for _, c := range slices.Backward(k.hold.Copies()) {
		if c.Whole {
			k.noteWhole(c.Born)
			break
		}
	}
}

func (k *track) noteWhole(born time.Time) {
	if k.begun = true; born.After(k.born) {
		k.born = born
	}
}

// Heard is never called, since the monitor doesn't carry.
func (*track) Heard(time.Time) {}

// stalled reports whether the group after its latest is a whole budget
// overdue. That covers a source that is silent, slow, late, or never finishes a group.
func (k *track) stalled(now time.Time) bool {
	period := min(k.hold.Report().Period, media.MaxBudget)
	if period == 0 {
		period = unknownPeriod
	}
	return now.Sub(k.born) > 2*period+media.DefaultBudget
}

func (k *track) count(now time.Time, guessed bool) health.Count {
	r := k.hold.Report()
	if r.State != wire.Live || !r.Steady || r.Period == 0 {
		return health.Count{}
	}
	c := health.Count{At: float64(r.Head), Period: r.Period, Slack: declaredSlack}.After(now.Sub(r.Born))
	if c.At = math.Round(c.At*100) / 100; guessed { // more digits would only lengthen the record
		c.Slack = guessedSlack
	}
	return c
}
