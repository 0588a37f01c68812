package client_test

import (
	"testing"
	"time"

	"github.com/hitless/hitless/client"
)

// The other tests of moves ask for groups at once. These judge the promises at the default age.

func (w *world) watchHeld(cfg client.WatcherConfig) *viewing {
	return w.viewThrough(cfg, "video", client.SubscribeOptions{Age: client.UsualAge})
}

// These relays date a group from its first frame, so group 102 lasts until 6 s. A real ingress dates it from the frame before.
func TestAHeldGroupIsHandedOverWithinThreeSecondsOfAFault(t *testing.T) {
	for name, fault := range map[string]func(*relay){
		"crash": (*relay).crash,
		"pause": func(r *relay) { r.freeze(5 * time.Second) },
		"clog":  func(r *relay) { r.clog(5 * time.Second) },
	} {
		for at := 5950 * time.Millisecond; at < 7500*time.Millisecond; at += 240 * time.Millisecond {
			t.Run(name+" "+at.String(), func(t *testing.T) {
				inWorld(t, 3, func(w *world) {
					w.cloggable()
					v := w.watchHeld(client.WatcherConfig{Mesh: w.mesh()})
					w.until(at)
					fault(w.relays[0])
					v.expect(min(at+3*time.Second, 9*time.Second), "100@a, 101@a, 102@a, 103@b")
				})
			})
		}
	}
}

// The viewing checks each group's true age.
func TestAGroupThatIsHeldThroughASleepIsNotHandedOver(t *testing.T) {
	const sleep = 12 * time.Second
	inWorld(t, 1, func(w *world) {
		m, cfg := new(machine), client.WatcherConfig{Mesh: w.mesh()}
		cfg.SetClocks(m.read)
		v := w.watchHeld(cfg)
		w.until(6 * time.Second)
		m.mu.Lock()
		m.slept, m.asleep, m.wake = sleep, time.Now(), time.Now().Add(sleep)
		m.mu.Unlock()
		w.relays[0].freeze(sleep)
		v.expect(23*time.Second, "100@a, 101@a, 108@a, 109@a, 110@a")
	})
}
