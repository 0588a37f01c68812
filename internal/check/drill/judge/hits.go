package judge

import (
	"fmt"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
)

// outcome is what became of one group that the viewer was owed.
type outcome struct {
	group   int
	due     time.Duration
	window  *window
	skipped bool
	late    time.Duration // on arrival
	at      time.Duration // when it was delivered
	raw     time.Duration // the same, with no time allowed for the port or the line's rate
	gap     time.Duration // since the delivery before
	froze   bool
	pace    record.Event // the delivery that came earliest for its group, and so set the player's clock
	relay   int          // the viewer's, when it began to wait for the group
	aside   bool         // the load ran late while it waited, and that explains any harm
}

// measure takes the join time, the lateness and the hits, and checks the skips.
func (t *trial) measure() {
	t.measureJoin()
	outcomes := t.outcomes()
	usual := usualLateness(outcomes)
	byWindow := map[*window][]outcome{}
	elsewhere := map[plan.Edge]*window{}
	for _, o := range outcomes {
		t.count(o)
		w := o.window
		if edge, ok := t.world.lastEdge(o.due); w == nil && ok && o.due <= edge.At+hitWindow {
			if elsewhere[edge] == nil {
				elsewhere[edge] = &window{edge, untouched}
			}
			w = elsewhere[edge]
		}
		if w != nil {
			byWindow[w] = append(byWindow[w], o)
		} else if !o.skipped && !o.aside {
			t.record.Lateness.Add(o.late)
			t.record.RawLateness.Add(o.raw)
		}
	}
	for w, outcomes := range byWindow {
		t.score(w, outcomes, usual)
	}
	t.checkSkips(outcomes)
}

// count adds one group's outcome to the sums and the timeline.
func (t *trial) count(o outcome) {
	var trouble record.Trouble
	if o.skipped {
		trouble.Skipped++
	} else {
		t.step(o.due).Lateness.Add(o.late)
	}
	if o.froze {
		trouble.Froze++
	}
	if o.skipped || o.froze {
		t.trouble(o.due, o.relay, trouble)
		t.fileHarm(o, trouble)
		if step := t.step(o.due); step.Harm.Who == "" {
			step.Harm = t.harm(o)
		}
	}
	if aside := &t.record.Aside; o.aside {
		aside.Groups++
		aside.Skipped += trouble.Skipped
		aside.Froze += trouble.Froze
		return
	}
	if o.froze && !t.froze[t.Viewer.ID] {
		t.record.AddFreeze(t.harm(o))
	}
	t.record.Missed += trouble.Skipped
	t.skipped[t.Viewer.ID] = t.skipped[t.Viewer.ID] || o.skipped
	t.froze[t.Viewer.ID] = t.froze[t.Viewer.ID] || o.froze
}

// harm describes a group that was skipped, or that froze the player.
func (t *trial) harm(o outcome) record.Example {
	if o.skipped {
		return t.example(o.due, fmt.Sprintf("group %d was skipped", plan.FirstSeq+o.group))
	}
	behind := o.at - o.pace.At - time.Duration(o.group-int(o.pace.Group))*t.Channel.Group
	return t.example(o.due+o.late, fmt.Sprintf("group %d came %v after it was due, and %v behind the pace set at %.3fs by source %s at %s",
		plan.FirstSeq+o.group, o.late.Round(time.Millisecond), behind.Round(time.Millisecond),
		o.pace.At.Seconds(), t.Channel.Sources[o.pace.Source].Name, t.world.Relays[o.pace.Relay].Name))
}

func (t *trial) measureJoin() {
	if len(t.deliveries) == 0 || t.windowAt(t.asked) != nil || !t.servable(t.asked, t.deliveries[0].At) || t.ranLate(t.asked, t.deliveries[0].At) {
		return
	}
	took := t.deliveries[0].At - t.asked - t.Viewer.Audience.Transfer(t.Channel.GroupSize(t.Track)) - t.Viewer.Audience.RTT()
	if t.world.census.carried(t.Channel, t.From) {
		t.record.WarmJoin.Add(took)
	} else {
		t.record.ColdJoin.Add(took)
	}
}

