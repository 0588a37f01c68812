package judge

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/check/drill/scenario"
)

// checkOrder checks P1, at the application and on each subscription on the wire.
func (t *trial) checkOrder() {
	type stream struct {
		kind record.Kind
		wire uint32
	}
	last := map[stream]record.Event{}
	for i, e := range t.Events {
		if e.Kind == record.Restarted {
			delete(last, stream{kind: record.Delivered})
		}
		if e.Kind != record.Delivered && e.Kind != record.Finished {
			continue
		}
		if flaw := t.Flaws[i]; flaw != "" {
			t.breach(1, e.At, false, "group %d was %v, but %s", e.Seq, e.Kind, flaw)
		}
		key := stream{e.Kind, e.Wire}
		if before, seen := last[key]; seen && e.Seq <= before.Seq {
			t.breach(1, e.At, t.orderUnknown(i, before), "group %d was %v after group %d%s", e.Seq, e.Kind, before.Seq, places(e, before))
		}
		last[key] = e
	}
}

// places gives the recorder's evidence for the order of two groups, if it has any.
func places(e, before record.Event) string {
	if e.Place == 0 && before.Place == 0 {
		return ""
	}
	return fmt.Sprintf(" (their ends came in places %d and %d)", e.Place, before.Place)
}

// orderUnknown reports whether the recorder itself may have put the i-th event
// after another. Over QUIC it has only the order in which its goroutines ran, and
// that says nothing of two finishes within a stall of its process.
func (t *trial) orderUnknown(i int, before record.Event) bool {
	e := t.Events[i]
	repeated := slices.ContainsFunc(t.Events[:i], func(o record.Event) bool { return o.Kind == e.Kind && o.Wire == e.Wire && o.Seq == e.Seq })
	return t.Viewer.Transport.OverQUIC() && (e.Kind == record.Finished || t.Viewer.Stock) && !repeated &&
		slices.ContainsFunc(t.viewersLate, func(p record.Period) bool { return p.From <= before.At && e.At <= p.To })
}

// checkResumption checks P2's clock. Its limit on skips is checked with the hits.
func (t *trial) checkResumption() {
	t.checkResumptionWithin(resumeTime)
	if longer := t.resumeTime(); longer > resumeTime {
		t.checkResumptionWithin(longer)
	}
}

func (t *trial) checkResumptionWithin(within time.Duration) {
	for _, w := range t.windows {
		limit := w.At + within
		if w.Undo || w.class == untouched || len(t.deliveries) == 0 || w.At < t.deliveries[0].At || limit > t.To || t.yieldsToDeath(w, within) {
			continue
		}
		resumed := t.To + 1
		if i := slices.IndexFunc(t.deliveries, func(e record.Event) bool { return e.At >= w.At && t.ended(e) > w.At }); i >= 0 {
			resumed = t.deliveries[i].At
		}
		if resumed > limit && t.couldResume(w.At, within) {
			t.breach(2, limit, t.explains(resumed-limit, w.At, resumed), "no group that ended after the fault at %.3fs came within %v", w.At.Seconds(), within)
		}
	}
}

// yieldsToDeath reports whether a fault only lengthens a link, and something dies before its clock has run.
// The clock is then the death's.
func (t *trial) yieldsToDeath(w *window, within time.Duration) bool {
	return w.Fault.Do == scenario.Slow && w.Fault.By > 0 && slices.ContainsFunc(t.windows, func(later *window) bool {
		return !later.Undo && later.class > planned && later.class != gray && w.At < later.At && later.At < w.At+within
	})
}

// ended returns when the source of a delivered group finished it.
func (t *trial) ended(e record.Event) time.Duration {
	s := t.Channel.Sources[e.Source]
	at, whole := t.finish(s, int(e.Group))
	if !whole && t.exact != nil { // a simulated source that batches may not have begun the group that the script has it abandon
		return end(s, int(e.Group))
	}
	return at
}

