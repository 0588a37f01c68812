package promises

import (
	"strings"
	"testing"
)

var (
	libraryChannels = channelsWhere(func(c channel) bool { return c.library })
	// heavyChannel is 500 kbit/s. One of its viewers has a long budget.
	heavyChannel = []channel{{name: "heavy", first: high, library: true, declares: true, heavy: true, patient: true}}

	// apart has no link between its ingresses.
	apart = layout{"e1-t1 t1-i1 e1-t2 t2-i2 e2-t1 e2-t2", "i1", "i2", ladder.edges}
	// hub has five edges behind t1, and a sixth beside it.
	hub      = layout{"e1-t1 e2-t1 e3-t1 e4-t1 e5-t1 e6-i1 t1-i1", "i1", "", []string{"e1", "e2", "e3", "e4", "e5", "e6"}}
	everyOne = []string{"e1", "e2", "t1", "t2", "i1", "i2"}
)

var (
	describe = (*source).describe
	short    = (*source).short
)

// sequences have faults that overlap, sources that move, narrow links and changes of catalog.
// Each has all the channels unless its cast lists some, and ends 12 s after its last step.
var sequences = []struct {
	name   string
	layout layout
	cast   cast
	script func(*world)
}{
	{"second-fault", ladder, cast{}, func(w *world) {
		w.at(12).strike(kill, "main")
		w.at(12.3).pause("t2")
		w.at(18).wake("t2")
		w.at(19).start("main")
		w.at(26.5).strike(stall, "main")
		w.at(27.2).crash("e1")
		w.at(33).restart("e1")
		w.at(33.4).ease(backlog, "main")
		w.at(38).strike(kill, "backup")
	}},
	{"three-sources", ladder, cast{}, func(w *world) {
		w.startAs(Life{Name: "third", Relay: "t2"}, func(ch *channel) uint64 { return ch.first })
		w.at(12).strike(stall, "main")
		w.at(12.4).strike(kill, "backup")
		w.at(22).ease(backlog, "main")
		w.at(23).start("backup")
		w.at(30).strike(stall, "third")
		w.at(30.2).pause("i1")
		w.at(40).ease(backlog, "third")
		w.at(42).wake("i1")
		w.at(50).ease(finish, "main")
		w.at(50.5).strike(stall, "backup")
	}},
	{"drains-in-faults", ladder, cast{}, func(w *world) {
		w.at(12).pause("t2")
		w.at(12.5).drain("t1")
		w.at(16).wake("t2")
		w.at(22).restart("t1")
		w.at(30).crash("e2")
		w.at(30.2).drain("e1")
		w.restart("e2")
		w.restart("e1")
	}},
	{"partitions", ladder, cast{}, func(w *world) {
		w.at(12)
		for _, link := range []string{"e1-t1", "e1-t2", "e2-t1", "e2-t2"} {
			w.cut(link, true, true)
		}
		w.at(26).heal("e2-t2")
		w.at(36).cut("t2-i2", true, true)
		w.at(37).heal("e1-t1")
		w.at(46).cut("t1-i1", true, true)
		w.at(60).heal("t2-i2")
	}},
	{"every-edge-is-silent", ladder, cast{}, func(w *world) {
		w.at(12).all(w.pause, "e1", "e2")
		w.at(26).wake("e2")
		w.at(36).pause("e2")
		w.at(40).wake("e1")
	}},
	{"every-relay-pauses", ladder, cast{}, func(w *world) {
		w.at(12).all(w.pause, everyOne...)
		w.at(18).all(w.wake, everyOne...)
	}},
	{"most-edges-are-cut-off", hub, cast{}, func(w *world) { w.at(12).crash("t1"); w.at(30) }},
	{"one-of-six-edges-heals", hub, cast{}, func(w *world) {
		w.at(12)
		for _, link := range []string{"e1-t1", "e2-t1", "e3-t1", "e4-t1", "e5-t1", "e6-i1"} {
			w.cut(link, true, true)
		}
		w.at(40).heal("e3-t1")
	}},
	{"ends-behind-a-partition", apart, cast{}, func(w *world) {
		w.at(10).cut("t1-i1", true, true)
		w.at(14).ease(finish, "backup")
		w.at(26).start("backup")
		w.at(34).all(w.crash, "e1", "e2")
		w.all(w.restart, "e1", "e2")
		w.at(40).ease(finish, "backup")
		w.at(110).heal("t1-i1")
	}},
	{"ends-as-an-ingress-pauses", ladder, cast{}, func(w *world) {
		w.at(10).ease(finish, "backup")
		w.at(10.1).pause("i1")
		w.at(24).wake("i1")
		w.at(30).ease(finish, "main")
		w.at(30.1).crash("e1")
		w.restart("e1")
	}},
	{"short-groups", ladder, cast{}, func(w *world) {
		w.at(14).strike(short, "main")
		w.at(24).strike(short, "backup")
	}},
	{"short-group-of-a-lone-source", chain, cast{}, func(w *world) { w.at(14).strike(short, "main") }},
	{"catalog-changes-twice-at-once", chain, cast{}, func(w *world) {
		for _, at := range []float64{6, 6, 14, 14, 22, 22} {
			w.at(at).ease(describe, "main")
		}
	}},
	{"catalog-changes-in-faults", ladder, cast{}, func(w *world) {
		w.at(8).ease(describe, "main", "backup")
		w.at(12).strike(stall, "main")
		w.at(14).ease(describe, "backup")
		w.at(16).crash("e1")
		w.at(20).restart("e1")
		w.at(24).ease(describe, "main")
		w.ease(backlog, "main")
		w.at(30).cut("t2-i2", true, true)
		w.cut("i1-i2", true, true)
		w.at(31).ease(describe, "main", "backup")
		w.at(32).strike(kill, "main")
		w.at(36).heal("t2-i2")
	}},
	{"lone-source-moves", lone, cast{channels: libraryChannels, spare: "i2"}, func(w *world) {
		w.at(12).pause("i1")
		w.at(22).wake("i1")
		w.at(30).crash("i2")
		w.at(32).restart("i2")
		w.at(40).drain("i1")
	}},
	{"lone-sources-ingress-is-cut-off", lone, cast{channels: libraryChannels, spare: "i2"}, func(w *world) {
		w.at(14).cut("t1-i1", true, true)
		w.cut("i1-i2", true, true)
		w.at(28)
	}},
	{"backlog-on-a-narrow-link", chain, cast{channels: heavyChannel}, func(w *world) {
		w.at(6).narrow("e1-t1", 1.33)
		w.at(12).strike(stall, "main")
		w.at(17).ease(backlog, "main")
		w.at(32)
	}},
	{"move-to-a-narrow-link", layout{"e1-i1 e2-i1", "i1", "", ladder.edges}, cast{channels: heavyChannel}, func(w *world) {
		w.at(6).narrow("e2-i1", 4)
		w.at(40).crash("e1")
	}},
	{"returns-behind-a-cut", chain, cast{}, func(w *world) {
		w.at(10).ease(finish, "main")
		w.at(18).cut("e1-t1", true, true)
		w.at(18.5).start("main")
		w.at(28).heal("e1-t1")
	}},
	{"sources-ingress-link-slows", layout{"e1-i1 e1-i2", "i1", "", []string{"e1"}}, cast{channels: heavyChannel, spare: "i2"}, func(w *world) {
		w.at(10).narrow("e1-i1", 0.33)
		w.at(20)
	}},
	{"edges-link-slows", layout{"e1-i1 e2-i1", "i1", "", ladder.edges}, cast{channels: heavyChannel, viewers: []viewer{{name: "lib"}, {name: "lib-whole", whole: true}, {name: "lib-far", far: true}}}, func(w *world) {
		w.at(10).narrow("e1-i1", 0.66)
		w.at(20)
	}},
	{"hands-over-to-a-standby-beyond-a-cut", layout{"e1-i1 e2-i2 i1-i2", "i1", "i2", ladder.edges}, cast{knownBug: soundIsLateBeyondACut}, handOverBeyondACut},
	{"hands-over-to-a-listed-standby-beyond-a-cut", layout{"e1-i1 e2-i2 i1-i2", "i1", "i2", ladder.edges}, cast{listed: true, knownBug: soundIsLateBeyondACut}, handOverBeyondACut},
}

