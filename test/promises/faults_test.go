package promises

import (
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
)

var (
	faults = flag.Bool("faults", false, "run every scenario, not only the short set; it takes about 25 minutes with -parallel 8")
	long   = flag.Bool("long", false, "run the crowds, sequences, twins and more single faults too; unlike with -faults, a void run counts as skipped")
	older  = flag.String("older", "", "an older release of hitless, for the meshes that mix it with this one")
	seed   = flag.Uint64("seed", 1, "sets where faults fall within groups, the skews, and the viewers' choices")
	keep   = flag.String("keep", "", "a directory in which to keep each run's record and findings, as JSON")
)

const high = 900_000_000

var channels = []channel{
	{name: "plain", first: high, audio: 50},
	{name: "shared", first: high, declares: true, patient: true},
	{name: "library", first: high, library: true, declares: true, audio: 50},
	{name: "libraryzero", library: true, declares: true, audio: 1},
	{name: "undeclared", first: high, library: true},
	{name: "zero", audio: 1},
	{name: "sendstamp", first: high, stamp: asSent},
	{name: "legacy", legacy: true},
	{name: "legacyaudio", legacy: true, audio: 1, patient: true},
}

var viewers = []viewer{
	{name: "lib"},
	{name: "lib-stream", stream: true},
	{name: "lib-whole", whole: true},
	{name: "lib-far", far: true},
	{name: "lib-3s", budget: 3 * sec},
	{name: "lib-20s", budget: 20 * sec},
	{name: "lib-zaps", zaps: true},
	{name: "lib-naps", naps: true},
	{name: "lib-line", lineFreezes: true},
	{name: "stock", stock: true},
	{name: "stock-04-stream", stock: true, legacy: true, stream: true},
	{name: "stock-zaps", stock: true, zaps: true},
}

var (
	ladder = layout{"e1-t1 t1-i1 e1-t2 t2-i2 e2-t1 e2-t2 i1-i2", "i1", "i2", []string{"e1", "e2"}}
	fan    = layout{ladder.links + " e3-t1 e3-t2", "i1", "i2", []string{"e1", "e2", "e3"}}
	lone   = layout{ladder.links, "i1", "", ladder.edges}
	chain  = layout{"e1-t1 t1-i1", "i1", "", []string{"e1"}}
	single = layout{"", "r", "r", []string{"r"}}
)

var (
	kill, finish         = (*source).kill, (*source).finish
	stall, backlog, jump = (*source).stall, (*source).backlog, (*source).jump
)

