package client_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
)

// machine has a viewer's two clocks.
type machine struct {
	mu           sync.Mutex
	slept, set   time.Duration
	asleep, wake time.Time
}

func (m *machine) read() (steady, wall time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	if now.Before(m.wake) {
		return m.asleep, m.asleep
	}
	return now.Add(-m.slept), now.Add(m.set)
}

func (w *world) watchOn(m *machine) *viewing {
	cfg := client.WatcherConfig{Mesh: w.mesh()}
	cfg.SetClocks(m.read)
	return w.viewThrough(cfg, "video", client.SubscribeOptions{})
}

// The viewing checks each group's true age.
func TestNoGroupFromBeforeASleepIsHandedOver(t *testing.T) {
	const sleep = 12 * time.Second
	for name, busy := range map[string]bool{"in the socket": false, "in the queue": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 1, func(w *world) {
				m := new(machine)
				v := w.watchOn(m)
				w.until(3 * time.Second)
				if busy {
					v.mu.Lock()
					v.resume = w.start.Add(6*time.Second + sleep)
					v.mu.Unlock()
				}
				w.until(6 * time.Second)
				m.mu.Lock()
				m.slept, m.asleep, m.wake = sleep, time.Now(), time.Now().Add(sleep)
				m.mu.Unlock()
				w.relays[0].freeze(sleep)
				v.expect(22*time.Second, map[bool]string{false: "100@a, 101@a, 102@a, ", true: "100@a, 101@a, "}[busy]+"108@a, 109@a, 110@a")
			})
		})
	}
}

func TestSettingTheWallClockCostsNoGroup(t *testing.T) {
	for _, by := range []time.Duration{-time.Hour, 3 * time.Second, time.Hour} {
		for at := 4 * time.Second; at < 6*time.Second; at += 250 * time.Millisecond {
			t.Run(fmt.Sprint(by, at), func(t *testing.T) {
				inWorld(t, 1, func(w *world) {
					m := new(machine)
					v := w.watchOn(m)
					w.until(at)
					m.mu.Lock()
					m.set = by
					m.mu.Unlock()
					v.expect(10*time.Second, "100@a, 101@a, 102@a, 103@a, 104@a")
				})
			})
		}
	}
}
