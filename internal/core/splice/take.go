package splice

import (
	"time"

	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/format/media"
)

const causeTake = "take"

// take is the source that routing ranks first on an operator's word. The track goes to it at the next
// boundary, with no hold and no trial. If it then fails here, it comes back as any source does.
type take struct {
	source string
	turn   uint64 // see route.Route.Taken
	failed bool
}

func (k *take) note(plan []route.Route) {
	if len(plan) > 0 && plan[0].Taken != 0 && (plan[0].Taken != k.turn || plan[0].Source != k.source) {
		*k = take{source: plan[0].Source, turn: plan[0].Taken}
	}
}

func (c *candidate) taken() bool { return c.route.Taken != 0 && c.role == planned }

// toTake returns the route to go on with from the next group, if the track has yet to obey a take and can.
func (s *Splicer) toTake(now time.Time) *candidate {
	if s.take.failed || s.active.route.Source == s.take.source {
		return nil
	}
	for _, c := range s.candidates {
		if c.taken() && s.ready(now, c) && !now.Before(s.channel.unfit[c.Source].failing) {
			return c
		}
	}
	return nil
}

// toTakeAtRest is toTake between two events, of which the next may be hours away.
func (s *Splicer) toTakeAtRest(now time.Time) *candidate {
	if s.active.Report.Basis != media.Events || s.output.open != nil {
		return nil
	}
	return s.toTake(now)
}
