package sim

import (
	"strings"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
)

// BeyondAnyMesh reports whether a run of Narrowed or AtTheFloor resumed late only because its link is too slow. The judge counts
// no time for crossing a link. This asks whether any group that ended after the fault could have crossed it within P2's 3 s,
// with a mesh that knew of the fault at once, had no delays, sent nothing else and could skip any group.
func (r Result) BeyondAnyMesh() bool {
	const resumeTime = 3 * time.Second
	if r.Breach == nil || !strings.Contains(r.Breach.Detail, "no group that ended after the fault") {
		return false
	}
	var rate float64
	for _, f := range r.Plan.Faults {
		rate = max(rate, float64(f.Rate))
	}
	fault := r.Breach.At - resumeTime
	for _, s := range r.Simulation.Subscriptions {
		c, last := s.Channel, lastDelivered(s, fault)
		if rate == 0 || last == nil || !strings.Contains(r.Breach.Detail, "from "+r.Plan.Relays[last.Relay].Name+") of "+c.Path) {
			continue
		}
		crossing := time.Duration(float64(8*frameSize*len(c.Tracks)) / rate * float64(time.Second)) // of a frame of each track
		for _, source := range c.Sources {
			asked := fault
			if source.Rank == int(last.Source) {
				asked = 0
			}
			for group := int(last.Group) + 1; source.Nominal(group, 0) < r.Breach.At; group++ {
				if ended, here := cross(source, group, asked, crossing); ended > fault && here <= r.Breach.At {
					return false
				}
			}
		}
		return true
	}
	return false
}

func lastDelivered(s *record.Subscription, by time.Duration) (last *record.Event) {
	for i, e := range s.Events {
		if e.Kind == record.Delivered && e.At <= by {
			last = &s.Events[i]
		}
	}
	return last
}

// cross returns when a source ends a group, and when that has crossed an idle link. Both are 0 if it is not whole.
func cross(s *plan.Source, group int, asked, crossing time.Duration) (ended, here time.Duration) {
	batch := max(s.Batch, 1)
	here = asked
	for frame := range s.Channel.Frames {
		var whole bool
		if ended, whole = s.Emit(s.Channel.Tracks[0], group, min(frame/batch*batch+batch, s.Channel.Frames)-1); !whole {
			return 0, 0
		}
		here = max(here, ended) + crossing
	}
	return ended, here
}
