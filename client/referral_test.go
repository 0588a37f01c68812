package client_test

import (
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/core/site"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/viewer"
)

func (w *world) referral(shed bool) lite.Referral {
	near := lite.Neighbour{Address: w.relays[len(w.relays)-1].name + ":1", Public: true, RoomOnTCP: true, SpareOnTCP: true}
	return lite.Referral{From: "a", Shed: shed, Near: []lite.Neighbour{near}}
}

// referToLast has the first relay name the last, and returns a viewer that lists only the first.
func (w *world) referToLast(cfg client.WatcherConfig) *viewing {
	w.relays[0].serve(viewer.Options{Crowded: 1, Refer: func(bool) (lite.Referral, bool) { return w.referral(false), true }})
	cfg.Relays = []string{w.relays[0].url()}
	return w.view(cfg, "video", client.SubscribeOptions{})
}

func TestAViewerWithOneAddressMovesWhereItWasReferred(t *testing.T) {
	for listedOnly, want := range map[bool]string{false: "100@a, 101@a, 102@c", true: "100@a, 101@a"} {
		inWorld(t, 3, func(w *world) {
			v := w.referToLast(client.WatcherConfig{ListedOnly: listedOnly, NoSpare: true})
			w.until(4 * time.Second)
			w.relays[0].crash()
			v.expect(6*time.Second, want)
		})
	}
}

func TestASparesAlarmMovesAViewerBeforeItsGroupIsDue(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		v := w.referToLast(client.WatcherConfig{})
		w.until(5 * time.Second)
		order := w.referral(false)
		order.Park = true
		w.relays[0].hub.Park(orders(1, order, ""))
		w.until(15 * time.Second)
		w.relays[0].freeze(time.Hour)
		w.until(15300 * time.Millisecond)
		w.relays[1].hub.Expect(site.Member{Name: "a"})
		w.expectDials(20*time.Second, 2)
		v.expectLateness(3 * oneWay)
		if viewers := w.relays[1].hub.Stats().Viewers; viewers != 1 {
			t.Errorf("the spare's relay has %d viewers", viewers)
		}
	})
}

func TestASpareRaisesTheAlarmForTheRelayThatItsViewerWasShedTo(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		fromB := w.referral(false)
		fromB.From = "b"
		w.relays[1].serve(viewer.Options{Refer: func(bool) (lite.Referral, bool) { return fromB, true }})
		v := w.referToLast(client.WatcherConfig{})
		go w.nameSuccessors(1, w.relays[2])
		w.until(10 * time.Second)
		w.relays[0].server.Shed([]lite.Referral{{From: "a", Shed: true, Near: []lite.Neighbour{{Address: "b:1", Public: true, RoomOnTCP: true}}}})
		w.until(15 * time.Second)
		w.relays[1].freeze(time.Hour)
		w.until(15300 * time.Millisecond)
		w.relays[2].hub.Expect(site.Member{Name: "b"})
		w.expectDials(20*time.Second, 3)
		v.expectLateness(3 * oneWay)
		if viewers := w.relays[2].hub.Stats().Viewers; viewers != 1 {
			t.Errorf("the spare's relay has %d viewers", viewers)
		}
	})
}

func TestAViewerThatIsShedMovesWithoutAHit(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		v := w.referToLast(client.WatcherConfig{NoSpare: true})
		w.until(10 * time.Second)
		w.relays[0].server.Shed([]lite.Referral{w.referral(true)})
		w.expectDials(16*time.Second, 2)
		v.expectLateness(3 * oneWay)
		if left, came := w.relays[0].hub.Stats().Viewers, w.relays[1].hub.Stats().Viewers; left != 0 || came != 1 {
			t.Errorf("the relays have %d and %d viewers", left, came)
		}
	})
}

func TestAReferralThatIsNoAddressIsIgnored(t *testing.T) {
	for _, address := range []string{"c:https", "c/d:1"} {
		inWorld(t, 2, func(w *world) {
			bad := lite.Referral{From: "a", Near: []lite.Neighbour{{Address: address, Public: true, RoomOnTCP: true}}}
			w.relays[0].serve(viewer.Options{Refer: func(bool) (lite.Referral, bool) { return bad, true }})
			v := w.view(client.WatcherConfig{Mesh: client.Mesh{Relays: []string{w.relays[0].url(), w.relays[1].url()}, InOrder: true}, NoSpare: true}, "video", client.SubscribeOptions{})
			w.until(4 * time.Second)
			w.relays[0].crash()
			v.expect(6*time.Second, "100@a, 101@a, 102@b")
		})
	}
}

// orders is what site.Site.Successors might return.
func orders(n int, order lite.Referral, from string) iter.Seq2[lite.Referral, string] {
	return func(yield func(lite.Referral, string) bool) {
		for range n {
			if !yield(order, from) {
				return
			}
		}
	}
}

// nameSuccessors has the first relay send its viewers to park at the last of relays that is up, a few at each tick.
func (w *world) nameSuccessors(perTick int, relays ...*relay) {
	for ; w.ctx.Err() == nil; time.Sleep(site.TickEvery) {
		order := lite.Referral{From: "a", Park: true}
		for _, r := range relays {
			r.with(func() {
				if !r.down {
					order.Near = []lite.Neighbour{{Address: r.name + ":1", Public: true, RoomOnTCP: true, SpareOnTCP: true}}
				}
			})
		}
		if order.Near != nil {
			w.relays[0].hub.Park(orders(perTick, order, ""))
		}
	}
}