// finish returns when a source finished a group, if it did. A simulated source's faults take effect only
// between frames, so it may be up to a frame ahead of its script.
func (t *trial) finish(s *plan.Source, group int) (at time.Duration, whole bool) {
	at, whole = s.Emit(t.track, group, t.Channel.Frames-1)
	if t.exact != nil {
		if sent, ok := t.world.sent(s).Ends[record.TrackGroup{Track: t.Track, Group: group}]; ok && (sent < at || !whole) {
			return sent, true
		}
	}
	return at, whole
}

// couldResume reports whether a perfect mesh would meet P2's clock after a fault.
func (t *trial) couldResume(fault, within time.Duration) bool {
	group, _ := t.Channel.GroupAt(fault)
	for group--; t.possible(group) < fault+within; group++ {
		endedBefore := slices.ContainsFunc(t.Channel.Sources, func(s *plan.Source) bool {
			at, whole := t.finish(s, group)
			return whole && at <= fault
		})
		// Nothing can resume if the last path fails before a standby could be asked.
		if due := t.possible(group); !endedBefore && t.owed(group) && t.connected(due, min(due+playerMargin, fault+within)) {
			return true
		}
	}
	return false
}

// connected reports whether some source's ingress has a path to the viewer, however poor, throughout a time.
func (t *trial) connected(from, to time.Duration) bool {
	return t.world.passable.always(from, to, func(e *epoch) bool {
		return slices.ContainsFunc(t.Channel.Sources, func(s *plan.Source) bool {
			return slices.ContainsFunc(t.relays, func(r int) bool { return e.joins(t.world.ingress(s, from), r) })
		})
	})
}

// checkAges checks P3. On the wire it binds while the relay lives and the viewer reads.
func (t *trial) checkAges() {
	budget := t.Viewer.Audience.Budget
	for i, e := range t.Events {
		if e.Kind != record.Delivered && e.Kind != record.Finished || t.Flaws[i] != "" {
			continue
		}
		birth := t.world.born(t.Channel, t.track, int(e.Group))
		if t.exact != nil {
			t.checkKnowableAge(i, birth)
			continue
		}
		limit := budget + t.world.ClockError
		if e.Kind == record.Finished {
			limit += inFlight // the relay leaves the last moments to the library's own check
		}
		if e.At-birth <= limit {
			continue
		}
		onWire := e.Kind == record.Finished || t.Viewer.Stock
		if onWire && (t.paused(birth, e.At) || e.Kind == record.Finished && t.hindered(birth, e.At) ||
			!t.relayRuns(int(e.Relay), birth, e.At)) {
			continue
		}
		if began, ok := t.newLiveEdge(e); ok {
			birth = began
		}
		if over := e.At - birth - limit; over > 0 {
			aside := over <= time.Duration(e.LagMS)*time.Millisecond || t.explains(over, birth, e.At)
			t.breach(3, e.At, aside, "group %d was %v at the age of %v; the budget is %v", e.Seq, e.Kind, (e.At - birth).Round(time.Millisecond), budget)
		}
	}
}

// newLiveEdge reports whether a group is from a last source that is late for
// good, and if so when that source began it.
func (t *trial) newLiveEdge(e record.Event) (time.Duration, bool) {
	s := t.Channel.Sources[e.Source]
	began, _ := s.Emit(t.track, int(e.Group), 0)
	lag := s.FaultAt(began, scenario.Lag)
	if lag == nil || e.At < lag.At+lag.By+lateForGood-t.Channel.Group {
		return 0, false
	}
	return began, !t.servable(e.At-settleTime, e.At)
}

// servable reports whether some source was live for the viewer throughout a time.
func (t *trial) servable(from, to time.Duration) bool {
	return slices.ContainsFunc(t.Channel.Sources, func(s *plan.Source) bool {
		return t.reaches(s, from, to)
	})
}

