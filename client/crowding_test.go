package client_test

import (
	"fmt"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/session/viewer"
)

func TestAViewerThatFitsNowhereAsksLessAndLessOften(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.all(func(r *relay) { r.with(func() { r.full = true }) })
		v := w.watch()
		v.expect(2*time.Minute, "unavailable")
		if n := w.dialled(); n > 16 {
			t.Errorf("%d dials in two minutes", n)
		}
		w.all(func(r *relay) { r.with(func() { r.full = false }) })
		w.until(3 * time.Minute)
		v.mu.Lock()
		defer v.mu.Unlock()
		if len(v.story) < 5 {
			t.Errorf("a minute after there was room: %v", v.story)
		}
	})
}

func TestAMoverPassesFullRelaysWithoutWaiting(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		v := w.watch()
		w.until(3400 * time.Millisecond)
		for _, r := range w.relays[1:4] {
			r.with(func() { r.full = true })
		}
		w.relays[0].crash()
		v.expect(6*time.Second, "100@a, 101@e, 102@e")
		v.expectLateness(250 * time.Millisecond)
	})
}

func TestABriefCutOffSendsNobodyAway(t *testing.T) {
	for name, c := range map[string]struct {
		from, to time.Duration
		dials    int
	}{
		"long before the group is due": {3600 * time.Millisecond, 3900 * time.Millisecond, 1},
		"when it is due":               {5300 * time.Millisecond, 5450 * time.Millisecond, 2},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 8, func(w *world) {
				tell := func(c contract.Condition) {
					w.all(func(r *relay) { r.with(func() { r.tell(func(s contract.Sink) { s.Signal(c, "scripted") }) }) })
				}
				v := w.watch()
				w.until(c.from)
				tell(contract.CutOff)
				w.until(c.to)
				tell(contract.Flowing)
				w.until(10 * time.Second)
				v.expectLateness(50 * time.Millisecond)
				if n := w.dialled(); n != c.dials {
					t.Errorf("%d dials, want %d", n, c.dials)
				}
			})
		})
	}
}

func TestALostFirstPacketDoesNotCostAMoverItsMargin(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		w.lostDial = 2
		v := w.watch()
		w.until(3490 * time.Millisecond)
		w.relays[0].crash()
		v.expect(6*time.Second, "100@a, 101@b, 102@b")
		v.expectLateness(300 * time.Millisecond)
	})
}

func TestPatienceWithALateRelayLeavesTimeToMove(t *testing.T) {
	inWorld(t, 2, func(w *world) {
		v := w.watch()
		// It learns that this relay can be late.
		for i, ms := range []int{200, 350} {
			w.until(time.Duration(i+1)*groupLength + 1490*time.Millisecond)
			w.relays[0].freeze(time.Duration(ms) * time.Millisecond)
		}
		w.until(7520 * time.Millisecond)
		w.relays[0].freeze(time.Minute)
		v.expect(10230*time.Millisecond, "100@a, 101@a, 102@a, 103@a, 104@b")
	})
}

func TestAViewerThatWasWatchingIsBackSoonAfterAnOverload(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		v := w.watch()
		w.until(4 * time.Second)
		w.all(func(r *relay) { r.with(func() { r.full = true }) })
		w.relays[0].crash()
		w.until(11 * time.Second)
		w.all(func(r *relay) { r.with(func() { r.full = false }) })
		w.until(15 * time.Second)
		v.mu.Lock()
		defer v.mu.Unlock()
		if last := v.story[len(v.story)-1]; last != "106@b" && last != "106@c" {
			t.Errorf("4 s after there was room: %v", v.story)
		}
	})
}