// A script ends 12 s after its last step.
var scenarios = []struct {
	name   string
	layout layout
	script func(*world)
}{
	{"quiet", ladder, func(w *world) { w.at(22) }},
	{"source-crashes", ladder, crashInTurn},
	{"source-crashes-one-relay", single, crashInTurn},
	{"source-stalls", ladder, stallInTurn},
	{"source-stalls-one-relay", single, stallInTurn},
	{"video-stalls", ladder, func(w *world) {
		w.at(12).strike((*source).stallVideo, "main")
		w.at(22).ease(backlog, "main")
	}},
	{"source-slows", ladder, func(w *world) {
		halveMain(w, 12, 22)
		w.at(28).ease(jump, "main")
	}},
	{"source-flaps", ladder, func(w *world) {
		for at := 10.0; at < 24; at += 3 {
			w.at(at).strike(kill, "main")
			w.at(at + 1).start("main")
		}
		w.at(29).strike(kill, "backup")
	}},
	{"both-stall", ladder, func(w *world) {
		w.at(12).strike(stall, "main", "backup")
		w.at(15).ease(backlog, "main", "backup")
		w.at(24).strike(stall, "main", "backup")
		w.at(37).ease(backlog, "main", "backup")
	}},
	{"both-stall-long", ladder, func(w *world) {
		w.at(12).strike(stall, "main", "backup")
		w.at(42).ease(backlog, "backup")
	}},
	{"last-source-lags", ladder, func(w *world) {
		w.at(10).strike(kill, "backup")
		w.at(14).strike(lag(6*sec), "main")
		w.at(30).ease(backlog, "main")
	}},
	{"late-for-good", ladder, func(w *world) {
		w.at(10).strike(lag(8*sec), "backup")
		w.at(20).strike(kill, "main")
		w.at(40)
	}},
	{"late-for-good-alone", chain, func(w *world) {
		w.at(10).strike(lag(5*sec), "main")
		w.at(42).ease(jump, "main")
	}},
	{"late-source-reconnects", chain, func(w *world) {
		w.at(12).strike(kill, "main")
		w.at(13).start("main")
		w.strike(lag(6*sec), "main")
		w.at(36)
	}},
	{"reconnects", lone, func(w *world) {
		w.at(12).strike(kill, "main")
		w.at(12.3).start("main")
		w.at(22).strike(kill, "main")
		w.at(34).start("main")
	}},
	{"clean-ends", ladder, func(w *world) {
		w.at(10).ease(finish, "main")
		w.at(18).ease(finish, "backup")
		w.at(30).start("backup")
	}},
	{"lost-then-clean", ladder, func(w *world) {
		w.at(10).strike(kill, "main")
		w.at(16).ease(finish, "backup")
		w.at(20)
	}},
	{"renumbered", lone, func(w *world) {
		w.at(20).strike(kill, "main")
		w.at(21).startAs(Life{Name: "main", Renumbered: true, Counts: 28 * sec}, elsewhere)
		w.at(28)
	}},
	{"restarts-from-zero-twice", chain, func(w *world) {
		for _, at := range []Time{14 * sec, 30 * sec} {
			w.at(at.Seconds()).strike(kill, "main")
			w.at(at.Seconds()+1).startAs(Life{Name: "main", Renumbered: true, Counts: at + 8*sec}, func(*channel) uint64 { return afresh })
		}
		w.at(40)
	}},
	{"misaligned-standby", ladder, func(w *world) {
		w.at(8).strike(kill, "backup")
		w.at(10).startAs(Life{Name: "backup", Renumbered: true, Counts: Forever}, elsewhere)
		w.at(22)
	}},
	{"relays-crash", ladder, func(w *world) { inTurn(w, w.crash, w.restart, "t1", "i1", "e1") }},
	{"relays-pause", ladder, func(w *world) { inTurn(w, w.pause, w.wake, "t1", "i1", "e1") }},
	{"relays-drain", ladder, func(w *world) { inTurn(w, w.drain, w.restart, "t1", "e1") }},
	{"chain-drains", chain, func(w *world) {
		for _, relay := range []string{"i1", "e1"} {
			w.at(w.now().Seconds() + 10).drain(relay)
			w.restart(relay)
		}
	}},
	{"chain-crashes", chain, func(w *world) { inTurn(w, w.crash, w.restart, "t1", "i1", "e1") }},
	{"chain-pauses", chain, func(w *world) { inTurn(w, w.pause, w.wake, "t1", "i1", "e1") }},
	{"edge-sleeps", ladder, func(w *world) { w.at(12).pause("e1"); w.at(25).wake("e1"); w.at(31).crash("e2") }},
	{"only-relay-sleeps", single, func(w *world) { w.at(12).pause("r"); w.at(25).wake("r") }},
	{"one-way-cuts", lone, func(w *world) {
		w.at(10).cut("e1-t1", false, true)
		w.at(16).heal("e1-t1")
		w.at(28).cut("t1-i1", true, false)
	}},
	{"chain-cut", chain, func(w *world) {
		w.at(10).cut("t1-i1", false, true)
		w.at(10.8).heal("t1-i1")
		w.at(18).cut("e1-t1", true, true)
		w.at(31).heal("e1-t1")
	}},
	{"edge-isolated", ladder, func(w *world) {
		w.at(12).cut("e1-t1", true, true)
		w.cut("e1-t2", true, true)
		w.at(24).heal("e1-t2")
		w.at(30).crash("e2")
	}},
	{"lagging-standby-takes-over", ladder, func(w *world) {
		w.at(8).strike(lag(sec/2), "backup")
		w.at(18).strike(stall, "main")
		w.at(24).pause("e1")
	}},
	{"standby-starts-late", lone, func(w *world) {
		w.layout.backup = "i2"
		w.at(10).start("backup")
		w.strike(lag(10*sec), "backup")
		w.at(26).strike(kill, "main")
		w.at(28).crash("e1")
	}},
	{"ends-and-returns", chain, func(w *world) {
		w.at(10).ease(finish, "main")
		w.at(13).start("main")
		w.at(22).ease(finish, "main")
		w.at(27).startAs(Life{Name: "main", Renumbered: true, Counts: 34 * sec}, elsewhere)
		w.at(32)
	}},
	{"ingress-sleeps", lone, func(w *world) { w.at(12).pause("i1"); w.at(37).wake("i1") }},
	{"ingress-restarts-in-a-stall", chain, func(w *world) {
		w.at(12).strike(stall, "main")
		w.at(14).crash("i1")
		w.at(16).restart("i1")
		w.at(22).ease(backlog, "main")
	}},
	{"brief-pauses", ladder, func(w *world) {
		for i, relay := range []string{"t1", "e1", "i1", "t2", "e2", "i2"} {
			w.at(float64(10 + 5*i)).pause(relay)
			w.at(float64(11 + 5*i)).wake(relay)
		}
	}},
	{"three-at-once", ladder, func(w *world) {
		w.at(13).strike(stall, "main")
		w.at(13.3).crash("t2")
		w.at(13.6).pause("e1")
		w.at(20).wake("e1")
		w.ease(backlog, "main")
	}},
	{"edge-restarts-at-once", chain, func(w *world) {
		for _, at := range []float64{10, 18.7, 27.4} {
			w.at(at).crash("e1")
			w.restart("e1")
		}
	}},
	{"lost-then-restarts-then-clean", ladder, func(w *world) {
		w.at(10).strike(kill, "main")
		for i, relay := range []string{"i2", "e1", "e2"} {
			w.at(float64(14 + 5*i)).crash(relay)
			w.restart(relay)
		}
		w.at(30).ease(finish, "backup")
	}},
	{"last-source-slows", chain, func(w *world) {
		halveMain(w, 14, 30)
		w.at(30).ease(backlog, "main")
	}},
	{"connections-break", lone, func(w *world) {
		for _, at := range []float64{10, 16.7, 17.4, 24.1} {
			w.at(at).strike((*source).reconnect, "main")
		}
	}},
	{"returns-and-resends", chain, func(w *world) {
		resend(w.at(14), "main", sec/2, 5*sec)
		resend(w.at(26), "main", 7*sec, 11*sec)
	}},
	{"standby-resends-and-takes-over", ladder, func(w *world) {
		resend(w.at(12), "backup", sec, 9*sec)
		w.at(19).strike(kill, "main")
	}},
	{"slows-with-no-standby-at-first", lone, func(w *world) {
		halveMain(w, 14, 24)
		w.layout.backup = "i2"
		w.start("backup")
		w.at(32).ease(backlog, "main")
		w.at(38).strike(kill, "backup")
	}},
	{"sources-fail-at-a-starved-edge", layout{ladder.links, "i1", "i2", []string{"e1"}}, func(w *world) {
		w.at(9).hobble("e1")
		stallInTurn(w)
		w.at(37).strike(kill, "main")
	}},
	{"source-slows-at-a-starved-edge", layout{ladder.links, "i1", "i2", []string{"e1"}}, func(w *world) {
		w.at(9).hobble("e1")
		halveMain(w, 14, 26)
	}},
	{"best-source-strays-and-edges-restart", ladder, func(w *world) {
		w.at(10).strike(kill, "main")
		w.at(12).startAs(Life{Name: "main", Renumbered: true, Counts: Forever}, elsewhere)
		for i, relay := range ladder.edges {
			w.at(float64(22 + 10*i)).crash(relay)
			w.restart(relay)
		}
	}},
	{"pair-is-renumbered-and-fails", ladder, func(w *world) {
		w.at(12).strike(kill, "main", "backup")
		for _, name := range []string{"main", "backup"} {
			w.at(13).startAs(Life{Name: name, Renumbered: true, Counts: 20 * sec}, elsewhere)
		}
		w.at(28).strike(stall, "main")
	}},
	// On waking from 3 s, a relay closes our library's QUIC sessions, though it has nowhere else to go.
	{"only-edge-pauses-for-seconds", chain, func(w *world) {
		for _, pause := range [][2]float64{{10, 12.5}, {20, 23.3}, {31, 35.4}} {
			w.at(pause[0]).pause("e1")
			w.at(pause[1]).wake("e1")
		}
	}},
	// Each falls far behind in turn, as they would on a full path, but this path has room.
	{"sources-stall-in-turn-on-one-path", layout{chain.links, "i1", "i1", chain.edges}, func(w *world) {
		w.at(12).strike(stall, "main", "backup")
		for i, name := range []string{"backup", "main"} {
			w.at(15.5+5*float64(i)).ease(backlog, name)
			w.at(17+5*float64(i)).strike(stall, name)
		}
		w.at(25.5).ease(backlog, "backup")
		w.at(30)
	}},
}

