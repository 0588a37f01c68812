package judge

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/check/drill/scenario"
)

// stranded reports whether a stock viewer on TCP still waits, at some time, on a connection that died with its relay's power.
// The relay's next life knows nothing of it, so only the viewer's own keep-alive can end that.
func (t *trial) stranded(at time.Duration) bool {
	if !t.Viewer.Stock || t.Viewer.Transport.OverQUIC() || t.exact != nil {
		return false
	}
	return slices.ContainsFunc(t.world.meshFaults, func(f *plan.Fault) bool {
		if f.Do != scenario.PowerOff || !stops(f, t.relays[0]) || at < f.At || at > f.At+stockPatience || t.Viewer.Stays[0].From > f.Undo {
			return false
		}
		return !slices.ContainsFunc(t.Events, func(e record.Event) bool {
			return (e.Kind == record.Disconnected && f.At < e.At || e.Kind == record.Delivered && f.At+inFlight < e.At) && e.At < at
		})
	})
}

// stockPatience is the idle timeout of a stock viewer on TCP.
const stockPatience = 30 * time.Second

// cutShort reports whether a stock viewer's relay was dead from before a group was due until it was stale. Such a viewer has no other relay.
func (t *trial) cutShort(group int) bool {
	if !t.Viewer.Stock || t.exact != nil {
		return false
	}
	due, stale := t.due(group, t.relays[0], nil), t.world.born(t.Channel, t.track, group)+t.Viewer.Audience.Budget
	return slices.ContainsFunc(t.world.meshFaults, func(f *plan.Fault) bool {
		dies := (f.Do == scenario.Kill || f.Do == scenario.PowerOff || f.Do == scenario.Pause) && stops(f, t.relays[0])
		return dies && f.At < due && stale <= f.Undo
	})
}
