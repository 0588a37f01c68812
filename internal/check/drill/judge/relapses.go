package judge

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/check/drill/scenario"
)

const (
	// A viewer may be taken back mostRetries times in retriesWithin to a source that brief stalls have made it leave.
	mostRetries, retriesWithin = 3, 5 * time.Minute
	// briefStall is too short to close a connection.
	briefStall = 1500 * time.Millisecond
)

// checkRelapses bounds the changes of source that a recurring fault causes. checkSwitches starts its count again at each.
func (t *trial) checkRelapses() {
	if len(t.Channel.Takes) > 0 {
		return
	}
	stalled, returns := map[int]bool{}, map[int][]time.Duration{} // by source
	for i := 1; i < len(t.deliveries); i++ {
		from, to := t.deliveries[i-1], t.deliveries[i]
		if from.Relay != to.Relay {
			clear(stalled)
			clear(returns)
		}
		if from.Relay != to.Relay || from.Source == to.Source {
			continue
		}
		forced := t.stalledBriefly(from.At, to.At)
		if source := int(to.Source); stalled[source] && !forced {
			returns[source] = append(slices.DeleteFunc(returns[source], func(at time.Duration) bool { return to.At-at > retriesWithin }), to.At)
			if count := len(returns[source]); count > mostRetries {
				t.breach(5, to.At, t.channelLate.Count(to.At-retriesWithin, to.At) > 0, "it went back %d times in five minutes to a source that kept stalling", count)
			}
		}
		stalled[int(from.Source)] = forced
	}
}

// stalledBriefly reports whether a brief pause or delay fell between two times.
func (t *trial) stalledBriefly(from, to time.Duration) bool {
	return slices.ContainsFunc(t.windows, func(w *window) bool {
		f := w.Fault
		brief := (f.Do == scenario.Pause || f.Do == scenario.Stall) && f.Undo-f.At <= briefStall || f.Do == scenario.Lag && f.By <= briefStall
		return brief && f.At <= to+t.world.ClockError && from <= f.Undo
	})
}