// checkSignals checks P4.
func (t *trial) checkSignals() {
	since, told := t.From, false
	wait := func(until time.Duration) {
		if told {
			return
		}
		if limit, excused := t.signalDue(since, until); until > limit && !excused {
			t.breach(4, limit, t.explains(until-limit, since, until), "neither a group nor a signal came for %v", (until - since).Round(time.Millisecond))
		}
	}
	for _, e := range t.Events {
		switch e.Kind {
		case record.Delivered:
			wait(e.At)
			since, told = e.At, t.isCatalog()
		case record.Resumed:
			if _, ok := t.lastDelivery(e.At + 1); !t.isCatalog() || !ok {
				since, told = e.At, false
			}
		case record.Refused:
			if (t.Viewer.Stock || t.Viewer.Player != "") && e.At <= t.admitted { // its application reads the code
				wait(e.At)
				told = true
			}
		case record.Unavailable, record.Ended, record.Renumbered, record.TooLong:
			wait(e.At)
			told = true
			t.record.Signals++
			t.checkSignal(e)
		}
	}
	wait(t.To)
}

// signalDue returns when a viewer who hears nothing from one time to another must have been told something.
func (t *trial) signalDue(since, until time.Duration) (limit time.Duration, excused bool) {
	if t.exact != nil {
		return t.exactSignalDue(since, until), false
	}
	limit = since + signalTime
	return limit, t.paused(since, limit) || t.Viewer.Stock && !t.relayLives(t.relays[0], since, limit)
}

// checkSignal checks that a signal is true.
func (t *trial) checkSignal(e record.Event) {
	if e.Kind == record.Renumbered && !t.renumbered(e.At) {
		t.breach(1, e.At, false, "renumbered was signalled, but no source had changed its numbers")
	}
	if e.Kind == record.Ended {
		for _, s := range t.Channel.Sources {
			// The signal may cross the source's return.
			finished := slices.ContainsFunc(s.Faults, func(f *plan.Fault) bool {
				return f.Do == scenario.Exit && f.At <= e.At && e.At < f.Undo+settleTime
			})
			if known := t.exact != nil && t.lossKnown(s, e.At); known || !finished {
				t.breach(4, e.At, t.exact != nil && !known, "ended was signalled, but source %s had not finished cleanly", s.Name)
				if t.exact == nil || known {
					return
				}
			}
		}
		return
	}
	// A newcomer who was refused may not hear of groups until the first that it is owed.
	waiting := t.admitted > t.From && e.At <= t.admitted+joinTime+2*t.Channel.Group
	possible := !waiting && t.keepsUp() && t.Channel.Group < t.Viewer.Audience.Budget && !t.hindered(e.At-signalTime, e.At)
	// A source that returns in the middle of a group needs two to finish one. A path needs no such time.
	if possible && slices.ContainsFunc(t.Channel.Sources, func(s *plan.Source) bool {
		return t.world.healthy(s, t.track, e.At-inFlight-2*t.Channel.Group, e.At) && t.reaches(s, e.At-inFlight, e.At) && t.continues(s, e.At)
	}) {
		// It takes a delay of what the budget leaves a whole group to make a channel stale.
		aside := t.explains(t.Viewer.Audience.Budget-t.Channel.Group, e.At-signalTime, e.At)
		t.breach(4, e.At, aside, "%v was signalled for a channel that could be served", e.Kind)
	}
}

// continues reports whether a source counts as the viewer's subscription does at a time. One
// that counts differently can be played only after a signal to subscribe anew.
func (t *trial) continues(s *plan.Source, at time.Duration) bool {
	last, ok := t.lastDelivery(at)
	seq, group := t.world.seq(s, at)
	return !ok || t.isCatalog() || seq-last.Seq == uint64(group-int(last.Group))
}

