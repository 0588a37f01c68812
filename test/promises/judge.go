package promises

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// The figures of docs/guarantees.md.
const (
	resume        = 3 * time.Second // also how long after healing something counts
	defaultBudget = 4 * time.Second
	period        = 2 * time.Second // of the longest groups here
	patience      = 10 * time.Second
	lateForGood   = 20 * time.Second
	coldJoin      = 2200 * time.Millisecond
	quicIdle      = 5 * time.Second // the silence after which a QUIC connection times out
	routeDeath    = 5 * time.Second
)

// What the judge allows where the promises give no figure.
const (
	margin   = time.Second            // from a group's end to its delivery
	crossing = 550 * time.Millisecond // a group with less of its budget left is not owed
	ownIdle  = 3 * time.Second        // after which a stock viewer on QUIC gives its connection up
	nextPing = 2 * time.Second        // a stock viewer on QUIC sends a packet every 1.5 s
	transit  = 150 * time.Millisecond // that a perfect mesh needs for the end of a group
	handOver = 30 * time.Millisecond  // from the library's last look at an age to the recorder's
)

// Finding is a breach of a promise. With Promise "target" it is a skip or a freeze that
// P2 allows, and with "health" a false report of a source.
type Finding struct {
	Promise string
	At      Time
	Who     string
	What    string
	By      Time // how late, if it is about time
	Void    bool // it is about time, and the recorder itself ran late just then
	Known   bool // it is a late resumption, or a clockless source's loss, that journal/known-issues.md lists
}

// Judge checks a record against every promise.
func Judge(r *Record) []Finding {
	findings := append(judgeRoutes(r), judgeHealth(r)...)
	for _, w := range r.Watches {
		c := &hearing{r: r, w: w}
		c.order()
		if w.Track == Catalog {
			c.state()
			c.changes()
		} else {
			c.gather()
			c.playback()
			c.resumptions()
			c.ages()
			c.silences()
			c.signals()
			c.oscillation()
			c.resets()
			c.drops()
			c.strays()
		}
		findings = append(findings, c.findings...)
	}
	slices.SortStableFunc(findings, func(a, b Finding) int { return int(a.At - b.At) })
	return findings
}

// hearing is the judging of one subscription.
type hearing struct {
	r        *Record
	w        *Watch
	groups   []Event
	born     map[int]Time // by slot
	owed     map[int]Time // by slot: when the later of the sources that count finished it
	findings []Finding
}

func (c *hearing) find(promise string, at Time, format string, args ...any) {
	c.findings = append(c.findings, Finding{
		Promise: promise, At: at, What: fmt.Sprintf(format, args...),
		Who: fmt.Sprintf("%s on %s %s/%s (joined %.2f)", c.w.Viewer, c.w.Scheme, c.w.Channel, c.w.Track, c.w.From.Seconds()),
	})
}

func (c *hearing) lives() []*Life {
	return slices.DeleteFunc(slices.Clone(c.r.Lives), func(l *Life) bool { return l.Channel != c.w.Channel })
}

// gather works out each group's birth, and which groups could be served here.
func (c *hearing) gather() {
	c.born, c.owed = map[int]Time{}, map[int]Time{}
	aligned := slices.DeleteFunc(c.lives(), func(l *Life) bool { return l.Counts == Forever })
	for _, l := range aligned {
		for _, s := range l.Sent[c.w.Track] {
			c.born[s.Slot] = max(c.born[s.Slot], s.Due+l.Skew-s.Covers)
		}
	}
	// The earliest source that has been on time sets the live edge from then on, even once it is gone.
	for _, earlier := range aligned {
		sent := earlier.Sent[c.w.Track]
		first := slices.IndexFunc(sent, func(s Sent) bool { return s.To < s.Due+earlier.Skew+resume })
		for _, l := range aligned {
			for _, s := range l.Sent[c.w.Track] {
				if first >= 0 && s.Slot >= sent[first].Slot {
					c.born[s.Slot] = min(c.born[s.Slot], s.Due+earlier.Skew-s.Covers)
				}
			}
		}
	}
	for _, l := range c.lives() {
		for _, s := range l.Sent[c.w.Track] {
			fresh := s.To+crossing <= c.born[s.Slot]+min(c.w.Budget, defaultBudget)
			paced := Span{s.From - lateForGood - resume, s.To}
			redated := !fresh && s.Steadily <= paced.From && c.alone(l, paced)
			window := Span{s.To - resume, s.To + margin}
			if (fresh || redated) && max(s.Steadily, l.Counts) <= window.From && l.To > s.To+crossing &&
				c.r.reaches(l, c.open(window), window) && !anyOverlaps(c.w.Away, window) && !c.stranded(s.To) {
				c.owed[s.Slot] = max(c.owed[s.Slot], s.To)
			}
		}
	}
}

