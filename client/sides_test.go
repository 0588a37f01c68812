package client_test

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/session"
)

// partnered is a relay whose side has had another source of the channel all along.
type partnered struct{ *relay }

func (partnered) Preceded(_, _ string) bool  { return true }
func (partnered) Partnered(_, _ string) bool { return true }

func TestAPublisherOnANarrowUplinkLeavesNoSideForOneThatHasASource(t *testing.T) {
	for _, alsoCutOff := range []bool{false, true} {
		for at := 10 * time.Second; at < 12*time.Second; at += 470 * time.Millisecond {
			t.Run(fmt.Sprint(alsoCutOff, " at ", at), func(t *testing.T) {
				inWorld(t, 2, func(w *world) {
					far := w.relays[1]
					far.server = session.NewServer(partnered{far}, far.hub, far, slog.New(slog.DiscardHandler))
					p := w.publishOverLine(1500)
					w.until(at)
					w.relays[0].hub.SetSide("2-west", true)
					far.hub.SetSide("5-east", alsoCutOff)
					if late := w.lateGroups(4, 14, w.relays[0]); len(late) > 0 || p.Relay() != w.relays[0].url() || w.dialled() > 3 {
						t.Errorf("groups %v were late or lost, after %d dials; the publisher is at %s", late, w.dialled(), p.Relay())
					}
				})
			})
		}
	}
}

// The first relay counts as cut off, as it does for good once others have been switched off. The second is on its side.
func TestAPublisherStaysWhenAnotherOfItsRelaysStarts(t *testing.T) {
	for name, c := range map[string]struct {
		says     string // until it has joined
		announce bool   // it can't be told from another side
	}{"it is starting": {"0-0", false}, "the mesh changes meanwhile": {"4-all", true}} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 2, func(w *world) {
				first, second := w.relays[0], w.relays[1]
				first.hub.SetSide("3-rest", true)
				second.crash()
				p, track := w.publisher()
				go w.encode(track, 10)
				w.until(5 * time.Second)
				second.hub.SetSide(c.says, false)
				second.with(func() { second.down = false })
				w.until(7 * time.Second)
				first.hub.SetSide("4-all", true)
				w.until(8 * time.Second)
				second.hub.SetSide("4-all", false)
				w.until(19900 * time.Millisecond)
				w.expectReceived(0, "0:4 1:4 2:4 3:4 4:4 5:4 6:4 7:4 8:4 9:4")
				if got := second.received(); got != "" != c.announce || p.Relay() != first.url() || w.dialled() > 20 {
					t.Errorf("after %d dials the publisher is at %s, and the second relay received %q", w.dialled(), p.Relay(), got)
				}
			})
		})
	}
}

func (r *relay) Watched(_, _ string) (watched bool) {
	r.with(func() { watched = len(r.sinks) > 0 })
	return watched
}

// attend gives the relay a viewer, until leave is called.
func (r *relay) attend() (leave func()) {
	d := &demand{r: r, state: true}
	r.with(func() { r.sinks[d] = true })
	return d.Close
}

// The channel has no other source, and its only viewer is at the relay that is cut off.
func TestAPublisherOnANarrowUplinkLeavesNoViewersForASideWithNone(t *testing.T) {
	for at := 10 * time.Second; at < 12*time.Second; at += 470 * time.Millisecond {
		inWorld(t, 2, func(w *world) {
			w.publishOverLine(1500)
			w.view(client.WatcherConfig{}, "video", client.SubscribeOptions{})
			w.until(at)
			w.relays[0].hub.SetSide("1-west", true)
			w.relays[1].hub.SetSide("2-east", false)
			if late := w.lateGroups(4, 9, w.relays[0]); len(late) > 0 {
				t.Errorf("after a cut at %v, the viewer's relay lacks groups %v", at, late)
			}
		})
	}
}

func TestAPublisherOnANarrowUplinkFollowsTheViewersOfACut(t *testing.T) {
	const west, east = 0, 1 // the publisher's side, and the larger
	for name, c := range map[string]struct {
		before []int // sides that are watched at the cut
		then   func(w *world, leave []func())
		serves int
	}{
		"a viewer comes to the smaller side": {nil, func(w *world, _ []func()) { w.relays[west].attend() }, west},
		"a viewer comes to the larger side":  {nil, func(w *world, _ []func()) { w.relays[east].attend() }, east},
		"the viewer changes sides":           {[]int{west}, func(w *world, leave []func()) { leave[0](); w.relays[east].attend() }, east},
		"a newcomer takes it from nobody":    {[]int{west}, func(w *world, _ []func()) { w.relays[east].attend() }, west},
		"both sides are watched":             {[]int{west, east}, func(*world, []func()) {}, east},
		"the larger side's viewer leaves":    {[]int{west, east}, func(_ *world, leave []func()) { leave[1]() }, west},
		"the relay that is served dies":      {[]int{west}, func(w *world, _ []func()) { w.relays[west].crash() }, east},
		"the cut heals":                      {[]int{west}, func(w *world, _ []func()) { w.all(func(r *relay) { r.hub.SetSide("3-all", false) }) }, west},
	} {
		for _, eastCutOff := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", eastCutOff), func(t *testing.T) {
				inWorld(t, 2, func(w *world) {
					p := w.publishOverLine(1500)
					var leave []func()
					for _, side := range c.before {
						leave = append(leave, w.relays[side].attend())
					}
					w.until(10 * time.Second)
					w.relays[west].hub.SetSide("1-west", true)
					w.relays[east].hub.SetSide("2-east", eastCutOff)
					w.until(21 * time.Second)
					c.then(w, leave)
					if late := w.lateGroups(13, 20, w.relays[c.serves]); len(late) > 0 || p.Relay() != w.relays[c.serves].url() {
						t.Errorf("groups %v were late or lost, and the publisher is at %s", late, p.Relay())
					}
				})
			})
		}
	}
}

