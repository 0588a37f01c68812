package promises

import (
	"slices"
	"testing"
	"time"
)

const sec = time.Second

// healthy is 40 s of a pair of sources and one viewer who gets every group.
func healthy() (*Record, *Watch) {
	w := &Watch{Viewer: "v", Channel: "c", Track: "video", Relays: []string{"edge"}, Budget: 4 * sec, Span: Span{0, 41 * sec}}
	r := &Record{Links: [][2]string{{"edge", "main"}, {"edge", "backup"}}, Down: map[string][]Span{}, Watches: []*Watch{w}}
	var sent []Sent
	for slot := range 20 {
		at := Time(slot) * 2 * sec
		sent = append(sent, Sent{Slot: slot, Seq: uint64(slot), Due: at, Span: Span{at, at + 2*sec}})
		w.Events = append(w.Events, Event{At: at + 2*sec + sec/10, Seq: uint64(slot), Slot: slot, Relay: "edge"})
	}
	for _, name := range []string{"main", "backup"} {
		r.Lives = append(r.Lives, &Life{Channel: "c", Name: name, Relay: name, Span: Span{0, Forever}, Sent: map[string][]Sent{"video": sent}})
	}
	return r, w
}

func TestJudgeCatchesPlantedBreaches(t *testing.T) {
	drop := func(w *Watch, from, to int) { w.Events = slices.Delete(w.Events, from, to) }
	cutOff := func(r *Record, w *Watch) {
		r.Down["edge-main"], r.Down["backup"] = []Span{{10 * sec, Forever}}, []Span{{10 * sec, Forever}}
		drop(w, 5, 20)
	}
	deadHop := func(r *Record, listed Time) {
		r.Down["main"], r.Running = []Span{{10 * sec, 18 * sec}}, map[string][]Span{"main": {{17 * sec, 18 * sec}}}
		r.Routes = []Route{{At: listed, Channel: "c", Source: "main", Hops: []string{"edge", "main"}}}
	}
	signal := func(w *Watch, at Time, s string) {
		w.Events = append(w.Events, Event{At: at, Signal: s})
		slices.SortFunc(w.Events, func(a, b Event) int { return int(a.At - b.At) })
	}
	skipAfter := func(struck string) func(*Record, *Watch) {
		return func(r *Record, w *Watch) {
			r.Faults = []Fault{{At: 11*sec + sec/2, Struck: []string{struck}}}
			drop(w, 5, 6)
		}
	}
	lateWhileStarved := func(slot int) func(*Record, *Watch) {
		return func(r *Record, w *Watch) {
			r.Faults = []Fault{{At: 10*sec + sec/2, Lasts: 8 * sec, Struck: []string{"edge"}}}
			w.Events[slot].At += sec * 17 / 10
		}
	}
	waitForRoom := func(room Time) func(*Record, *Watch) {
		return func(r *Record, w *Watch) {
			r.Full = map[string][]Span{"edge": {{0, room}}}
			drop(w, 0, 15)
			signal(w, 8*sec, Unavailable)
		}
	}
	lingers := func(until Time) func(*Record, *Watch) {
		return func(r *Record, w *Watch) {
			r.Down["edge"], r.Faults = []Span{{11 * sec, 11*sec + sec/5}}, []Fault{{At: 11*sec + sec/5, What: Restart, Struck: []string{"edge"}}}
			w.Stock, w.To = true, until
			drop(w, 5, 20)
		}
	}
	refused := func(at Time, groups int) func(*Record, *Watch) {
		return func(r *Record, w *Watch) {
			r.Down["edge"] = []Span{{sec, 3 * sec}}
			w.Stock, w.To, w.Events = true, at, w.Events[:groups]
			signal(w, at, Overloaded)
		}
	}
	catalogs := func(slots ...int) func(*Record, *Watch) {
		return func(r *Record, w *Watch) {
			r.Lives[0].Sent[Catalog] = []Sent{{}, {Slot: 1, Span: Span{sec, sec}}}
			state := &Watch{Viewer: "v", Channel: "c", Track: Catalog, Relays: w.Relays, Span: w.Span}
			for i, slot := range slots {
				state.Events = append(state.Events, Event{At: Time(i+2) * sec, Seq: uint64(i), Slot: slot})
			}
			r.Watches = append(r.Watches, state)
		}
	}
	reported := func(r *Record, health string) {
		r.Lives[1].Declared = true
		r.Routes = []Route{{At: 20 * sec, Channel: "c", Source: "backup", Health: health, Hops: []string{"edge", "backup"}}}
	}
	laggingStandby := func(late Time) func(*Record, *Watch) {
		return func(r *Record, w *Watch) {
			r.Faults, r.Lives[0].To = []Fault{{At: 10*sec + sec/50, Struck: []string{"main"}}}, 10*sec+sec/50
			sent := slices.Clone(r.Lives[1].Sent["video"])
			for i := range sent {
				if sent[i].To += sec * 45 / 100; i >= 5 {
					w.Events[i].Life, w.Events[i].At = 1, sent[i].To+late
				}
			}
			r.Lives[0].Sent, r.Lives[1].Sent = map[string][]Sent{"video": r.Lives[0].Sent["video"][:5]}, map[string][]Sent{"video": sent}
		}
	}
	droppedAfter := func(pause Time) func(*Record, *Watch) {
		return func(r *Record, w *Watch) {
			r.Down["edge"] = []Span{{11 * sec, 11*sec + pause}}
			w.Stock, w.Dropped, w.To, w.Events = true, true, 11*sec+pause, w.Events[:5]
		}
	}
	stray := func(r *Record) { r.Lives[1].Renumbered, r.Lives[1].Counts = true, Forever }
	for _, c := range []struct {
		name, want string
		plant      func(*Record, *Watch)
	}{
		{"nothing", "", func(*Record, *Watch) {}},
		{"a true unavailable", "", func(r *Record, w *Watch) { cutOff(r, w); signal(w, 16*sec, Unavailable) }},
		{"a duplicate", "P1", func(_ *Record, w *Watch) { w.Events = slices.Insert(w.Events, 5, w.Events[5]) }},
		{"a wrong number", "P1", func(_ *Record, w *Watch) { w.Events[0].Seq = 99 }},
		{"a flawed group", "P1", func(_ *Record, w *Watch) { w.Events[0].Flaw = "mixed" }},
		{"a skip with no fault", "P2", func(_ *Record, w *Watch) { drop(w, 5, 6) }},
		{"a slow failover", "P2", func(r *Record, w *Watch) {
			r.Faults = []Fault{{At: 10*sec + sec/2, Struck: []string{"main"}}}
			w.Events[5].At = 13*sec + sec*6/10
		}},
		{"a lagging standby's group, within the 3 s", "", laggingStandby(sec * 55 / 100)},
		{"one within the margin, but after the 3 s", "P2", laggingStandby(sec * 60 / 100)},
		{"a connection closed after a long pause", "", droppedAfter(5 * sec)},
		{"one closed after a shorter pause", "P4", droppedAfter(4 * sec)},
		{"a slow start under a starved edge", "P2", lateWhileStarved(5)},
		{"a later group that it delays", "target", lateWhileStarved(6)},
		{"a short budget that the group in flight could meet", "P2", func(r *Record, w *Watch) {
			w.Budget, r.Faults = 3*sec, []Fault{{At: 10*sec + sec/2, Struck: []string{"main"}}}
			drop(w, 5, 6)
		}},
		{"a shorter one, with time to notice the fault", "targetP2", func(r *Record, w *Watch) {
			w.Budget, r.Faults = 2*sec+sec*7/10, []Fault{{At: 10*sec + sec/2, Struck: []string{"main"}}}
			drop(w, 5, 6)
		}},
		{"a short budget that it could not", "target", func(r *Record, w *Watch) {
			w.Budget, r.Faults = 2*sec+sec*7/10, []Fault{{At: 11*sec + sec*9/10, Struck: []string{"main"}}}
			drop(w, 5, 6)
		}},
		{"one skip in a failover", "target", skipAfter("main")},
		{"one skip when a link on the path fails", "target", skipAfter("edge-main")},
		{"one skip when the viewer's relay fails", "target", skipAfter("edge")},
		{"a skip when the standby fails", "P2", skipAfter("backup")},
		{"a skip when a link off the path fails", "P2", skipAfter("edge-backup")},
		{"a skip by a relay that has become full", "P2", func(r *Record, w *Watch) {
			r.Full = map[string][]Span{"edge": {{0, Forever}}}
			drop(w, 5, 6)
		}},
		{"a wait for a full relay", "", waitForRoom(30 * sec)},
		{"a wait for a relay that has room again", "P2", waitForRoom(20 * sec)},
		{"a skip in a drain", "P2", func(r *Record, w *Watch) {
			r.Faults = []Fault{{At: 11*sec + sec/2, Planned: true, Struck: []string{"main"}}}
			drop(w, 5, 6)
		}},
		{"no return", "P2", func(r *Record, w *Watch) {
			cutOff(r, w)
			signal(w, 16*sec, Unavailable)
			r.Down["backup"][0].To = 20 * sec
		}},
		{"a stale group", "P3", func(r *Record, w *Watch) {
			cutOff(r, w)
			w.Events[4].At = 12*sec + sec/10
			signal(w, 16*sec, Unavailable)
		}},
		{"silence", "P4", cutOff},
		{"a false ended", "P4", func(r *Record, w *Watch) { cutOff(r, w); signal(w, 16*sec, Ended) }},
		{"a false unavailable", "P4", func(_ *Record, w *Watch) { signal(w, 15*sec, Unavailable) }},
		{"a false renumbered", "P4", func(_ *Record, w *Watch) { signal(w, 15*sec, Renumbered) }},
		{"a renumbered for a misaligned standby", "P4", func(r *Record, w *Watch) { stray(r); signal(w, 15*sec, Renumbered) }},
		{"a group from a misaligned standby", "P2", func(r *Record, w *Watch) { stray(r); w.Events[5].Life = 1 }},
		{"a starved relay refusing a newcomer", "", refused(3*sec, 0)},
		{"refusing one when it has recovered", "P4", refused(3*sec+sec/10, 0)},
		{"refusing a viewer who asks again", "P4", func(r *Record, w *Watch) {
			before := *w
			before.Stock, before.To, before.Events = true, 2*sec+sec/2, slices.Clone(w.Events[:1])
			refused(3*sec, 0)(r, w)
			r.Watches = append(r.Watches, &before)
		}},
		{"a refusal by a relay that is only slowed", "P4", func(r *Record, w *Watch) {
			refused(3*sec, 0)(r, w)
			r.Down, r.Faults = nil, []Fault{{At: sec, Lasts: Forever, Struck: []string{"edge"}}}
		}},
		{"a slow failover at an edge that was already starved", "P2", func(r *Record, w *Watch) {
			r.Faults = []Fault{{At: sec, Lasts: Forever, Struck: []string{"edge"}}, {At: 10*sec + sec/2, Struck: []string{"main"}}}
			w.Events[5].At += sec * 17 / 10
		}},
		{"a late group, and a skip, behind a narrow link", "targetP2", func(r *Record, w *Watch) {
			r.Faults = []Fault{{At: 5 * sec, Lasts: Forever, Delays: true, Struck: []string{"edge-main"}}}
			w.Events[5].At += sec * 12 / 10
			drop(w, 8, 9)
		}},
		{"two skips for one lasting fault", "targetP2", func(r *Record, w *Watch) {
			r.Faults = []Fault{{At: 11*sec + sec/2, Lasts: 10 * sec, Struck: []string{"main"}}}
			drop(w, 8, 9)
			drop(w, 5, 6)
		}},
		{"a group that is stale by the time that its first frame covers", "P3", func(r *Record, w *Watch) {
			w.Budget, r.Lives[0].Sent["video"][5].Covers = 2*sec+sec/10, sec/10
		}},
		{"a live edge that slips when the earlier source is gone", "P3P3", func(r *Record, w *Watch) {
			r.Lives = append(r.Lives, &Life{Channel: "c", Name: "earlier", Span: Span{35 * sec, 38 * sec}, Skew: -sec / 2,
				Sent: map[string][]Sent{"video": r.Lives[0].Sent["video"][18:19]}})
			w.Budget = 2*sec + sec/2
		}},
		{"a source that works, said to be stalled", "health", func(r *Record, _ *Watch) { reported(r, "stalled") }},
		{"one that hangs, said to work", "health", func(r *Record, _ *Watch) {
			reported(r, "working")
			r.Lives[1].Sent = map[string][]Sent{"video": r.Lives[1].Sent["video"][:5]}
		}},
		{"putting out a viewer", "P4", refused(3*sec, 1)},
		{"no catalog", "P4", func(r *Record, w *Watch) {
			r.Watches = append(r.Watches, &Watch{Viewer: "v", Channel: "c", Track: Catalog, Span: w.Span})
		}},
		{"a catalog that changes", "", catalogs(0, 1)},
		{"one that stays old", "P1", catalogs(0)},
		{"one that goes back for a while", "P1", catalogs(1, 0, 1)},
		{"a connection that a restart resets", "", lingers(13 * sec)},
		{"one that is left to time out", "P4", lingers(14 * sec)},
		{"oscillation", "P5", func(_ *Record, w *Watch) { w.Events[3].Life, w.Events[6].Life = 1, 1 }},
		{"a loop", "P5", func(r *Record, _ *Watch) {
			r.Routes = []Route{{Channel: "c", Source: "main", Hops: []string{"edge", "backup", "edge", "main"}}}
		}},
		{"a route through a dead relay", "P5", func(r *Record, _ *Watch) { deadHop(r, 16*sec) }},
		{"a route through its next life", "", func(r *Record, _ *Watch) { deadHop(r, 17*sec+sec/2) }},
		{"a route through its twin", "", func(r *Record, _ *Watch) {
			deadHop(r, 16*sec)
			r.Links = append(r.Links, [2]string{"edge", "main'"})
		}},
		{"a route through dead twins", "P5", func(r *Record, _ *Watch) {
			deadHop(r, 16*sec)
			r.Links, r.Down["main'"] = append(r.Links, [2]string{"edge", "main'"}), r.Down["main"]
		}},
		{"a dead route", "P5", func(r *Record, _ *Watch) {
			r.Routes = []Route{{Channel: "c", Source: "gone", Hops: []string{"edge", "main"}}}
		}},
	} {
		r, w := healthy()
		c.plant(r, w)
		got := ""
		findings := Judge(r)
		for _, f := range findings {
			got += f.Promise
		}
		if got != c.want {
			t.Errorf("%s: found %+v, want %q", c.name, findings, c.want)
		}
	}
}

func TestFramesShowTheirFlaws(t *testing.T) {
	frame := func(life, index int) []byte { return label{life, 7, index, 2}.payload("video", 100) }
	changed := frame(0, 1)
	changed[99]++
	for name, frames := range map[string][][]byte{
		"empty": nil, "truncated": {frame(0, 0)}, "mixed": {frame(0, 0), frame(1, 1)},
		"reordered": {frame(0, 1), frame(0, 0)}, "changed": {frame(0, 0), changed},
	} {
		if inspect("video", frames).Flaw == "" {
			t.Errorf("a group that is %s passes", name)
		}
	}
	if e := inspect("video", [][]byte{frame(3, 0), frame(3, 1)}); e != (Event{Life: 3, Slot: 7}) {
		t.Errorf("a whole group reads as %+v", e)
	}
}