func handOverBeyondACut(w *world) {
	w.at(6).ease(finish, "backup")
	w.at(10).cut("i1-i2", true, true)
	w.at(16).start("backup")
	w.at(28).ease(finish, "main")
	w.at(36)
}

// soundIsLateBeyondACut matches single frames of sound that come late as viewers move to the standby's side.
func soundIsLateBeyondACut(f Finding) bool {
	return f.Promise == "P2" && f.At >= 28*sec && f.At < 30*sec && strings.Contains(f.Who, "/audio ") && strings.Contains(f.What, " came at 29.") && f.By < sec/2
}

func (w *world) all(do func(string), relays ...string) {
	for _, relay := range relays {
		do(relay)
	}
}

// narrow leaves a link room for so many copies of a heavy channel. From now on a group takes its time there, but none may be lost.
func (w *world) narrow(link string, copies float64) {
	w.fault(false, "narrow", link)
	f := &w.rec.Faults[len(w.rec.Faults)-1]
	f.Lasts, f.Delays = Forever, true
	w.links[link].perByte.Store(int64(float64(frameGap) / heavyFrame / copies))
}

func TestSequences(t *testing.T) {
	if !*faults && !*long {
		t.Skip("needs -faults or -long")
	}
	t.Parallel()
	for i, s := range sequences {
		if s.cast.channels == nil {
			s.cast.channels = channels
		}
		play(t, s.name, s.layout, s.cast, i, s.script)
	}
}
