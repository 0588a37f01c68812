package client_test

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/core/contract"
)

func TestAPublisherWhoseRelayIsCutOffPublishesAtAnotherToo(t *testing.T) {
	for name, c := range map[string]struct {
		lasts  time.Duration
		second string // the side on which the second relay is cut off as well
		stays  int
		leaves string // the last that the other relay gets
	}{
		"a long cut":       {20 * time.Second, "", 1, "14:4 15:4 lost"},
		"a short cut":      {2 * time.Second, "", 0, "5:4 6:4 lost"},
		"both are cut off": {20 * time.Second, "east", 0, "15:4 16:4 lost"},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 2, func(w *world) {
				p, track := w.publisher()
				go w.encode(track, 10)
				w.until(5 * time.Second)
				w.relays[0].hub.SetSide("west", true)
				w.relays[1].hub.SetSide(cmp.Or(c.second, "rest"), c.second != "")
				time.Sleep(c.lasts)
				w.relays[0].hub.SetSide("all", false)
				time.Sleep(time.Second)
				w.relays[1].hub.SetSide("all", false)
				w.until(39900 * time.Millisecond)
				stayed, left := w.relays[c.stays].received(), w.relays[1-c.stays].received()
				if !strings.Contains(w.relays[1].received(), "2:4 3:4 4:4 5:4") || strings.Contains(stayed, "lost") || !strings.HasSuffix(stayed, "19:4") ||
					!strings.HasSuffix(left, c.leaves) || strings.Count(left, "lost") > 1 || p.Relay() != w.relays[c.stays].url() {
					t.Errorf("the publisher is at %s. One relay received %q, and the other %q", p.Relay(), stayed, left)
				}
			})
		})
	}
}

func TestAPublisherKeepsItsOnlyRelayThoughItIsCutOff(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		w.relays[0].hub.SetSide("west", true)
		p, track := w.publisher()
		go w.encode(track, 10)
		w.until(10700 * time.Millisecond)
		if err := p.Close(w.ctx); err != nil || w.dialled() != 1 {
			t.Errorf("Close gave %v, after %d dials", err, w.dialled())
		}
		w.until(20 * time.Second)
		w.expectReceived(0, "0:4 1:4 2:4 3:4 4:4 5:aborted finished")
	})
}

func TestAPublisherSendsOneCopyToEachSideOfACut(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		mesh := w.mesh()
		mesh.Relays = append(mesh.Relays, "tls://also-a:1")
		p, track := w.publisherThrough(mesh)
		go w.encode(track, 10)
		w.until(5 * time.Second)
		w.all(func(r *relay) { r.hub.SetSide("west", true) })
		w.until(19900 * time.Millisecond)
		w.expectReceived(0, "0:4 1:4 2:4 3:4 4:4 5:4 6:4 7:4 8:4 9:4")
		if b, c := w.relays[1].received(), w.relays[2].received(); b+c != "" || w.dialled() != 4 {
			t.Errorf("after %d dials, its other relays received %q and %q", w.dialled(), b, c)
		}

		w.all(func(r *relay) { r.hub.SetSide("north-west", true) })
		w.relays[2].hub.SetSide("south-west", true)
		w.until(25900 * time.Millisecond)
		if b, c := w.relays[1].received(), w.relays[2].received(); b != "" || !strings.HasSuffix(c, "10:4 11:4 12:4") {
			t.Errorf("after a second cut they received %q and %q", b, c)
		}

		w.all(func(r *relay) { r.hub.SetSide("west", true) })
		w.until(29900 * time.Millisecond)
		if a, c := w.relays[0].received(), w.relays[2].received(); strings.Contains(a, "lost") || !strings.HasSuffix(a, "14:4") || !strings.HasSuffix(c, "lost") || p.Err() != nil {
			t.Errorf("once that has healed the first has %q, and the third %q; the publisher says %v", a, c, p.Err())
		}
	})
}

func TestAPublisherLeavesADrainingRelayForOneThatIsCutOff(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		w.all(func(r *relay) { r.hub.SetSide("west", true) })
		p, track := w.publisher()
		go w.encode(track, 10)
		w.until(5 * time.Second)
		go w.relays[0].server.Drain(w.ctx)
		w.until(11900 * time.Millisecond)
		if a, b := w.relays[0].received(), w.relays[1].received(); !strings.HasSuffix(a, "lost") || !strings.HasSuffix(b, "3:4 4:4 5:4") || p.Relay() != w.relays[1].url() {
			t.Errorf("the publisher is at %s. Its relays received %q and %q", p.Relay(), a, b)
		}
	})
}