// stranded reports whether a stock viewer's relay had by t been down for so long
// that QUIC drops the connection. The viewer learns of that only from its own timer.
func (c *hearing) stranded(t Time) bool {
	return c.w.Stock && slices.Contains(udpSchemes, c.w.Scheme) && slices.ContainsFunc(c.r.Down[c.w.Relays[0]], func(s Span) bool {
		return c.w.Dialled < s.From && s.From+quicIdle < s.To && t < s.To+quicIdle+margin && t > s.From
	})
}

// alone reports whether no other source of the channel sent anything during s.
func (c *hearing) alone(l *Life, s Span) bool {
	return !slices.ContainsFunc(c.lives(), func(o *Life) bool {
		return o != l && slices.ContainsFunc(o.Sent[c.w.Track], func(g Sent) bool { return s.has(g.To) })
	})
}

func (c *hearing) sent(e Event) (Sent, bool) {
	all := c.r.Lives[e.Life].Sent[c.w.Track]
	i, ok := slices.BinarySearchFunc(all, e.Slot, func(s Sent, slot int) int { return s.Slot - slot })
	if !ok {
		return Sent{}, false
	}
	return all[i], true
}

// order checks P1.
func (c *hearing) order() {
	for _, e := range c.w.Events {
		if e.Signal != "" {
			continue
		}
		if e.Flaw != "" {
			c.find("P1", e.At, "group %d: %s", e.Seq, e.Flaw)
			continue
		}
		s, ok := c.sent(e)
		if !ok || c.r.Lives[e.Life].Channel != c.w.Channel || s.Seq != e.Seq && c.w.Track != Catalog {
			c.find("P1", e.At, "group %d is none that a source of this track finished", e.Seq)
			continue
		}
		if n := len(c.groups); n > 0 && e.Seq <= c.groups[n-1].Seq {
			c.find("P1", e.At, "group %d after %d", e.Seq, c.groups[n-1].Seq)
		}
		c.groups = append(c.groups, e)
	}
}

// state checks that a viewer who gets media from a source also gets a catalog.
func (c *hearing) state() {
	for _, w := range c.r.Watches {
		if w.Viewer != c.w.Viewer || w.Channel != c.w.Channel || len(c.groups) > 0 {
			continue
		}
		played := slices.DeleteFunc(slices.Clone(w.Events), func(e Event) bool { return e.Signal != "" || !c.w.has(e.At) })
		if len(played) > 0 && played[len(played)-1].At > played[0].At+resume {
			c.findLate("P4", played[0].At+resume, played[len(played)-1].At-played[0].At-resume, "media plays, but no catalog came")
			return
		}
	}
}

// changes checks that a viewer's catalog never goes back, and ends as the latest that a source in its reach has.
func (c *hearing) changes() {
	held := 0
	for _, e := range c.groups {
		if e.Slot < held {
			c.find("P1", e.At, "catalog %d after %d", e.Slot, held)
		}
		held = e.Slot
	}
	lately := Span{c.w.To - patience, c.w.To}
	if len(c.groups) == 0 || c.w.From > lately.From || anyOverlaps(c.w.Away, lately) {
		return
	}
	for _, l := range c.lives() {
		all := l.Sent[Catalog]
		if n := len(all) - 1; n > 0 && all[n].Slot > held && all[n].To < lately.From && l.To > lately.To && c.r.reaches(l, c.w.Relays, lately) {
			c.findLate("P1", c.w.To, patience-resume, "it kept catalog %d, though %s sent %d at %.2f", held, l.Name, all[n].Slot, all[n].To.Seconds())
			return
		}
	}
}

