package transport

import (
	"crypto/tls"
	"errors"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/core/room"
)

func TestQueueLongerThanPatienceRefusesAtOnce(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		d := &HandshakeQueue{Busy: func(Purpose, netip.Addr) bool { return false }, Pause: func(Purpose) time.Duration { return 5 * time.Millisecond }}
		d.Guard(new(tls.Config))
		var passed, atOnce, late atomic.Int64
		var all sync.WaitGroup
		for range 10_000 { // for 10 s, five times as many as it can take
			all.Go(func() {
				began := time.Now()
				switch err := d.enter(t.Context(), Move, netip.Addr{}, nil); {
				case err == nil:
					passed.Add(1)
				case time.Since(began) == 0:
					atOnce.Add(1)
				default:
					late.Add(1)
				}
			})
			time.Sleep(time.Millisecond)
		}
		began := time.Now()
		if err := d.enter(t.Context(), Publish, netip.Addr{}, nil); err != nil || time.Since(began) > 5*time.Millisecond {
			t.Errorf("a source waited %v: %v", time.Since(began), err)
		}
		all.Wait()
		if passed.Load() < 2350 || late.Load() > 100 {
			t.Errorf("%d passed, %d were refused at once, and %d after waiting", passed.Load(), atOnce.Load(), late.Load())
		}
	})
}

func TestTheLastQUICHandshakesAreKeptForSources(t *testing.T) {
	sessions := make(chan Session, 4)
	l, err := Listen("127.0.0.1:0", Config{Dev: true, OnSession: func(s Session) { sessions <- s }})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	url := "moql://" + l.Addr().String()
	if _, err := new(Dialer).DialFor(t.Context(), url, Publish); err == nil {
		t.Fatal("an unknown certificate was trusted")
	}
	d := Dialer{TLS: &tls.Config{InsecureSkipVerify: true}}
	l.udp.unheard.Add(udpFactor * policies[Move].maxWaiting)
	if _, err := d.DialFor(t.Context(), url, Move); !errors.Is(err, ErrBusy) {
		t.Errorf("a viewer got %v", err)
	}
	if _, err := d.DialFor(t.Context(), url, Publish); err != nil {
		t.Fatalf("a source got %v", err)
	}
	if <-sessions; len(sessions) > 0 {
		t.Error("a handshake that failed made a session")
	}
	l.udp.unheard.Add(udpFactor * maxHandshakes)
	if _, err := d.DialFor(t.Context(), url, Publish); !errors.Is(err, ErrBusy) {
		t.Errorf("past the limit: %v", err)
	}
}

func TestABurstOfSendsTurnsNoNewcomerAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, join, began := turnQueue{turns: make(chan struct{}, 1)}, policies[Join], time.Now()
		var refused atomic.Int64
		var crowd sync.WaitGroup
		for range 3000 {
			crowd.Go(func() {
				if !q.await(t.Context(), join.patience, join.smoothing) {
					refused.Add(1)
					return
				}
				defer q.leave()
				if time.Sleep(time.Millisecond); time.Since(began)%(2*time.Second) < 700*time.Millisecond {
					time.Sleep(9 * time.Millisecond) // the rest while sends are due
				}
			})
			time.Sleep(1500 * time.Microsecond)
		}
		if crowd.Wait(); refused.Load() > 0 {
			t.Errorf("%d were refused by a queue that keeps up", refused.Load())
		}
	})
}

// Only a session can be told overloaded. So its handshake does not give way as a newcomer's does, though the core is behind.
func TestEveryStockViewerOfARefusedCrowdGetsAHandshake(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var refused atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		h := &HandshakeQueue{Pause: func(p Purpose) time.Duration { return room.HandshakeRest(450*time.Millisecond, 0, p == Join) }}
		h.Guard(new(tls.Config))
		var all sync.WaitGroup
		for range 2000 {
			all.Go(func() {
				if h.enter(t.Context(), Unstated, netip.Addr{}, nil) != nil {
					refused.Add(1)
				}
			})
			time.Sleep(2500 * time.Microsecond)
		}
		all.Wait()
	})
	if n := refused.Load(); n > 0 {
		t.Errorf("%d were refused before it", n)
	}
}

func TestAnAddressThatHasEveryPlaceGivesWayToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &HandshakeQueue{Cores: 1, Busy: func(Purpose, netip.Addr) bool { return false }, Pause: func(Purpose) time.Duration { return time.Millisecond }}
		h.Guard(new(tls.Config))
		flooder, other := netip.MustParseAddr("2001:db8::1"), netip.MustParseAddr("192.0.2.1")
		var passed atomic.Int64
		var flood sync.WaitGroup
		for range policies[Publish].maxWaiting {
			flooder = flooder.Next()
			from := flooder
			flood.Go(func() {
				if h.enter(t.Context(), Publish, from, nil) == nil {
					passed.Add(1)
				}
			})
		}
		if synctest.Wait(); !h.WouldRefuse(Join, flooder) {
			t.Error("the flooder would get yet another place")
		}
		for _, p := range []Purpose{Publish, Join, Move, Unstated} {
			began := time.Now()
			if h.WouldRefuse(p, other) || h.enter(t.Context(), p, other, nil) != nil || time.Since(began) > 10*time.Millisecond {
				t.Errorf("another address was refused for %q, or waited %v", p, time.Since(began))
			}
		}
		if flood.Wait(); passed.Load() < policies[Publish].maxWaiting-8 {
			t.Errorf("only %d of the crowd at one address got in", passed.Load())
		}
	})
}

func TestARushOfPlayersLeavesTurnsForTheirFurtherConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var port sync.Mutex
		var free time.Time
		d := &HandshakeQueue{Cores: 1, Pause: func(Purpose) time.Duration {
			port.Lock()
			defer port.Unlock()
			free = time.Now().Add(max(time.Until(free), 0) + 5*time.Millisecond)
			return time.Until(free)
		}}
		d.Guard(new(tls.Config))
		var in, stopped atomic.Int64
		var all sync.WaitGroup
		for i := range 15_000 { // for 30 s, ten times as many as it can take
			from := netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)})
			all.Go(func() {
				if d.enter(t.Context(), Unstated, from, nil) != nil {
					return
				}
				in.Add(1)
				for range 3 {
					all.Go(func() {
						if d.enter(t.Context(), Player, from, nil) != nil {
							stopped.Add(1)
						}
					})
				}
			})
			time.Sleep(2 * time.Millisecond)
		}
		if all.Wait(); stopped.Load() > 0 || in.Load() < 1500 {
			t.Errorf("%d players came in, and %d of their connections were refused", in.Load(), stopped.Load())
		}
	})
}