// The second relay is cut off, and has missed a change of catalog.
func TestAMoverTakesNoStateFromARelayThatIsCutOff(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		w.relays[1].with(func() { w.relays[1].catalog = "old" })
		w.relays[1].signal(contract.CutOff)
		v := w.view(client.WatcherConfig{}, "catalog.json", client.SubscribeOptions{})
		w.until(5 * time.Second)
		w.relays[0].crash()
		v.expect(8*time.Second, "0@a:one")
		w.relays[1].with(func() {
			w.relays[1].condition = contract.Flowing
			for d := range w.relays[1].sinks {
				d.sink.Signal(contract.Flowing, "")
			}
		})
		v.expect(12*time.Second, "0@a:one, 1@b:old") // it is that relay's latest after all
	})
}

func TestAMoverTakesNoStateFromARelayThatHasNoSource(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		w.relays[1].with(func() { w.relays[1].catalog = "old" })
		w.relays[1].signal(contract.Unavailable)
		v := w.view(client.WatcherConfig{}, "catalog.json", client.SubscribeOptions{})
		w.until(5 * time.Second)
		w.relays[0].crash()
		v.expect(20*time.Second, "0@a:one, unavailable")
	})
}

// It lists the relays of its own site first, and the other site is far.
func TestAPublisherSendsAgainEveryShortGroupThatACutHasKeptBack(t *testing.T) {
	const period = 250 * time.Millisecond
	inWorld(t, 4, func(w *world) {
		far := w.relays[3]
		far.distance = 700 * time.Millisecond
		p, err := client.NewPublisher(client.PublisherConfig{Mesh: w.mesh(), Channel: "tv", Source: "main"})
		if err != nil {
			t.Fatal(err)
		}
		defer p.Abort()
		track, err := p.AddTrack(client.TrackConfig{Name: "video", Timescale: 1000, Period: period})
		if err != nil {
			t.Fatal(err)
		}
		go func() {
			for seq := uint64(0); track.Begin(seq) == nil; seq++ {
				_ = track.Write(time.Since(w.start).Milliseconds(), []byte("a"))
				time.Sleep(period)
				_ = track.Finish()
			}
		}()
		w.until(11100 * time.Millisecond) // it learns now of a cut at 10 s, in group 40
		w.all(func(r *relay) { r.hub.SetSide("3-west", true) })
		far.hub.SetSide("2-east", true)
		w.until(14 * time.Second)
		got := far.received()
		for seq, want := range map[string]bool{"37": false, "40": true, "41": true, "42": true, "43": true, "44": true, "45": true} {
			if strings.Contains(got, seq+":1") != want {
				t.Fatalf("the other site received %q", got)
			}
		}
	})
}

// A single missing relay has most likely crashed.
func TestSourcesAreToldOfADoubtfulCutAFewAtATime(t *testing.T) {
	const sources = 300
	for doubtful, atOnce := range map[bool]int{true: 160, false: sources} {
		inWorld(t, 2, func(w *world) {
			for i := range sources {
				p, err := client.NewPublisher(client.PublisherConfig{Mesh: w.mesh(), Channel: fmt.Sprint(i), Source: fmt.Sprint(i)})
				if err != nil {
					t.Fatal(err)
				}
				defer p.Abort()
			}
			w.until(time.Second)
			if w.all(func(r *relay) { r.hub.SetSide("2-rest", true) }); doubtful {
				w.all(func(r *relay) { r.hub.SetDoubtfulSide("2-rest") })
			}
			w.until(1300 * time.Millisecond)
			first := w.dialled() - sources
			w.until(2500 * time.Millisecond)
			if all := w.dialled() - sources; first > atOnce || first < atOnce-60 || all != sources {
				t.Errorf("doubtful: %v; %d asked their other relay at once, and %d in all", doubtful, first, all)
			}
		})
	}
}

// The missing relay may live beyond a cut. Its viewers have about a second of their 3 s left by the time that the loss is known.
func TestEverySourceLooksBeyondADoubtfulCutInTime(t *testing.T) { lookBeyondADoubtfulCut(t, 400) }

func TestThousandsOfSourcesLookBeyondADoubtfulCutInTime(t *testing.T) {
	if testing.Short() {
		t.Skip("too slow with the race detector")
	}
	knownbug.Always(t, `sources have yet to ask`)
	lookBeyondADoubtfulCut(t, 1500)
}

func lookBeyondADoubtfulCut(t *testing.T, sources int) {
	inWorld(t, 2, func(w *world) {
		for i := range sources {
			p, err := client.NewPublisher(client.PublisherConfig{Mesh: w.mesh(), Channel: fmt.Sprint(i), Source: fmt.Sprint(i)})
			if err != nil {
				t.Fatal(err)
			}
			defer p.Abort()
		}
		w.until(time.Second)
		w.relays[0].hub.SetDoubtfulSide("2-rest")
		w.relays[1].hub.SetSide("1-alone", true)
		if w.until(2 * time.Second); w.dialled() < 2*sources {
			t.Errorf("%d sources have yet to ask their other relay", 2*sources-w.dialled())
		}
	})
}
