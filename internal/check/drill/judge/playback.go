package judge

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
)

// An HLS player asks when it likes, and sets its own delay. So P3 does not bind it, it has no hit, and P2's clock
// runs twice: for what its relay lists, and for its playhead. See journal/hls-viewers.md.

const (
	// tick is less than a stop that anybody could see, and more than a playlist's rounding.
	tick = 20 * time.Millisecond
	// listedGroups is how long a group stays in a playlist. A player that is frozen for longer has lost it.
	listedGroups = 6
)

// Playback judges one track of an HLS viewer's stay.
func (j *Judge) Playback(s *record.Subscription, p *record.Playback) {
	j.mu.Lock()
	defer j.mu.Unlock()
	t := newTrial(j, s)
	// A relay's false word of an outage is no signal. It is no breach either, if the player then finds its groups elsewhere.
	for i, e := range s.Events {
		if e.Kind == record.Unavailable && t.servable(e.At-inFlight, e.At) {
			s.Events[i].Kind = record.Withdrawn
		}
	}
	t.checkRefusals()
	t.checkOrder()
	t.checkPictures()
	t.checkSignals()
	t.checkListings(p.Listed)
	t.record.Groups += len(t.deliveries)
	if t.keepsUp() {
		t.watchPlayhead(p.Played, p.Begun)
	}

	// A segment shows which source its relay chose when the group ended, however much later it was fetched.
	for i, e := range t.deliveries {
		t.deliveries[i].At = min(e.At, t.possible(int(e.Group))+playerMargin)
	}
	t.checkSwitches()
	t.checkRelapses()
	t.checkRestlessness()
	t.checkTakes()

	t.deliveries = nil
	for _, turn := range p.Played {
		if turn.At <= t.To {
			t.deliveries = append(t.deliveries, turn.Event)
		}
	}
	t.chart()
}

// checkPictures checks that none comes twice under another number (P1).
func (t *trial) checkPictures() {
	for _, e := range t.deliveries {
		if before, ok := t.lastDelivery(e.At); ok && e.Seq > before.Seq && e.Group <= before.Group {
			t.breach(1, e.At, false, "segment %d has pictures that are no later than those of segment %d", e.Seq, before.Seq)
		}
	}
}

// checkListings checks that playlists only grow (P1), and that a relay which still has a source lists its groups again in time (P2).
func (t *trial) checkListings(listed []record.Listing) {
	for _, l := range listed {
		if l.Flaw != "" {
			t.breach(1, l.Asked, false, "a playlist from %s broke the rules: %s", t.world.Relays[l.Relay].Name, l.Flaw)
		}
	}
	for _, w := range t.windows {
		limit := w.At + resumeTime
		if w.Undo || w.class == untouched || t.yieldsToDeath(w, resumeTime) || !t.couldResume(w.At, resumeTime) {
			continue
		}
		for _, l := range listed {
			if l.Asked < limit || l.Asked > w.At+hitWindow || t.renumbered(l.Asked) || l.Newest >= plan.FirstSeq && t.endOf(int32(l.Newest-plan.FirstSeq)) > w.At {
				continue
			}
			if slices.ContainsFunc(t.Channel.Sources, func(s *plan.Source) bool { return t.world.live(s, t.track, []int{l.Relay}, w.At, l.Asked) }) {
				t.breach(2, l.Asked, t.explains(l.Asked-limit, w.At, l.Asked), "%s listed no group that ended after the fault at %.3fs within %v",
					t.world.Relays[l.Relay].Name, w.At.Seconds(), resumeTime)
				break
			}
		}
	}
}