// playback checks P2. Each group that is owed, or a later one, must come within
// the margin, or within 3 s of a fault near it that touches the viewer. Each such
// fault excuses one skip.
func (c *hearing) playback() {
	excused := map[Time]bool{}
	var quiet Time // one outage is one finding, but one that is void must not hide the rest of it
	for _, slot := range slices.Sorted(maps.Keys(c.owed)) {
		end := c.owed[slot]
		near := slices.DeleteFunc(slices.Clone(c.r.Faults), func(f Fault) bool {
			return f.Planned || !(Span{end - resume, end + margin}).overlaps(Span{f.At, f.At + f.Lasts}) || !c.touches(f)
		})
		// A fault that lasts may hinder later groups too, but the first to end after any fault has only the 3 s.
		first := slices.ContainsFunc(near, func(f Fault) bool { return (Span{max(c.owed[slot-1], c.born[slot]), end}).has(f.At) })
		deadline, excuse := end+margin, Forever
		for _, f := range near {
			deadline = max(deadline, f.At+resume)
			if !first {
				deadline = max(deadline, min(f.At+f.Lasts, end-margin)+resume)
			}
			// Freshness wins: a group with less than the margin left may give way to the next.
			if next, ok := c.owed[slot+1]; ok && c.w.Budget < defaultBudget && end+margin > c.born[slot]+c.w.Budget {
				deadline = max(deadline, next+crossing)
			}
			if !excused[f.At] && !f.Delays {
				excuse = min(excuse, f.At)
			}
		}
		if end < c.w.From+coldJoin || deadline > c.w.To || end < quiet {
			continue
		}
		i := slices.IndexFunc(c.groups, func(e Event) bool { return e.Slot >= slot })
		switch {
		case i < 0:
			if !c.findLate("P2", deadline, c.w.To-deadline-period, "slot %d ended at %.2f, and nothing came until the viewer left at %.2f", slot, end.Seconds(), c.w.To.Seconds()) {
				return
			}
		case c.groups[i].At > deadline:
			if !c.findLate("P2", deadline, overdue(c.groups[i], slot, deadline), "slot %d ended at %.2f, but slot %d came at %.2f", slot, end.Seconds(), c.groups[i].Slot, c.groups[i].At.Seconds()) {
				quiet = c.groups[i].At
			}
		case c.groups[i].Slot == slot && c.groups[i].At > end+margin:
			c.findTimed("target", end, "slot %d came %.2f s after its end", slot, (c.groups[i].At - end).Seconds())
		case c.groups[i].Slot == slot || i == 0:
		case excuse != Forever:
			excused[excuse] = true
			c.findTimed("target", end, "skipped slot %d", slot)
		default:
			if !c.findTimed("P2", end, "skipped from slot %d to %d", c.groups[i-1].Slot, c.groups[i].Slot) {
				quiet = c.groups[i].At
			}
		}
	}
}

// overdue returns how much of a group's delay a hiccup's length must explain. As a stall of the sources, any hiccup may cost one skip.
func overdue(e Event, slot int, deadline Time) Time {
	if e.Slot > slot {
		deadline += period
	}
	return e.At - deadline
}

// resumptions runs P2's clock from each fault, whatever playback allows for a standby's lag, a short budget or a later fault.
func (c *hearing) resumptions() {
	faults := slices.DeleteFunc(slices.Clone(c.r.Faults), func(f Fault) bool { return f.Planned || !c.touches(f) })
	for _, f := range faults {
		clock := Span{f.At, f.At + resume}
		slot, possible := c.firstPossible(clock)
		told := slices.ContainsFunc(c.findings, func(o Finding) bool {
			return o.Promise == "P2" && !o.Void && (Span{f.At, clock.To + margin}).has(o.At)
		})
		if !possible || told || c.groupsBefore(f.At) == 0 || clock.To > c.w.To || anyOverlaps(c.w.Away, clock) {
			continue
		}
		next := Event{At: c.w.To + 1, Slot: slot + 1}
		if i := slices.IndexFunc(c.groups, func(e Event) bool { s, _ := c.sent(e); return s.To > f.At }); i >= 0 {
			next = c.groups[i]
		}
		if next.At > clock.To {
			c.findLate("P2", clock.To, overdue(next, slot, clock.To), "slot %d ended at %.2f, but nothing that ended after the fault had come", slot, c.owed[slot].Seconds())
			c.findings[len(c.findings)-1].Known = c.isKnown(clock, slot, next) || c.findings[len(c.findings)-1].Known
		}
	}
}

// isKnown reports whether a viewer resumed late only because its short budget cost it one group,
// or because a further fault struck that group's way, and it resumed within 3 s of that one.
func (c *hearing) isKnown(clock Span, slot int, next Event) bool {
	return c.lostToBudget(slot, next) ||
		slices.ContainsFunc(c.r.Faults, func(f Fault) bool {
			return !f.Planned && f.At > clock.From && clock.has(f.At) && next.At <= f.At+resume && c.inTheWay(f, slot)
		})
}

// lostToBudget reports whether a viewer with a short budget skipped just one group, and had the next on time.
func (c *hearing) lostToBudget(slot int, next Event) bool {
	return c.w.Budget < defaultBudget && next.Slot == slot+1 && next.At <= c.owed[next.Slot]+margin
}

