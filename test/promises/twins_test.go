package promises

import "testing"

// TestTwins has two relays with one name, as when a machine is replaced while the old one may still run.
func TestTwins(t *testing.T) {
	if !*faults && !*long {
		t.Skip("needs -faults or -long")
	}
	t.Parallel()
	with := func(links string) layout { return layout{ladder.links + " " + links, "i1", "i2", ladder.edges} }
	play(t, "twin-transit", with("t1'-i1 e1-t1' e2-t1'"), cast{channels: channels, later: []string{"t1'"}}, 0, func(w *world) {
		w.at(12).launch("t1'")
		w.at(20).pause("t1")
		w.at(21).crash("t2")
		w.at(30).wake("t1")
		w.at(38).crash("t1'")
		w.at(46).launch("t1'")
		w.at(47).crash("t1")
	})
	play(t, "twin-ingress", with("i1'-t1 i1'-i2"), cast{channels: libraryChannels, spare: "i1'", later: []string{"i1'"}}, 1, func(w *world) {
		w.at(12).pause("i1")
		w.at(13).launch("i1'")
		w.at(20).strike(kill, "backup")
		w.at(28).wake("i1")
		w.at(33)
	})
	play(t, "twins-as-ingresses", layout{"e1-t1 t1-i1 e1-t2 t2-i1' e2-t1 e2-t2", "i1", "i1'", ladder.edges}, cast{channels: channels}, 2, func(w *world) {
		w.at(12).strike(kill, "main")
		w.at(17).start("main")
		w.at(28).pause("i1")
		w.at(34).wake("i1")
		w.at(44).crash("i1'")
	})
}

// launch is restart for a relay that may not get ready, as a twin doesn't while its neighbours have the other.
func (w *world) launch(relay string) {
	w.must(w.mesh.Relay(relay).Start())
	w.up(Restart, relay)
}
