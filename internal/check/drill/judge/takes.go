package judge

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
)

// A take excuses no skip and no cut group, so the other rules hold it to a boundary. These hold it to its time.

const (
	// takeGroups is how many groups may still come from another source: the one in progress, and the next.
	takeGroups = 2
	// A failback comes after a hold, which doubles with each failure, and a trial of trialTime or two groups.
	firstHold, trialTime = 3 * time.Second, 3 * time.Second
)

// lastTake returns the latest start or end of a take of a channel up to a time. It is sure
// unless two were made where one may not have known of the other, since either may then win.
func (w *world) lastTake(c *plan.Channel, at time.Duration) (last plan.Edge, sure bool) {
	for i, e := range plan.Edges(c.Takes) {
		if e.At > at {
			break
		}
		relay := w.RelayIndex(e.Fault.To)
		sure = (i == 0 || sure && w.knownSince(last, relay, e.At) < e.At) && !w.settled.at(e.At).relayDown[relay]
		last = e
	}
	return last, sure
}

// isTaken reports whether a source is surely the one that its channel's operator wants at a time.
func (w *world) isTaken(s *plan.Source, at time.Duration) bool {
	if len(s.Channel.Takes) == 0 {
		return false
	}
	take, sure := w.lastTake(s.Channel, at)
	return sure && take.Taken(s.Channel) == s
}

// knownSince returns since when a relay must have known of a take, at a later time, or plan.Never.
// Word spreads over whatever works, and a relay that any fault strikes may have forgotten it.
func (w *world) knownSince(take plan.Edge, relay int, at time.Duration) time.Duration {
	since := slices.Repeat([]time.Duration{plan.Never}, len(w.Relays))
	since[w.RelayIndex(take.Fault.To)] = take.At
	for i, from := w.settled.index(take.At), take.At; from <= at; i++ {
		mesh, until := w.settled.epoch(i), plan.Never
		if i < len(w.settled.starts) {
			until = w.settled.starts[i]
		}
		for r := range since {
			if mesh.relayDown[r] {
				since[r] = plan.Never
			}
			for teller := 0; since[r] == plan.Never && teller < len(since) && from+inFlight < until; teller++ {
				if since[teller] < plan.Never && mesh.joins(teller, r) {
					since[r] = from + inFlight
				}
			}
		}
		from = until
	}
	return since[relay]
}

// checkTakes demands the taken source of every group that began over a group after the viewer's relay knew of the take.
func (t *trial) checkTakes() {
	if len(t.Channel.Takes) == 0 {
		return
	}
	arrived := t.From // when the viewer had its first group at its present relay
	for e, last := range t.succession() {
		if e.Kind != record.Delivered {
			continue
		}
		if last == nil || last.Relay != e.Relay {
			arrived = e.At
		}
		take, sure := t.world.lastTake(t.Channel, e.At+t.world.ClockError)
		if !sure || take.Undo || take.Taken(t.Channel).Rank == int(e.Source) {
			continue
		}
		s, relay := take.Taken(t.Channel), int(e.Relay)
		from := max(t.world.knownSince(take, relay, e.At)-inFlight, take.At, arrived, t.calmAfter(take, s, relay, e.At)) + t.world.ClockError
		works := !slices.ContainsFunc(t.Channel.Tracks, func(track string) bool { return !t.world.live(s, track, []int{relay}, min(from, e.At), e.At) })
		if t.startOf(e.Group) > from+(takeGroups-1)*t.Channel.Group && works && t.continues(s, e.At) && t.reaches(s, from, e.At) {
			t.breach(5, e.At, t.ranLate(take.At, e.At), "group %d came from source %s, though %s was taken at %.3fs", e.Seq, t.Channel.Sources[e.Source].Name, s.Name, take.At.Seconds())
		}
	}
}

// calmAfter returns when a taken source has had time for a failback, if any fault may have cost it its place before some time.
func (t *trial) calmAfter(take plan.Edge, s *plan.Source, relay int, before time.Duration) (calm time.Duration) {
	hold := firstHold
	for _, e := range plan.Edges(slices.Concat(t.world.meshFaults, s.Faults)) {
		if inMesh(e.Fault) && !t.world.mayCarry(e.Fault, s, relay) {
			continue
		}
		if f := e.Fault; inMesh(f) && impairs(f) && !severs(f) && f.At <= before && before < f.Undo {
			return plan.Never // routing still takes such a path for the best
		}
		// Trials go on while a fault lasts, and each that fails doubles the hold.
		if hold = min(2*max(hold, 2*(e.At-e.Fault.At)), time.Hour); e.At > take.At-settleTime && e.At <= before {
			calm = e.At + settleTime + hold + trialTime + 3*t.Channel.Group
		}
	}
	return calm
}

// mayCarry reports whether a fault strikes what is, at some time of the run, a cheapest path from a source to a relay.
func (w *world) mayCarry(f *plan.Fault, s *plan.Source, relay int) bool {
	return slices.ContainsFunc(w.edges, func(e plan.Edge) bool {
		return slices.ContainsFunc([]time.Duration{e.At - 1, e.At}, func(at time.Duration) bool {
			return w.alive.at(at).crosses(w.ingress(s, at), relay, f) || w.settled.at(at).crosses(w.ingress(s, at), relay, f)
		})
	})
}

// takesBy counts the starts and ends of the channel's takes and blank spells up to a time. Each explains one change of source.
func (t *trial) takesBy(at time.Duration) int {
	return len(slices.DeleteFunc(plan.Edges(t.Channel.Steers()), func(e plan.Edge) bool { return e.At > at }))
}

// addTakeWindows has what follows a take or a blank spell count as a planned change.
func (t *trial) addTakeWindows() {
	for _, e := range plan.Edges(t.Channel.Steers()) {
		if e.At <= t.To {
			later := slices.IndexFunc(t.windows, func(w *window) bool { return w.At > e.At })
			if later < 0 {
				later = len(t.windows)
			}
			t.windows = slices.Insert(t.windows, later, &window{e, planned})
		}
	}
}
