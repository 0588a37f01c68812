package judge

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/check/drill/scenario"
)

// A simulated run has no lines, no late load and one clock, so it gets none of a drill's allowances, and
// the targets bind it as the promises do: whenever some source counts, nothing is skipped or refused.

// strayDistance is how far apart two counts must be before a relay can tell that one is astray.
const strayDistance = 2 * time.Minute

// exact is what those rules need to know of a subscription.
type exact struct {
	peers          []*trial         // all those of its channel
	serves         []record.Periods // by the source's rank
	served         record.Periods   // by any
	struck, undone []time.Duration  // in order
	lasting        record.Periods   // when some fault is in force
}

func newExact(t *trial, peers []*trial) *exact {
	x := &exact{peers: peers}
	for _, s := range t.Channel.Sources {
		x.serves = append(x.serves, t.serves(s))
		x.served = x.served.With(x.serves[s.Rank]...)
	}
	for _, e := range t.edges() {
		f := e.Fault
		if !e.Undo {
			x.lasting = x.lasting.With(record.Period{From: f.At, To: f.Undo})
		}
		// A source that changes its relay or its count is lost and then back, both ways.
		if !e.Undo || f.Do == scenario.Move || f.Do == scenario.Renumber {
			x.struck = append(x.struck, e.At)
		}
		if e.Undo || f.Do == scenario.Move || t.routedAround(f) {
			x.undone = append(x.undone, e.At)
		}
		if e.Undo && f.Then == scenario.Jump && f.Fault.Sources != nil && f.Fault.Sources.Track == "" {
			x.undone = append(x.undone, e.At) // it abandons the open group, so viewers who have come back leave once more
		}
	}
	for _, f := range t.world.simulation.Outages {
		if f.Do == scenario.Kill { // the end of a drain
			x.struck = append(x.struck, f.At)
		}
	}
	slices.Sort(x.struck)
	return x
}

// routedAround reports whether a fault breaks a source's best path and leaves another. That source is back with no undoing.
func (t *trial) routedAround(f *plan.Fault) bool {
	w := t.world
	return inMesh(f) && severs(f) && slices.ContainsFunc(t.Channel.Sources, func(s *plan.Source) bool {
		ingress := w.ingress(s, f.At)
		return w.alive.at(f.At-1).crosses(ingress, t.relays[0], f) && w.alive.at(f.At).joins(ingress, t.relays[0])
	})
}

// upTo counts the times that are no later than one.
func upTo(times []time.Duration, at time.Duration) int {
	n, _ := slices.BinarySearch(times, at+1)
	return n
}

// anotherServes reports whether a source other than a group's has served the viewer throughout a time.
func (x *exact) anotherServes(e record.Event, from, to time.Duration) bool {
	for rank, periods := range x.serves {
		if rank != int(e.Source) && since(periods, from, to) {
			return true
		}
	}
	return false
}

// startOf returns when the earliest source would send a group's first frame.
func (t *trial) startOf(group int32) time.Duration {
	at := plan.Never
	for _, s := range t.Channel.Sources {
		at = min(at, s.Nominal(int(group), 0))
	}
	return at
}

// endOf returns when the latest source would send a group's last frame.
func (t *trial) endOf(group int32) (at time.Duration) {
	for _, s := range t.Channel.Sources {
		at = max(at, end(s, int(group)))
	}
	return at
}

// allDeclare reports whether nothing about the channel needs to be guessed.
func (t *trial) allDeclare() bool {
	return !slices.ContainsFunc(t.Channel.Sources, func(s *plan.Source) bool { return s.Guessed || s.URL })
}

// renumbered reports whether any of the channel's sources has changed its count by a time.
func (t *trial) renumbered(by time.Duration) bool {
	return slices.ContainsFunc(t.Channel.Sources, func(s *plan.Source) bool {
		if t.exact == nil {
			return slices.ContainsFunc(s.Faults, func(f *plan.Fault) bool { return f.Do == scenario.Renumber && f.At <= by })
		}
		counts := t.world.sent(s).Counts
		return len(counts) > 0 && counts[0].From <= by
	})
}

// joined returns when the viewer last subscribed, by a time.
func (t *trial) joined(by time.Duration) time.Duration {
	for _, e := range slices.Backward(t.Events[:t.eventsBefore(by+1)]) {
		if e.Kind == record.Restarted {
			return e.At
		}
	}
	return t.From
}

func (t *trial) checkExactly() {
	previous := t.From
	var playing *record.Event
	for e, last := range t.succession() {
		t.checkFlow(last, previous, e.At)
		previous, playing = e.At, last
		switch {
		case e.Kind == record.Restarted:
			playing = nil
		case e.Kind == record.Withdrawn || e.Kind >= record.Unavailable:
			t.checkRefusal(e)
		case e.Kind == record.Cut && !t.isCatalog():
			t.checkCut(e)
		case e.Kind == record.Delivered:
			if playing = &e; !t.isCatalog() {
				t.checkDelivery(e, last)
			}
		}
	}
	t.checkFlow(playing, previous, t.To)
	if !t.isCatalog() {
		t.checkReturns()
		t.checkShortGroups()
	}
}

// checkFlow runs P2's clock through a time without events. It starts again with each group, each fault, and each time that a source begins to count.
func (t *trial) checkFlow(last *record.Event, from, to time.Duration) {
	if last != nil && t.isCatalog() {
		return
	}
	for _, served := range t.exact.served {
		start := served.From
		if last != nil {
			start = max(start, t.endOf(last.Group))
		}
		for _, at := range t.exact.struck {
			if at > start && at <= max(start+t.resumeTime(), from) {
				start = at
			}
		}
		limit := max(start+t.resumeTime(), from)
		// Until something strikes, a joiner who has started on a late source is owed only that one's pace.
		if last != nil && last.Source == t.deliveries[0].Source && upTo(t.exact.struck, t.From) == upTo(t.exact.struck, to) &&
			t.deliveries[0].At > t.endOf(t.deliveries[0].Group)+playerMargin && t.ended(*last) > t.endOf(last.Group)+maxUsual {
			limit = max(limit, last.At+t.Channel.Group+maxUsual)
		}
		if limit < min(to, served.To) {
			t.breach(2, limit, false, "no new group came within %v of %.3fs, though a source counted", t.resumeTime(), start.Seconds())
		}
	}
}