func TestAPublisherOnANarrowUplinkStaysWithItsViewersSideWhenItsRelayGoes(t *testing.T) {
	for name, fault := range map[string]func(*world){
		"crash": func(w *world) { w.relays[0].crash() },
		"pause": func(w *world) { w.relays[0].freeze(time.Minute) },
		"drain": func(w *world) { go w.relays[0].server.Drain(w.ctx) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 3, func(w *world) {
				w.publishOverLine(1500)
				w.relays[0].attend()
				w.relays[1].attend()
				w.until(10 * time.Second)
				w.all(func(r *relay) { r.hub.SetSide("2-west", true) })
				w.relays[2].hub.SetSide("3-east", false)
				w.until(21 * time.Second)
				fault(w)
				if late := w.lateGroups(12, 18, w.relays[1]); len(late) > 0 {
					t.Errorf("groups %v were late or lost", late)
				}
			})
		})
	}
}

// visited is a relay at which the publisher's partner came first, until it leaves.
type visited struct {
	*relay
	left *atomic.Bool
}

func (v visited) Preceded(_, _ string) bool  { return !v.left.Load() }
func (v visited) Partnered(_, _ string) bool { return !v.left.Load() }

// Both of a pair are on the smaller side with its viewers. The other keeps an idle connection to the larger too, or comes there later.
func TestTheLaterOfAPairOnNarrowUplinksServesASideThatGainsAViewer(t *testing.T) {
	for _, partnerFirst := range []bool{false, true} {
		inWorld(t, 2, func(w *world) {
			west, east, left := w.relays[0], w.relays[1], new(atomic.Bool)
			left.Store(!partnerFirst)
			west.server = session.NewServer(partnered{west}, west.hub, west, slog.New(slog.DiscardHandler))
			east.server = session.NewServer(visited{east, left}, east.hub, east, slog.New(slog.DiscardHandler))
			w.publishOverLine(1500)
			west.attend()
			w.until(10 * time.Second)
			west.hub.SetSide("1-west", true)
			east.hub.SetSide("2-east", false)
			w.until(20 * time.Second)
			east.attend()
			w.until(23 * time.Second)
			left.Store(true)
			if late := w.lateGroups(14, 18, east); len(late) > 0 {
				t.Errorf("partner first: %v; groups %v were late or lost", partnerFirst, late)
			}
		})
	}
}

// Its viewers are far from the relay that the publisher dials.
func TestAPublisherOnANarrowUplinkServesALargerSideThatIsSlowToAsk(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		w.publishOverLine(1500)
		w.relays[0].attend()
		w.until(10 * time.Second)
		w.relays[0].hub.SetSide("1-west", true)
		w.relays[1].hub.SetSide("2-east", false)
		w.until(12500 * time.Millisecond)
		w.relays[1].attend()
		if late := w.lateGroups(7, 12, w.relays[1]); len(late) > 0 {
			t.Errorf("groups %v were late or lost", late)
		}
	})
}

// Each of a pair is at its own relay, and lists the other's.
func TestACutEndsNeitherOfTwoPublishersWithOneName(t *testing.T) {
	for name, then := range map[string]func(w *world, west, east *client.Publisher){
		"it heals": func(w *world, west, east *client.Publisher) {
			w.all(func(r *relay) { r.hub.SetSide("2-all", false) })
			w.until(19900 * time.Millisecond)
			for i, p := range []*client.Publisher{west, east} {
				if w.expectReceived(i, "0:4 1:4 2:4 3:4 4:4 5:4 6:4 7:4 8:4 9:4"); p.Err() != nil {
					w.t.Error(p.Err())
				}
			}
		},
		"one dies": func(w *world, west, east *client.Publisher) {
			east.Abort()
			w.until(13900 * time.Millisecond)
			if got := w.relays[1].received(); !strings.HasSuffix(got, "5:4 6:4") || west.Err() != nil {
				w.t.Errorf("its relay received %q, and the other says %v", got, west.Err())
			}
		},
		"one is replaced": func(w *world, west, east *client.Publisher) {
			newer, _ := w.publisher()
			if w.until(15 * time.Second); !errors.Is(west.Err(), client.ErrReplaced) || east.Err() != nil || newer.Err() != nil {
				w.t.Errorf("it says %v, its partner %v, and the newer %v", west.Err(), east.Err(), newer.Err())
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 2, func(w *world) {
				reversed := w.mesh()
				slices.Reverse(reversed.Relays)
				west, first := w.publisher()
				east, second := w.publisherThrough(reversed)
				go w.encode(first, 10)
				go w.encode(second, 10)
				w.until(3 * time.Second)
				w.relays[0].hub.SetSide("1-west", true)
				w.relays[1].hub.SetSide("1-east", true)
				w.until(11 * time.Second)
				then(w, west, east)
			})
		})
	}
}

func TestAPublisherTakesItsRelayForNoNewSideWhenThatWakes(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		w.all(func(r *relay) { r.hub.SetSide("3-rest", true) })
		_, track := w.publisher()
		go w.encode(track, 10)
		w.until(5 * time.Second)
		w.relays[0].hub.SetSide("0-0", true)
		w.until(8 * time.Second)
		if got := w.relays[1].received(); got != "" {
			t.Errorf("the second relay received %q", got)
		}
	})
}
