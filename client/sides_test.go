package client_test

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/session"
)

// partnered is a relay whose side has had another source of the channel all along.
type partnered struct{ *relay }

func (partnered) Preceded(_, _ string) bool { return true }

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
	}{"it is starting": {"0-0", false}, "it is older": {"", false}, "the mesh changes meanwhile": {"4-all", true}} {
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
				if w.until(8 * time.Second); c.says != "" {
					second.hub.SetSide("4-all", false)
				}
				w.until(19900 * time.Millisecond)
				w.expectReceived(0, "0:4 1:4 2:4 3:4 4:4 5:4 6:4 7:4 8:4 9:4")
				if got := second.received(); got != "" != c.announce || p.Relay() != first.url() || w.dialled() > 20 {
					t.Errorf("after %d dials the publisher is at %s, and the second relay received %q", w.dialled(), p.Relay(), got)
				}
			})
		})
	}
}

// The channel has no other source, and its only viewer is at the relay that is cut off.
func TestAPublisherOnANarrowUplinkLeavesNoViewersForASideWithNone(t *testing.T) {
	knownbug.Always(t, `the viewer's relay lacks groups \[\d`)
	inWorld(t, 2, func(w *world) {
		w.publishOverLine(1500)
		w.view(client.WatcherConfig{}, "video", client.SubscribeOptions{})
		w.until(10 * time.Second)
		w.relays[0].hub.SetSide("1-west", true)
		w.relays[1].hub.SetSide("2-east", false)
		if late := w.lateGroups(4, 9, w.relays[0]); len(late) > 0 {
			t.Errorf("the viewer's relay lacks groups %v", late)
		}
	})
}