func (w *world) expectSpares(by time.Duration, r *relay, want int) {
	w.t.Helper()
	if w.until(by); r.hub.Stats().Spares != want {
		w.t.Errorf("by %v, %s has %d spares, not %d", by, r.name, r.hub.Stats().Spares, want)
	}
}

func TestViewersParkOnceEachAtTheirRelaysPace(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		for i := range 12 {
			w.view(client.WatcherConfig{NoSpare: i < 2}, "video", client.SubscribeOptions{})
		}
		w.until(time.Second)
		go w.nameSuccessors(1, w.relays[1])
		if w.until(2*time.Second + oneWay); w.dialled() != 12+4 { // the last may be told at the very end of its tick
			t.Errorf("%d dials after four ticks", w.dialled())
		}
		w.expectSpares(4*time.Second, w.relays[1], 10)
		w.expectDials(3*time.Minute, 12+10)
		if spread := w.relays[0].hub.Stats().Destinations; spread != 1 {
			t.Errorf("they would spread over %v relays", spread)
		}
	})
}

func TestASuccessorThatFallsSilentIsReplacedBeforeItsViewersNotice(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		v := w.watch()
		go w.nameSuccessors(1, w.relays[1:]...)
		w.expectSpares(5*time.Second, w.relays[2], 1)
		w.relays[2].freeze(time.Hour)
		w.relays[2].with(func() { w.relays[2].down = true })
		w.relays[0].hub.Expect(site.Member{Name: "c", Address: "c:1"})
		w.expectSpares(7*time.Second, w.relays[1], 0) // the site has the dead relay's viewers to take first
		w.expectSpares(16*time.Second, w.relays[1], 1)
		w.until(17490 * time.Millisecond)
		w.relays[0].crash()
		w.expectDials(30*time.Second, 3)
		v.expectLateness(6 * oneWay)
	})
}

func TestAViewerThatCannotParkIsToldLessAndLessOften(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		w.relays[1].with(func() { w.relays[1].full = true })
		w.watch()
		go w.nameSuccessors(1, w.relays[1])
		if w.until(10 * time.Minute); w.dialled() > 12 {
			t.Errorf("%d dials in ten minutes", w.dialled())
		}
		w.relays[1].with(func() { w.relays[1].full = false })
		w.expectSpares(12*time.Minute, w.relays[1], 1)
	})
}

func TestASuccessorThatWasOnlyPausedIsKept(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		w.watch()
		go w.nameSuccessors(1, w.relays[1])
		w.until(5 * time.Second)
		w.relays[0].hub.Expect(site.Member{Name: "b", Address: "b:1"})
		w.until(6 * time.Second)
		w.relays[0].hub.Regain(site.Member{Name: "b", Address: "b:1"})
		w.expectDials(time.Minute, 2)
	})
}

func TestARelayHandsSomeViewersToTheirSuccessorWithoutAHandshake(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		var all []*viewing
		for range 5 {
			all = append(all, w.watch())
		}
		go w.nameSuccessors(5, w.relays[1])
		w.until(10 * time.Second)
		w.relays[0].hub.HandOver(slices.Values([]lite.Referral{w.referral(false), w.referral(false)}))
		w.expectDials(16*time.Second, 10)
		if left, came := w.relays[0].hub.Stats().Viewers, w.relays[1].hub.Stats().Viewers; left != 3 || came != 2 {
			t.Errorf("the relays have %d and %d viewers", left, came)
		}
		for _, v := range all {
			v.expectLateness(3 * oneWay)
		}
	})
}

func parkingAt(name string) lite.Referral {
	return lite.Referral{From: "a", Park: true, Near: []lite.Neighbour{{Address: name + ":1", Public: true, RoomOnTCP: true, SpareOnTCP: true}}}
}

func TestSomeViewersGiveUpTheirSparesForASuccessorThatHasNone(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		for range 5 {
			w.watch()
		}
		w.until(time.Second)
		w.relays[0].hub.Park(orders(5, parkingAt("b"), ""))
		w.expectSpares(5*time.Second, w.relays[1], 5)
		w.relays[0].hub.Park(orders(2, parkingAt("c"), "b:1"))
		w.expectSpares(7*time.Second, w.relays[2], 2)
		w.expectSpares(8*time.Second, w.relays[1], 3)
		if named, waiting := w.relays[0].hub.Parking(); named["b:1"] != 3 || named["c:1"] != 2 || waiting != 0 {
			t.Errorf("the relay has named %v, and %d wait", named, waiting)
		}
	})
}

func TestAViewerKeepsItsSpareThroughAPlannedMoveIfItsNewRelayHearsThatOne(t *testing.T) {
	for heard, wantWaiting := range map[string]int{"c": 0, "z": 1} {
		inWorld(t, 3, func(w *world) {
			for _, r := range w.relays[1:] {
				referral := parkingAt("c")
				referral.From, referral.Park = r.name, false
				r.serve(viewer.Options{
					Refer:     func(bool) (lite.Referral, bool) { return referral, true },
					AddressOf: func(hash uint32) string { return map[uint32]string{lite.NameHash(heard): "c:1"}[hash] },
				})
			}
			w.watch()
			w.until(time.Second)
			w.relays[0].hub.Park(orders(1, parkingAt("c"), ""))
			w.until(5 * time.Second)
			w.relays[0].server.Shed([]lite.Referral{{From: "a", Shed: true, Near: parkingAt("b").Near}})
			w.expectDials(time.Minute, 3)
			if named, waiting := w.relays[1].hub.Parking(); named["c:1"] != 1-wantWaiting || waiting != wantWaiting {
				t.Errorf("hearing %s, the new relay has named %v, and %d wait", heard, named, waiting)
			}
		})
	}
}