func TestARelayThatRestartsIsFoundAtOnceThoughTheOthersAreFull(t *testing.T) {
	inWorld(t, 3, func(w *world) {
		v := w.watch()
		w.until(4 * time.Second)
		for _, r := range w.relays[1:] {
			r.with(func() { r.full = true })
		}
		w.relays[0].crash()
		w.until(2 * time.Minute)
		w.relays[0].restart()
		w.until(2*time.Minute + 1900*time.Millisecond)
		v.mu.Lock()
		defer v.mu.Unlock()
		if last := v.story[len(v.story)-1]; last != "160@a" {
			t.Errorf("%v", v.story)
		}
	})
}

func TestARelayThatReturnsFromSilenceIsFoundInTimeThoughTheOthersAreFull(t *testing.T) {
	for back := 16 * time.Second; back < 50*time.Second; back += 3300 * time.Millisecond {
		t.Run(back.String(), func(t *testing.T) {
			inWorld(t, 2, func(w *world) {
				v := w.watch()
				w.until(4 * time.Second)
				w.relays[1].with(func() { w.relays[1].full = true })
				w.relays[0].with(func() { w.relays[0].mute = true })
				w.relays[0].crash()
				w.until(back)
				w.relays[0].restart()
				w.until(back + 3*time.Second)
				v.mu.Lock()
				defer v.mu.Unlock()
				if !strings.HasSuffix(v.story[len(v.story)-1], "@a") {
					t.Errorf("%v", v.story)
				}
			})
		})
	}
}

func TestDialsThatNeverLeftTheMachineDoNotSlowTheNext(t *testing.T) {
	for _, err := range []error{syscall.ENETUNREACH, syscall.EHOSTUNREACH, syscall.ENETDOWN, &net.DNSError{}} {
		for back := 20 * time.Second; back < 25*time.Second; back += time.Second {
			inWorld(t, 2, func(w *world) {
				setOffline := func(err error) {
					w.mu.Lock()
					defer w.mu.Unlock()
					w.offline = err
				}
				setOffline(&net.OpError{Op: "dial", Err: err})
				v := w.watch()
				w.until(back)
				setOffline(nil)
				w.until(back + 3*time.Second)
				v.mu.Lock()
				defer v.mu.Unlock()
				if !strings.Contains(v.story[len(v.story)-1], "@") {
					t.Errorf("3 s after %v of %q: %v", back, err, v.story)
				}
			})
		}
	}
}

func TestAViewerWhoChangesChannelInMidMoveIsNoNewcomer(t *testing.T) {
	// One viewer takes nine tenths of this, which leaves room for a mover and none for a newcomer.
	opts := viewer.Options{Capacity: 135_000}
	for _, after := range []time.Duration{0, oneWay * 3 / 2, 3 * oneWay} {
		t.Run(fmt.Sprint(after), func(t *testing.T) {
			inWorld(t, 2, func(w *world) {
				w.relays[1].serve(opts)
				v := w.watch()
				w.until(3600 * time.Millisecond)
				w.relays[0].crash()
				time.Sleep(after)
				v.sub.Close()
				v.subscribe("radio", "video", client.SubscribeOptions{})
				v.expect(6*time.Second, "100@a, 101@a, 101@b, 102@b")
				if refused, dials := w.relays[1].hub.Stats().Refused, w.dialled(); refused != 0 || dials != 2 {
					t.Errorf("%d refusals and %d dials", refused, dials)
				}
				v.Close()
				w.watch().expect(9*time.Second, "")
			})
		})
	}
}

func TestADialThatNeverOpensGoesOnUntilThePathHeals(t *testing.T) {
	inWorld(t, 1, func(w *world) {
		r := w.relays[0]
		r.with(func() { r.mute = true })
		r.crash()
		v := w.watch() // it has never reached a relay, so it dials as one of a crowd
		w.until(26 * time.Second)
		r.restart()
		w.until(28500 * time.Millisecond)
		v.mu.Lock()
		defer v.mu.Unlock()
		if !strings.HasSuffix(v.story[len(v.story)-1], "@a") {
			t.Errorf("%v", v.story)
		}
	})
}