// firstPossible returns the first group with which a perfect mesh would stop a fault's clock.
// It needs the margin to get over a further fault in that group's way.
func (c *hearing) firstPossible(clock Span) (slot int, ok bool) {
	for _, slot := range slices.Sorted(maps.Keys(c.owed)) {
		end := c.owed[slot]
		if end > clock.From && end+transit <= clock.To && !c.endedBy(slot, clock.From) && !slices.ContainsFunc(c.r.Faults, func(f Fault) bool {
			return !f.Planned && f.At > clock.To-margin && f.At <= min(end+margin, clock.To) && c.inTheWay(f, slot)
		}) {
			return slot, true
		}
	}
	return 0, false
}

// endedBy reports whether any source had finished a group by a time.
func (c *hearing) endedBy(slot int, t Time) bool {
	return slices.ContainsFunc(c.lives(), func(l *Life) bool {
		return slices.ContainsFunc(l.Sent[c.w.Track], func(s Sent) bool { return s.Slot == slot && s.To <= t })
	})
}

// ages checks P3.
func (c *hearing) ages() {
	for _, e := range c.groups {
		born, known := c.born[e.Slot] // not if only a misaligned source sent it
		if s, _ := c.sent(e); !known || e.At >= s.Steadily+lateForGood && c.alone(c.r.Lives[e.Life], Span{e.At - defaultBudget, e.At}) {
			born = s.From - s.Covers
		}
		unread := c.w.Stock && anyOverlaps(c.w.Away, Span{born, e.At})
		if age := e.At - born; age > c.w.Budget+handOver && !unread {
			c.findLate("P3", e.At, age-c.w.Budget-handOver, "slot %d from %s is %.2f s old; the budget is %v", e.Slot, c.r.Lives[e.Life].Name, age.Seconds(), c.w.Budget)
		}
	}
}

// silences checks the time limit of P4. A signal stands until the next group.
func (c *hearing) silences() {
	last := Event{At: c.w.From}
	for _, e := range append(slices.Clone(c.w.Events), Event{At: c.w.To}) {
		gap := Span{last.At, e.At}
		excused := anyOverlaps(c.w.Away, gap) || c.w.Stock && anyOverlaps(c.r.Down[c.w.Relays[0]], gap)
		if last.Signal == "" && e.At-last.At > patience && !excused {
			c.findLate("P4", last.At+patience, e.At-last.At-patience, "no group or signal from %.2f to %.2f", last.At.Seconds(), e.At.Seconds())
		}
		last = e
	}
}

// signals checks that each signal of P4 is true.
func (c *hearing) signals() {
	for _, e := range c.w.Events {
		switch e.Signal {
		case "":
		case Ended:
			if !c.finished(e.At) {
				c.find("P4", e.At, "ended, but not every source has finished cleanly")
			}
		case Unavailable:
			for _, end := range c.owed {
				if end >= c.w.From && (Span{e.At - 2*margin, e.At - margin/2}).has(end) {
					c.findLate("P4", e.At, e.At-end-transit, "unavailable, but a group that ended at %.2f could be served", end.Seconds())
					break
				}
			}
		case Renumbered:
			if !slices.ContainsFunc(c.lives(), func(l *Life) bool { return l.Renumbered && l.Counts != Forever && l.From < e.At }) {
				c.find("P4", e.At, "renumbered (%s), but no source has changed the channel's count", e.Detail)
			}
		default:
			if e.Signal != Overloaded || !c.refusable(e.At) {
				c.find("P4", e.At, "signal %q (%s)", e.Signal, e.Detail)
			}
		}
	}
}

// refusable reports whether a stock viewer was at t a newcomer to a relay that had no room, or hardly
// ran. One whose connection has brought any group is no newcomer, whatever it asks for next.
func (c *hearing) refusable(t Time) bool {
	relay, now := c.w.Relays[0], Span{t, t}
	return c.w.Stock && (anyOverlaps(c.r.Full[relay], now) || anyOverlaps(c.r.Down[relay], now)) &&
		!slices.ContainsFunc(c.r.Watches, func(w *Watch) bool {
			return w.Viewer == c.w.Viewer && w.Dialled == c.w.Dialled && w.Track != Catalog &&
				slices.ContainsFunc(w.Events, func(e Event) bool { return e.Signal == "" && e.At <= t })
		})
}

// strays checks that a misaligned source disturbs nobody while the channel's own count can be had.
func (c *hearing) strays() {
	for _, e := range c.groups {
		if l := c.r.Lives[e.Life]; l.Counts == Forever && c.owed[e.Slot] > 0 {
			c.findLate("P2", e.At, margin, "slot %d came from %s, which is misaligned", e.Slot, l.Name)
			return
		}
	}
}

