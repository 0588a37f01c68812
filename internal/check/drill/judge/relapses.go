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
	// Stalls that end within waitedOut of a group's end at the earliest source may change the source mostChanges times in retriesWithin.
	waitedOut, mostChanges = 700 * time.Millisecond, 4
)

// checkRelapses bounds the changes of source that a recurring fault causes. checkSwitches starts its count again at each.
func (t *trial) checkRelapses() {
	if len(t.Channel.Steers()) > 0 {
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

// checkRestlessness bounds all changes of source, failovers too, in a run whose only faults are stalls that players can wait out.
func (t *trial) checkRestlessness() {
	if len(t.Channel.Steers()) > 0 || !t.onlyStalls() {
		return
	}
	var changes []time.Duration
	for i := 1; i < len(t.deliveries); i++ {
		if from, to := t.deliveries[i-1], t.deliveries[i]; from.Relay == to.Relay && from.Source != to.Source {
			changes = append(slices.DeleteFunc(changes, func(at time.Duration) bool { return to.At-at > retriesWithin }), to.At)
			if len(changes) > mostChanges {
				t.breach(5, to.At, t.channelLate.Count(to.At-retriesWithin, to.At) > 0, "brief stalls changed the source %d times in five minutes", len(changes))
			}
		}
	}
}

// onlyStalls reports whether the run is such a one. Stalls that overlap add up.
func (t *trial) onlyStalls() bool {
	var skews []time.Duration
	for _, s := range t.Channel.Sources {
		skews = append(skews, s.Skew)
	}
	return len(t.windows) > 0 && len(skews) > 0 && !slices.ContainsFunc(t.windows, func(w *window) bool {
		f := w.Fault
		return f.Do != scenario.Pause && f.Do != scenario.Stall || slices.ContainsFunc(t.windows, func(next *window) bool {
			return f.At <= next.Fault.At && next.Fault.At <= f.Undo && next.Fault.Undo-f.At > waitedOut-slices.Max(skews)+slices.Min(skews)
		})
	})
}
