package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
)

// While one relay of the mesh is down, every other says that it is cut off.
func (w *world) missOne(side string) { w.all(func(r *relay) { r.hub.SetDoubtfulSide(side) }) }

func TestAMissingRelayMakesNoMoveOnANarrowUplinkWorse(t *testing.T) {
	if testing.Short() {
		t.Skip("takes 25 s with the race detector")
	}
	for name, fault := range map[string]func(*world){
		"drain": func(w *world) { go w.relays[0].server.Drain(w.ctx) },
		"crash": func(w *world) { w.relays[0].crash() },
		"pause": func(w *world) { w.relays[0].freeze(2 * time.Second) },
	} {
		for at := 10 * time.Second; at < 11*time.Second; at += 230 * time.Millisecond {
			for _, kbit := range []int{1200, 1500} {
				var late [2][]int
				for missing := range late {
					inWorld(t, 3, func(w *world) {
						w.publishOverLine(kbit)
						if w.until(time.Second); missing == 1 {
							w.missOne("3-rest")
						}
						w.until(at)
						fault(w)
						late[missing] = w.lateGroups(4, 11, w.relays...)
					})
				}
				if len(late[1]) > len(late[0]) {
					t.Errorf("%s at %v, on %d kbit/s: groups %v were late or lost, but %v in a whole mesh", name, at, kbit, late[1], late[0])
				}
			}
		}
	}
}

func TestAPublisherDoesNotKeepDiallingTheRelayThatItHasDrainedFrom(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		w.missOne("3-rest")
		_, track := w.publisher()
		go w.encode(track, 20)
		w.until(5 * time.Second)
		go w.relays[0].server.Drain(w.ctx)
		w.until(7 * time.Second)
		moved := w.dialled()
		if w.until(25 * time.Second); w.dialled() != moved {
			t.Errorf("it dialled %d times more while the mesh stayed as it was", w.dialled()-moved)
		}
		w.missOne("2-rest")
		if w.until(26 * time.Second); w.dialled() < moved+2 {
			t.Errorf("once the relay had left the mesh, it asked %d of its other two", w.dialled()-moved)
		}
	})
}

func TestSourcesAreToldAFewAtATimeOfAChangeWhileARelayIsMissing(t *testing.T) {
	const sources = 300
	inWorld(t, 2, func(w *world) {
		for i := range sources {
			p, err := client.NewPublisher(client.PublisherConfig{Mesh: w.mesh(), Channel: fmt.Sprint(i), Source: fmt.Sprint(i)})
			if err != nil {
				t.Fatal(err)
			}
			defer p.Abort()
		}
		w.until(time.Second)
		w.missOne("2-rest")
		w.until(5 * time.Second)
		before := w.dialled()
		w.missOne("3-rest")
		w.until(5300 * time.Millisecond)
		first := w.dialled() - before
		w.until(7 * time.Second)
		if all := w.dialled() - before; first > 160 || first < 100 || all != sources || w.relays[1].received() != "" {
			t.Errorf("%d asked their other relay at once, and %d in all. It received %q", first, all, w.relays[1].received())
		}
	})
}

// The second relay never answers, and has just been dialled when the first drains.
func TestADialOfAMissingRelayDoesNotHoldUpAMove(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		p, track := w.publisher()
		go w.encode(track, 20)
		w.until(time.Second)
		w.relays[1].with(func() { w.relays[1].down, w.relays[1].mute = true, true })
		w.missOne("2-rest")
		for before := w.dialled(); w.dialled() == before; {
			time.Sleep(time.Millisecond)
		}
		go w.relays[0].server.Drain(w.ctx)
		if time.Sleep(250 * time.Millisecond); p.Relay() != w.relays[2].url() {
			t.Errorf("the publisher is at %s", p.Relay())
		}
	})
}