func (t *trial) checkDelivery(e record.Event, last *record.Event) {
	switch {
	case last == nil:
		t.checkCount(e)
	case e.Seq > last.Seq+1 && since(t.exact.served, t.startOf(last.Group+1), e.At):
		t.breach(2, e.At, false, "%d groups were skipped before group %d, though a source counted", e.Seq-last.Seq-1, e.Seq)
	case e.Source != last.Source && upTo(t.exact.struck, e.At)+t.takesBy(e.At) == 0 && t.joined(e.At) > hitWindow && t.allDeclare():
		t.breach(5, e.At, false, "the source changed before any fault")
	}
}

// checkCount fails a joiner who is started on a count that the channel's other viewers
// have seen to be astray, while theirs could be had.
func (t *trial) checkCount(e record.Event) {
	theirs, source := false, t.Channel.Sources[e.Source]
	for _, o := range t.exact.peers {
		for _, d := range o.deliveries {
			if !o.isCatalog() && first(d) == first(e) && d.At < e.At && e.At-d.At < lateForGood {
				return
			}
		}
		last, ok := o.lastDelivery(e.At)
		if !ok || o.Track != t.Track || o.To < e.At || e.At-last.At > t.Channel.Group+playerMargin || e.At-o.joined(e.At) < hitWindow {
			continue
		}
		apart := (time.Duration(int(last.Seq)-int(e.Seq)) * t.Channel.Group).Abs()
		theirs = theirs || apart > strayDistance && t.world.sent(t.Channel.Sources[last.Source]).Seq(int(last.Group), e.At) == last.Seq &&
			since(t.exact.serves[last.Source], t.joined(e.At)+1, e.At) && t.world.counts(source, t.track, o.relays[0]).Touch(e.At, e.At)
	}
	if theirs {
		t.breach(2, e.At, false, "it was started on group %d of source %s, which is not the channel's count", e.Seq, source.Name)
	}
}

// checkReturns allows one return to an earlier source for each fault and each undoing (P5).
func (t *trial) checkReturns() {
	var left []uint8
	faulted, returns := false, 0
	for e, last := range t.succession() {
		if e.Kind != record.Delivered || last == nil || e.Source == last.Source {
			continue
		}
		struck := upTo(t.exact.struck, e.At)
		if struck > 0 && !faulted {
			faulted, left = true, nil // it may have joined on a standby, which a fault brings back
		}
		if left = append(left, last.Source); slices.Contains(left, e.Source) {
			if returns++; returns > struck+upTo(t.exact.undone, e.At)+t.takesBy(e.At) {
				t.breach(5, e.At, false, "the source changed %d times for %d faults", len(left), struck)
			}
		}
	}
}

// checkShortGroups accepts a group that its source finished early only if that declared no count of frames (P1).
// Even then no other may have had it whole, unless the budget left no time to fetch that.
func (t *trial) checkShortGroups() {
	for i, e := range t.Events {
		if t.Notes[i].Lacking {
			t.breach(1, e.At, false, "group %d had fewer frames than its source declared", e.Seq)
		} else if t.Notes[i].Short && t.Viewer.Audience.Budget >= t.Channel.Group+2*time.Second &&
			t.exact.anotherServes(e, t.startOf(e.Group), max(t.endOf(e.Group), e.At)) {
			t.breach(1, e.At, false, "group %d was short, and another source had it whole", e.Seq)
		}
	}
}

// checkCut allows a group to be cut only near a fault. A failback comes later, and must wait for a boundary (P5).
func (t *trial) checkCut(e record.Event) {
	x, from := t.exact, e.At-hitWindow
	if t.joined(e.At) < from && !x.lasting.Touch(from, e.At) && upTo(x.struck, from) == upTo(x.struck, e.At) {
		t.breach(5, e.At, false, "a group was cut, with no fault to cause it")
	}
}

// checkRefusal fails a relay that gives up on a channel that it could serve (P4). Stock players stop when a channel is withdrawn.
func (t *trial) checkRefusal(e record.Event) {
	switch {
	case e.Kind == record.Ended, e.Kind == record.Withdrawn && t.renumbered(e.At):
	case e.Kind == record.TooLong:
		if budget := t.Viewer.Audience.Budget; budget > t.Channel.Group+playerMargin {
			t.breach(4, e.At, false, "groups of %v were called too long for a budget of %v", t.Channel.Group, budget)
		}
	case t.exact.served.Touch(e.At, e.At):
		t.breach(4, e.At, false, "%v was signalled, though a source counted", e.Kind)
	}
}

// exactSignalDue starts P4's clock again only when the viewer's relay has been frozen, or when a track rests.
func (t *trial) exactSignalDue(from, until time.Duration) time.Duration {
	if until <= from+signalTime {
		return until
	}
	excuses := t.rests()
	for _, f := range t.world.alive.faults {
		if f.Do == scenario.Pause && stops(f, t.relays[0]) {
			excuses = append(excuses, record.Period{From: f.At, To: f.Undo})
		}
	}
	for _, p := range record.Periods(nil).With(excuses...) {
		if p.From <= from+signalTime {
			from = max(from, p.To)
		}
	}
	return from + signalTime
}