// resend kills a source, which is back after a while with the groups of some time before.
func resend(w *world, name string, away, of Time) {
	w.strike(kill, name)
	sleep(w.ctx, away)
	w.startAs(Life{Name: name, Resends: of}, func(ch *channel) uint64 { return ch.first })
}

// halveMain runs the main source at half speed between two seconds of the run.
// That is one fault, however many steps it takes.
func halveMain(w *world, from, to float64) {
	w.at(from).fault(false, "half speed", "main")
	w.rec.Faults[len(w.rec.Faults)-1].Lasts = Time((to - from) * float64(sec))
	for at := from; at < to; at += 0.25 {
		w.at(at)
		for _, s := range w.sources["main"] {
			lag(sec / 8)(s)
		}
	}
}

func elsewhere(ch *channel) uint64 { return high - ch.first }

func crashInTurn(w *world) {
	w.at(12).strike(kill, "main")
	w.at(17).start("main")
	w.at(31).strike(kill, "backup")
}

func stallInTurn(w *world) {
	w.at(12).strike(stall, "main")
	w.at(19).ease(backlog, "main")
	w.at(25).strike(stall, "backup")
	w.at(31).ease(jump, "backup")
}

func inTurn(w *world, do, undo func(string), relays ...string) {
	for i, relay := range relays {
		w.at(float64(10 + 15*i))
		do(relay)
		w.at(float64(16 + 15*i))
		undo(relay)
	}
}