// finished reports whether each source's latest life had ended cleanly at t.
func (c *hearing) finished(t Time) bool {
	done := map[string]bool{}
	for _, l := range c.lives() {
		if l.From+resume < t {
			done[l.Name] = l.Clean && l.To <= t
		}
	}
	return len(done) > 0 && !slices.Contains(slices.Collect(maps.Values(done)), false)
}

// oscillation allows three changes of source between two faults.
func (c *hearing) oscillation() {
	changes := map[int]int{} // by the number of faults so far
	for i := 1; i < len(c.groups); i++ {
		e := c.groups[i]
		if e.Life == c.groups[i-1].Life {
			continue
		}
		era := slices.IndexFunc(c.r.Faults, func(f Fault) bool { return f.At > e.At })
		if changes[era]++; changes[era] == 4 {
			c.findTimed("P5", e.At, "a fourth change of source with no fault in between")
		}
	}
}

// resets checks that a restarted relay ends a stock viewer's old connection at its next
// packet. Until then the viewer gets neither groups nor a signal from a relay that lives.
func (c *hearing) resets() {
	for _, f := range c.r.Faults {
		if f.What == Restart && c.w.Stock && f.Struck[0] == c.w.Relays[0] && c.w.To > f.At+nextPing &&
			slices.ContainsFunc(c.r.Down[f.Struck[0]], func(s Span) bool { return c.w.Dialled < s.From && s.To-s.From < margin && s.has(f.At) }) {
			c.findLate("P4", f.At+nextPing, c.w.To-f.At-nextPing, "the connection outlived its relay's restart at %.2f, until %.2f", f.At.Seconds(), c.w.To.Seconds())
		}
	}
}

// drops checks that a stock viewer loses its connection only to a relay that is full,
// has stopped, or was away for an idle timeout. A bare disconnect is no signal.
func (c *hearing) drops() {
	relay, open := c.w.Relays[0], Span{c.w.Dialled, c.w.To}
	if !c.w.Dropped || anyOverlaps(c.r.Full[relay], open) {
		return
	}
	idle := quicIdle
	if slices.Contains(udpSchemes, c.w.Scheme) {
		idle = ownIdle
	}
	if !slices.ContainsFunc(c.r.Down[relay], func(s Span) bool {
		return s.overlaps(open) && (s.To-s.From >= idle || anyOverlaps(c.r.Running[relay], s))
	}) {
		var away Time
		for _, s := range c.r.Down[relay] {
			if s.overlaps(open) {
				away = max(away, s.To-s.From)
			}
		}
		c.findLate("P4", c.w.To, idle-away-nextPing, "the connection was lost, though its relay lived")
	}
}

// judgeRoutes checks the samples of /routes for loops and for dead routes.
func judgeRoutes(r *Record) (findings []Finding) {
	told := map[string]bool{}
	for _, route := range r.Routes {
		what := ""
		recently := Span{route.At - routeDeath, route.At}
		asked := Span{recently.From, route.At + route.Took}
		relay := route.Hops[0]
		if route.AtTwin {
			relay += Twin
		}
		dead := func(relay string) bool {
			return !anyOverlaps(r.Running[relay], asked) &&
				slices.ContainsFunc(r.Down[relay], func(s Span) bool { return s.has(recently.From) && s.has(recently.To) })
		}
		switch {
		case len(slices.Compact(slices.Sorted(slices.Values(route.Hops)))) != len(route.Hops):
			what = "loops"
		case route.State == "unstable" || anyOverlaps(r.Down[relay], Span{route.At - resume, route.At}):
		case !slices.ContainsFunc(r.Lives, func(l *Life) bool {
			return l.Channel == route.Channel && l.Name == route.Source && l.overlaps(asked)
		}):
			what = "outlives its source"
		case slices.ContainsFunc(route.Hops, func(hop string) bool {
			twinned := slices.ContainsFunc(r.Links, func(l [2]string) bool { return slices.Contains(l[:], hop+Twin) })
			return dead(hop) && (!twinned || dead(hop+Twin))
		}):
			what = "outlives a relay on it"
		}
		who := fmt.Sprintf("route %s %s %v", route.Channel, route.Source, route.Hops)
		if what != "" && !told[who] {
			told[who] = true
			findings = append(findings, Finding{Promise: "P5", At: route.At, Who: who, What: what + ", as " + route.State})
		}
	}
	return findings
}