// outcomes goes through the groups from the viewer's first to the last whose
// budget ran out before it left.
func (t *trial) outcomes() (outcomes []outcome) {
	first := t.firstOwed()
	if len(t.deliveries) > 0 {
		first = min(first, int(t.deliveries[0].Group))
	}
	got := map[int]int{}
	for i, e := range slices.Backward(t.deliveries) {
		got[int(e.Group)] = i
	}
	// The player runs playerMargin behind the earliest that a group has come.
	earliest, relay := plan.Never, t.relays[0]
	var pace record.Event
	for group := first; t.world.born(t.Channel, t.track, group) < t.To; group++ {
		i, delivered := got[group]
		if !delivered && t.world.born(t.Channel, t.track, group)+t.Viewer.Audience.Budget > t.To {
			continue
		}
		var supplier *plan.Source
		waitedAt := relay
		if delivered {
			relay, supplier = int(t.deliveries[i].Relay), t.Channel.Sources[t.deliveries[i].Source]
		}
		if delivered && !t.timed(group) || !delivered && (!t.owed(group) || t.cutShort(group)) {
			if !delivered {
				t.record.Excused++
				earliest = plan.Never
			}
			continue
		}
		o := outcome{group: group, due: t.due(group, relay, supplier), skipped: !delivered, relay: waitedAt}
		o.window = t.windowAt(o.due)
		stale := t.world.born(t.Channel, t.track, group) + t.Viewer.Audience.Budget
		o.aside = t.explains(stale-o.due, o.due-inFlight, stale)
		if t.exact != nil && o.due < t.From {
			o.aside = true // a source sends no group that ended while nobody asked for it
		}
		if delivered {
			e := t.deliveries[i]
			if i == 0 || o.due < t.asked {
				continue // it was waiting for the viewer
			}
			offset := e.At - time.Duration(group)*t.Channel.Group
			o.at, o.late, o.gap, o.froze = e.At, e.Arrived()-o.due, e.At-t.deliveries[i-1].At, offset > earliest+playerMargin
			o.raw = o.late + t.sendTime(relay)
			waited := min(o.due, e.Arrived()) - inFlight
			if o.aside = t.ranLate(waited, e.Arrived()); o.froze {
				o.aside = t.ranLate(waited, e.At) && t.explains(offset-earliest-playerMargin, waited, e.At)
			}
			if o.pace = pace; offset < earliest {
				earliest, pace = offset, e
			}
			if !o.aside && t.timed(group-1) {
				t.record.Gaps.Add(o.gap)
			} else {
				o.gap = 0
			}
		}
		outcomes = append(outcomes, o)
	}
	return outcomes
}

// usualLateness is the median of the groups that no fault touched.
func usualLateness(outcomes []outcome) time.Duration {
	var quiet []time.Duration
	for _, o := range outcomes {
		if !o.skipped && !o.aside && (o.window == nil || o.window.class <= planned) {
			quiet = append(quiet, o.late)
		}
	}
	if len(quiet) == 0 {
		return 0
	}
	slices.Sort(quiet)
	return min(max(quiet[(len(quiet)-1)/2], 0), maxUsual)
}

// score counts the viewer's hit in one window.
func (t *trial) score(w *window, outcomes []outcome, usual time.Duration) {
	key := record.HitKey{Entry: record.NoEntry}
	if slices.Contains(t.windows, w) {
		key = record.HitKey{Entry: w.Fault.Entry, Undo: w.Undo, Class: int(w.class)}
	}
	var fetch refetch
	if w.class > planned {
		_, position := t.Channel.GroupAt(max(w.At-t.Channel.Sources[0].Skew, 0))
		key.Tenth, fetch = int(position*10), t.world.refetch(w.Fault)
	}
	row := t.record.Hit(key)
	hit, worst, froze, aside := -plan.Never, outcome{}, false, false
	for _, o := range outcomes {
		score := o.late - usual - fetch.time
		if o.skipped {
			score = skipScore
		}
		if score > hit {
			hit, worst = score, o
		}
		if aside = aside || o.aside; o.aside {
			continue
		}
		if o.skipped {
			row.Skipped++
		}
		row.Gap, row.Raw, froze = max(row.Gap, o.gap), max(row.Raw, o.raw), froze || o.froze
	}
	if froze {
		row.Froze++
	}
	// The worst of the groups that are left would flatter the mesh.
	if aside {
		row.Aside.Add(hit)
		return
	}
	if fetch.time > row.Refetch {
		row.Refetch, row.RefetchRate = fetch.time, float64(fetch.rate)
	}
	if row.Hits.Count == 0 || hit > row.Hits.Max {
		row.Worst = t.example(worst.due+worst.late, fmt.Sprintf("group %d was due at %.3fs; the fault came at %.3fs",
			plan.FirstSeq+worst.group, worst.due.Seconds(), w.At.Seconds()))
	}
	row.Hits.Add(hit)
}

// checkSkips checks that each failover costs one group at most, and that
// nothing else costs any (P2), and that playback returns after a signal (P4).
func (t *trial) checkSkips(outcomes []outcome) {
	spent := map[*window]bool{}
	for _, o := range outcomes {
		if !o.skipped {
			continue
		}
		i := slices.IndexFunc(t.windows, func(w *window) bool {
			return w.class > planned && !spent[w] && (w.At-inFlight <= o.due || t.awaitedAt(o.group, w.At)) && o.due <= w.At+hitWindow
		})
		switch seq := plan.FirstSeq + o.group; {
		case t.signalled(o.due + playerMargin):
			t.breach(4, o.due, o.aside, "playback did not return after a signal: group %d could be served", seq)
		case i >= 0:
			spent[t.windows[i]] = !o.aside
		case o.window != nil && o.window.class > planned:
			t.breach(2, o.due, o.aside, "group %d is the second skipped in one failover", seq)
		default:
			t.breach(2, o.due, o.aside, "group %d was skipped with no failover to explain it", seq)
		}
	}
}

// awaitedAt reports whether a group was the next at a time, and not yet late by the pace of the one before, as behind a source that lags.
func (t *trial) awaitedAt(group int, at time.Duration) bool {
	last, ok := t.lastDelivery(at)
	return ok && int(last.Group)+1 == group && at < last.At+t.Channel.Group
}

// signalled reports whether the application's latest news at a time is a signal.
func (t *trial) signalled(at time.Duration) bool {
	for _, e := range slices.Backward(t.Events) {
		if e.At <= at && (e.Kind == record.Delivered || e.Kind >= record.Unavailable) {
			return e.Kind != record.Delivered
		}
	}
	return false
}