// The short set has a crash, a stall and a pause, a restart, and the signals. Its channels
// are few enough for two of its scenarios to share two cores.
var (
	shortScenarios = []string{"source-stalls", "lost-then-clean", "three-at-once", "edge-restarts-at-once"}
	shortChannels  = channelsWhere(func(c channel) bool { return slices.Contains([]string{"plain", "library", "legacy"}, c.name) })
)

func channelsWhere(keep func(channel) bool) []channel {
	return slices.DeleteFunc(slices.Clone(channels), func(c channel) bool { return !keep(c) })
}

func TestPromises(t *testing.T) {
	for i, s := range scenarios {
		switch {
		case *faults:
			play(t, s.name, s.layout, cast{channels: channels}, i, s.script)
			if slices.Contains(oddScenarios, s.name) {
				play(t, "odd-"+s.name, s.layout, cast{channels: oddChannels}, i, s.script)
			}
		case slices.Contains(shortScenarios, s.name):
			play(t, s.name, s.layout, cast{channels: shortChannels}, i, s.script)
		}
	}
	if *faults {
		for i, s := range slowScenarios {
			play(t, s.name, ladder, cast{channels: slowChannels, viewers: slowViewers, knownBug: s.knownBug}, i, s.script)
		}
		// Only a declaration tells a track that has failed everywhere from one that rests.
		declared := channelsWhere(func(c channel) bool { return c.declares })
		play(t, "declared-video-stalls-everywhere", ladder, cast{channels: declared}, len(scenarios), func(w *world) {
			w.at(12).strike((*source).stallVideo, "main", "backup")
			w.at(27).ease(jump, "backup")
		})
	}
}