// watchPlayhead counts the groups that the playhead passed over and, for the first track, the times that it stood still.
func (t *trial) watchPlayhead(played []record.Turn, begun record.Begun) {
	var skips []outcome
	strikes := map[int]*record.Strike{}
	group, last := t.firstOwed(), record.Turn{}
	if len(played) > 0 {
		group = int(played[0].Group)
	}
	// The last turn stands for the end of the stay, less what the playhead had of an unfinished group.
	end := t.To
	if len(played) > 0 && begun.Came > played[len(played)-1].Came {
		end = min(t.To, max(begun.Came, t.To-begun.Lasts))
	}
	for i, turn := range append(slices.Clip(played), record.Turn{Event: record.Event{At: end, Group: -1}, Came: end}) {
		next, relay := int(turn.Group), t.relays[0]
		if i > 0 {
			relay = int(last.Relay)
		}
		if next < 0 {
			next, _ = t.Channel.GroupAt(t.To - listedGroups*t.Channel.Group)
		}
		strike := t.strikeAt(strikes, min(turn.Came, t.To))
		if dry := last.At + t.Channel.Group; i > 0 && t.Track == 0 && t.couldPlay(group, next) {
			if t.possible(group) > played[0].Came { // it has filled its buffer
				strike.Buffer = min(strike.Buffer, max(dry-min(turn.Came, t.To), 0))
			}
			// A new player starts within a segment, but not before that has come.
			if resumed := min(max(turn.At, turn.Came), t.To); resumed-dry > tick {
				t.freeze(outcome{group: group, due: dry, at: resumed, late: resumed - dry, froze: true, pace: last.Event, relay: relay}, t.strikeAt(strikes, dry))
			}
		}
		// Deliveries are recorded only until the stay's end, and a player takes a moment to stop.
		if turn.Group >= 0 && turn.Came <= t.To && !slices.ContainsFunc(t.deliveries, func(e record.Event) bool { return e.Group == turn.Group }) {
			next++ // it was played with silence
		}
		for ; group < next; group++ {
			if !t.owed(group) {
				t.record.Excused++
				continue
			}
			o := outcome{group: group, due: t.possible(group), skipped: true, relay: relay}
			o.window, o.aside = t.windowAt(o.due), t.explains(t.Viewer.Audience.Budget-t.Channel.Group, o.due-inFlight, turn.Came)
			if t.count(o); !o.aside {
				t.strikeAt(strikes, o.due).Skipped++
			}
			skips = append(skips, o)
		}
		if turn.Group >= 0 && t.Track == 0 && !t.ranLate(t.From, turn.At) {
			t.record.HLS.Delay.Add(turn.At - t.world.born(t.Channel, t.track, int(turn.Group)))
		}
		group, last = max(group, int(turn.Group)+1), turn
	}
	t.checkSkips(skips)
	for _, s := range strikes {
		if t.Track > 0 || len(played) == 0 {
			s.Samples = 0
		}
		t.record.HLS.AddStrike(*s)
	}
}

// couldPlay reports whether a perfect mesh would have brought in time the group that the playhead needs, and any up to the one that it got.
func (t *trial) couldPlay(needed, got int) bool {
	for group := needed; group <= max(needed, got); group++ {
		if !t.timed(group) {
			return false
		}
	}
	return true
}

func (t *trial) freeze(o outcome, strike *record.Strike) {
	// Whatever held the load up while the buffer drained may explain it.
	from, to := o.due-listedGroups*t.Channel.Group, o.due+o.late
	o.aside = t.explains(o.late, from, to)
	if t.count(o); !o.aside {
		strike.Froze, strike.Freeze = 1, max(strike.Freeze, o.late)
	}
	if over := o.late - resumeTime; over > 0 {
		t.breach(2, o.due+resumeTime, t.explains(over, from, to), "the playhead stood still for %v", o.late.Round(time.Millisecond))
	}
}

// strikeAt returns the viewer's sample for the latest fault that had touched it by a time.
func (t *trial) strikeAt(strikes map[int]*record.Strike, at time.Duration) *record.Strike {
	entry := record.NoEntry
	for _, w := range t.windows {
		if w.class != untouched && w.At-inFlight <= at {
			entry = w.Fault.Entry
		}
	}
	if strikes[entry] == nil {
		strikes[entry] = &record.Strike{Entry: entry, Player: t.Viewer.Client(), Samples: 1, Buffer: plan.Never}
	}
	return strikes[entry]
}

// HLS is the report on the HLS viewers.
type HLS struct {
	Viewers int `json:"viewers"`
	Froze   int `json:"viewers_who_froze"`
	Skipped int `json:"viewers_who_skipped"`
	// Delay runs from the start of the time that a group covers until it is played.
	Delay   Spread   `json:"delay_ms"`
	Strikes []Strike `json:"faults"`
}

// Strike is what one fault did to one kind of player.
type Strike struct {
	Fault string `json:"fault"`
	record.Strike
}

func (w *world) hls(sum record.HLS) HLS {
	h := HLS{Viewers: sum.Viewers, Froze: sum.Froze, Skipped: sum.Skipped, Delay: spreadOf(sum.Delay)}
	for _, s := range sum.Strikes {
		if h.Strikes = append(h.Strikes, Strike{w.entryName(s.Entry, "no fault"), *s}); s.Buffer == plan.Never {
			h.Strikes[len(h.Strikes)-1].Buffer = 0
		}
	}
	slices.SortFunc(h.Strikes, func(a, b Strike) int { return cmp.Or(cmp.Compare(a.Entry, b.Entry), cmp.Compare(a.Player, b.Player)) })
	return h
}

func (r *Report) hlsRows() []string {
	h := r.HLS
	if h.Viewers == 0 {
		return nil
	}
	rows := []string{
		fmt.Sprintf("%d HLS viewers, of whom %d froze and %d skipped; delay p50 %.0f ms, p99 %.0f ms", h.Viewers, h.Froze, h.Skipped, h.Delay.P50, h.Delay.P99),
		"FAULT\tPLAYER\tSAMPLES\tLEAST BUFFER\tLONGEST FREEZE\tSKIPS\tFROZE\t",
	}
	for _, s := range h.Strikes {
		rows = append(rows, fmt.Sprintf("%s\t%s\t%d\t%.0f\t%.0f\t%d\t%d\t", s.Fault, s.Player, s.Samples, ms(s.Buffer), ms(s.Freeze), s.Skipped, s.Froze))
	}
	return rows
}
