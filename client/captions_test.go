package client_test

import (
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/media"
)

// firstBurst has three captions come at once, to a viewer of nothing else who has waited for them. Just before, there is a fault.
func firstBurst(t *testing.T, fault func(*relay)) {
	t.Helper()
	for at := time.Second; at < 8*time.Second; at += 700 * time.Millisecond {
		inWorld(t, 2, func(w *world) {
			w.all(func(r *relay) { r.with(func() { r.stalled, r.open = true, nil }) })
			v := w.view(client.WatcherConfig{}, "captions", client.SubscribeOptions{})
			w.until(at)
			fault(w.relays[0])
			caption := media.Frame(media.AppendFrame(nil, 0, []byte("words")))
			w.all(func(r *relay) {
				r.with(func() {
					for seq := range media.Seq(3) {
						g := &media.Group{Seq: r.first + seq, Born: time.Now(), Frames: []media.Frame{caption}, Size: len(caption)}
						r.whole = append(r.whole, g)
						r.tell(func(s contract.Sink) { replay(s, g); s.Deliver(g) })
					}
				})
			})
			w.until(at + 3*time.Second)
			v.mu.Lock()
			defer v.mu.Unlock()
			if story := strings.Join(v.story, ", "); strings.Count(story, "words") != 3 {
				t.Errorf("of three captions at %v: %s", at, story)
			}
		})
	}
}

func TestTheFirstCaptionsAllComeToAViewerWhoWaited(t *testing.T) {
	firstBurst(t, func(*relay) {})
}

func TestTheFirstCaptionsAllComeAsTheRelayCrashes(t *testing.T) {
	firstBurst(t, (*relay).crash)
}

func TestASparseTrackMayRestForLong(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		v := w.view(client.WatcherConfig{}, "video", client.SubscribeOptions{Sparse: true})
		w.until(1900 * time.Millisecond)
		w.all(func(r *relay) { r.with(func() { r.stalled = true }) })
		v.expect(time.Minute, "100@a")
	})
}