// longScenarios have the kinds of fault that the short set and the sequences lack.
var longScenarios = []string{"source-crashes", "source-flaps", "both-stall", "clean-ends", "renumbered", "misaligned-standby", "relays-drain", "one-way-cuts"}

func TestSingleFaults(t *testing.T) {
	if !*long || *faults {
		t.Skip("needs -long; with -faults, TestPromises runs these")
	}
	t.Parallel()
	for i, s := range scenarios {
		if slices.Contains(longScenarios, s.name) {
			play(t, s.name, s.layout, cast{channels: shortChannels}, i, s.script)
		}
	}
}

// play runs and judges a script with every kind of viewer, unless the cast has its own. Each index draws other phases from the seed.
func play(t *testing.T, name string, l layout, c cast, index int, script func(*world)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		const onlyKnown = "every breach is of the known bug"
		if c.knownBug != nil {
			knownbug.Sometimes(t, onlyKnown)
		}
		if c.viewers == nil {
			c.viewers = viewers
		}
		r := record(t, l, c, *seed<<8+uint64(index), func(w *world) { script(w); sleep(w.ctx, 12*sec) })
		findings := Judge(r)
		if c.knownBug != nil && !t.Failed() && !slices.ContainsFunc(findings, func(f Finding) bool {
			return f.Promise != "target" && !f.Void && !f.Known && !c.knownBug(f)
		}) {
			t.Log(onlyKnown)
		}
		report(t, name, r, findings)
	})
}

// report fails a run with a breach. One whose only breaches are void has shown nothing, and so fails
// a full check. The short set shares its machine with other tests, so there it is skipped.
func report(t testing.TB, name string, r *Record, findings []Finding) {
	if *keep != "" {
		data, err := json.Marshal(map[string]any{"Record": r, "Findings": findings})
		if err == nil {
			err = os.WriteFile(filepath.Join(*keep, name+".json"), data, 0o600)
		}
		if err != nil {
			t.Error(err)
		}
	}
	events, known, counts := 0, 0, map[string]int{}
	for _, w := range r.Watches {
		events += len(w.Events)
	}
	for _, f := range findings {
		if f.Known {
			if known++; known <= 5 {
				t.Logf("known, at %.2f: %s: %s", f.At.Seconds(), f.Who, f.What)
			}
			continue
		}
		kind, say := f.Promise, t.Errorf
		if f.Void && kind != "target" {
			kind = "void"
		}
		if kind == "void" || kind == "target" {
			say = t.Logf
		}
		if counts[kind]++; counts[kind] <= 5 {
			say("%s at %.2f: %s: %s", kind, f.At.Seconds(), f.Who, f.What)
		}
	}
	t.Logf("%d subscriptions, %d events, %d hiccups, findings %v", len(r.Watches), events, len(r.Hiccups), counts)
	switch {
	case counts["void"] == 0 && known > 0:
		t.Skipf("known bug: %d subscriptions resumed late, with a short budget or after a second fault", known)
	case counts["void"] == 0:
	case *faults:
		t.Errorf("void: the recorder's timers ran late, so this run shows nothing; use a quieter machine")
	default:
		t.Skip("void: the recorder's timers ran late")
	}
}