// lastDelivery returns the latest group before a time, unless the viewer has subscribed anew since.
func (t *trial) lastDelivery(before time.Duration) (record.Event, bool) {
	for _, e := range slices.Backward(t.Events[:t.eventsBefore(before)]) {
		if e.Kind == record.Restarted || e.Kind == record.Delivered {
			return e, e.Kind == record.Delivered
		}
	}
	return record.Event{}, false
}

func (t *trial) eventsBefore(at time.Duration) int {
	n, _ := slices.BinarySearchFunc(t.Events, at, func(e record.Event, at time.Duration) int { return cmp.Compare(e.At, at) })
	return n
}

// checkSwitches checks that failback doesn't oscillate (P5): one change in the
// world explains one switch away and one back.
func (t *trial) checkSwitches() {
	var cause *window
	switches, since := 0, t.From
	for i := 1; i < len(t.deliveries); i++ {
		from, to := t.deliveries[i-1], t.deliveries[i]
		if from.Relay != to.Relay {
			t.record.Moves++
			t.trouble(to.At, int(from.Relay), record.Trouble{Moves: 1})
			switches = 0
			continue
		}
		if from.Source == to.Source {
			continue
		}
		t.record.Switches++
		// The machine that applied a fault may be ahead of the viewer's.
		at := to.At + t.world.ClockError
		for _, w := range t.windows {
			if w.At <= at && (cause == nil || w.At > cause.At) {
				cause, switches = w, 0
			}
		}
		cost := func(e record.Event) int {
			return t.world.cost(t.Channel.Sources[e.Source], t.track, int(e.Relay), to.At)
		}
		// A channel's tracks prefer one source, so a fault of one can move the others.
		lasting := slices.ContainsFunc(t.Channel.Sources[from.Source].Faults, func(f *plan.Fault) bool {
			return f.At <= at && to.At < f.Undo
		})
		if cost(from) < unreachable && cost(to) >= cost(from) && !lasting && (cause == nil || to.At > cause.At+hitWindow) {
			if t.channelLate.Within(to.At-hitWindow, to.At) > 0 {
				t.record.Aside.Needless++
			} else if t.record.Needless++; t.record.Needless == 1 {
				t.record.NeedlessSwitch = t.example(to.At, "the source changed for no reason")
			}
		}
		// A group that an earlier fault spoilt at one source must come from another, however late.
		if s, group := t.Channel.Sources[from.Source], int(to.Group); cause != nil && end(s, group) < cause.At && t.spoiltAt(s, group) {
			continue
		}
		if switches == 0 {
			since = from.At
		}
		// A viewer's first group may be from a source that merely came first.
		if switches++; switches > 3 {
			// Each stall of a source's process explains one switch away and one back.
			t.breach(5, to.At, switches <= 3+2*t.channelLate.Count(since-aftermath, to.At), "the source changed %d times with no fault in between", switches)
		}
	}
}

// spoiltAt reports whether a source's copy of a group is of no use. One that players can wait for is not spoilt.
func (t *trial) spoiltAt(s *plan.Source, group int) bool {
	from, to := s.Nominal(group, 0), end(s, group)
	delays := []scenario.Action{scenario.Slow, scenario.Lag, scenario.Pause, scenario.Stall}
	delayed := slices.ContainsFunc(s.Faults, func(f *plan.Fault) bool {
		return slices.Contains(delays, f.Do) && f.At <= to && f.Undo > from && f.Covers(t.track)
	})
	if at, whole := s.Emit(t.track, group, t.Channel.Frames-1); delayed && whole && at <= to+playerMargin {
		return false
	}
	return !t.world.healthy(s, t.track, from, to)
}

// resumeTime is P2's at any phase. Groups of 3 s or more can meet the usual one only after a late fault, so have a second more than their length.
func (t *trial) resumeTime() time.Duration {
	if t.Channel.Group >= resumeTime {
		return t.Channel.Group + time.Second
	}
	return resumeTime
}
