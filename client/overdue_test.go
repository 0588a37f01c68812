package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/viewer"
)

// egress is the rate of a relay whose sends a test can hold up, in bit/s.
const egress = 8_000_000

// clog makes every send wait for d, as a relay does that hardly runs, while its signs of life
// go on. It has an earlier viewer, of another track, sent a group that takes the network that long.
func (r *relay) clog(d time.Duration) {
	r.with(func() {
		for demand := range r.sinks {
			if demand.state {
				frame := media.AppendFrame(nil, 0, make([]byte, int(d.Seconds()*egress/8)))
				demand.sink.Deliver(&media.Group{Seq: media.Seq(time.Now().UnixMilli()), Born: time.Now(), Frames: []media.Frame{frame}, Size: len(frame)})
			}
		}
	})
}

// cloggable prepares the relays for clog.
func (w *world) cloggable() {
	for _, r := range w.relays {
		r.serve(viewer.Options{Egress: egress})
		w.viewAt(r, "ballast.json")
	}
	w.until(200 * time.Millisecond)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.dials = 0
}

func TestARelayThatOnlyMakesPromisesIsLeftWithinThreeSeconds(t *testing.T) {
	for at := 5550 * time.Millisecond; at < 7500*time.Millisecond; at += 480 * time.Millisecond {
		t.Run(at.String(), func(t *testing.T) {
			inWorld(t, 3, func(w *world) {
				w.cloggable()
				v := w.watch()
				w.until(at)
				w.relays[0].clog(5 * time.Second)
				v.expect(8500*time.Millisecond, "100@a, 101@a, 102@a, 103@b")
				w.expectDials(20*time.Second, 2)
			})
		})
	}
}

func TestALateSourceSendsNobodyAwayThoughTheirSlotsAreLateToo(t *testing.T) { lateSourceAndSlots(t, 0) }

func TestALateSourceSendsNobodyAwayWhoseGroupsGoAhead(t *testing.T) {
	for _, padding := range []int{2000, 10_000} {
		t.Run(fmt.Sprint(padding), func(t *testing.T) { lateSourceAndSlots(t, padding) })
	}
}

func lateSourceAndSlots(t *testing.T, padding int) {
	t.Helper()
	for lag := 100 * time.Millisecond; lag < 1900*time.Millisecond; lag += 170 * time.Millisecond {
		for _, slot := range []time.Duration{0, 500 * time.Millisecond} {
			t.Run(fmt.Sprint(lag, slot), func(t *testing.T) {
				inWorld(t, 3, func(w *world) {
					w.all(func(r *relay) { r.with(func() { r.padding = padding }) })
					w.cloggable()
					r := w.relays[0]
					w.watch()
					for i := range 8 {
						whole := time.Duration(i)*groupLength + 1500*time.Millisecond
						if i == 5 {
							w.until(whole - time.Millisecond)
							r.with(func() { r.lag = lag })
							w.until(whole + time.Millisecond)
							r.with(func() { r.lag = 0 })
							whole += lag
						}
						w.until(whole - time.Millisecond)
						r.clog(slot)
					}
					w.expectDials(17*time.Second, 1)
				})
			})
		}
	}
}

func TestAMeshThatIsLateEverywhereCostsOneTry(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.cloggable()
		w.watch()
		for i := 3; i < 20; i++ {
			w.until(time.Duration(i)*groupLength + 1499*time.Millisecond)
			w.all(func(r *relay) { r.clog(900 * time.Millisecond) })
		}
		w.expectDials(41*time.Second, 2)
	})
}
