package clock

import (
	"time"

	"github.com/hitless/hitless/internal/core/timetable"
	"github.com/hitless/hitless/internal/format/media"
)

// overhang pardons a source that is late for good with only the end of each group, as is a feed of segments whose last
// picture comes with the next. To a timetable it catches up once in every group, so that never does.
type overhang struct {
	since  time.Time     // from when every group has missed the default budget for that alone; zero if the last did not
	least  time.Duration // by which the end of one of those was later than its soonest frame
	spared time.Duration
}

// leastOverhang is more than a batch of frames waits.
const leastOverhang = time.Second

// end takes a group that has ended.
func (o *overhang) end(g *Group) {
	by := g.Grew.Sub(g.soonest) - g.played()
	switch {
	case by < leastOverhang || g.length()+by <= media.DefaultBudget-media.MaxSkew:
		*o = overhang{}
	case o.since.IsZero():
		*o = overhang{since: g.Begun, least: by}
	default:
		if o.least = min(o.least, by); g.Grew.Sub(o.since) >= timetable.LateForGood {
			o.spared = o.least
		}
	}
}
