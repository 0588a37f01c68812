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
