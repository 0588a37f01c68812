package client_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/media"
)

// offer has a relay deliver a group of one frame.
func (r *relay) offer(g media.Group, words string) {
	frame := media.Frame(media.AppendFrame(nil, 0, []byte(words)))
	g.Born, g.Frames, g.Size = time.Now(), []media.Frame{frame}, len(frame)
	r.with(func() {
		r.whole = append(r.whole, &g)
		for d := range r.sinks {
			replay(d.sink, &g)
			d.sink.Deliver(&g)
		}
	})
}

func TestCaptionsComeOnceAndUpwardsHoweverTheNextRelayNumbersThem(t *testing.T) {
	for first, want := range map[media.Seq]string{
		0:  "10@a:one, 11@a:two, 12@b:THREE, 13@b:FOUR",
		9:  "10@a:one, 11@a:two, 12@b:THREE, 13@b:FOUR",
		10: "10@a:one, 11@a:two, 12@b:THREE, 13@b:FOUR",
		11: "10@a:one, 11@a:two, 13@b:THREE, 14@b:FOUR",
	} {
		inWorld(t, 2, func(w *world) {
			w.all(func(r *relay) { r.with(func() { r.stalled, r.open = true, nil }) })
			a, b := w.relays[0], w.relays[1]
			v := w.view(client.WatcherConfig{}, "captions", client.SubscribeOptions{Sparse: true})
			for n, words := range [][2]string{{"one", "ONE"}, {"two", "TWO"}, {"", "THREE"}, {"", "FOUR"}} {
				if w.until(time.Duration(n+1) * time.Second); n < 2 {
					a.offer(media.Group{Seq: media.Seq(10 + n), Source: "main"}, words[0])
				} else {
					a.crash()
				}
				b.offer(media.Group{Seq: first + media.Seq(n), Source: "backup"}, words[1])
			}
			v.expect(20*time.Second, want)
		})
	}
}

func TestACatalogDoesNotGoBackAtARelayThatHasLongLackedItsLastRevision(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		a, b := w.relays[0], w.relays[1]
		w.all(func(r *relay) { r.with(func() { r.stalled, r.open = true, nil }) })
		b.with(func() { b.revision = media.Revision{Process: 7, Seq: 1} })
		v := w.view(client.WatcherConfig{}, "catalog.json", client.SubscribeOptions{})
		w.until(time.Second)
		a.offer(media.Group{Seq: 2, Changed: time.Now(), Revision: media.Revision{Process: 7, Seq: 2}}, "two")
		w.until(10 * time.Second)
		a.crash()
		v.expect(30*time.Second, "0@a:one, 2@a:two")

		// There the standby leads now, which never made the change.
		b.with(func() {
			b.revision = media.Revision{Process: 8}
			for d := range b.sinks {
				d.sink.(contract.Reviser).Revise(b.revision)
			}
		})
		v.expect(35*time.Second, "0@a:one, 2@a:two, 3@b:one")
	})
}
