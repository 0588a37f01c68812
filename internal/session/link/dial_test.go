package link

import (
	"fmt"
	"testing"
	"time"
)

// A handshake is paid for even if its dialler has given up, so diallers that are too eager starve each other.
func TestBusyRelayGetsAllItsLinks(t *testing.T) {
	const peers = 20
	simulate(t, func(t *testing.T, n *network) {
		gateway := n.start("gateway", "gateway:1")
		gateway.locked(func() { gateway.handshake = 60 * time.Millisecond })
		for i := range peers {
			name := fmt.Sprint("edge", i)
			n.start(name, name+":1", Peer{Addr: "gateway:1"})
		}
		time.Sleep(30 * time.Second)
		if links := gateway.Links(); len(links) != peers {
			t.Errorf("%d of %d links are up", len(links), peers)
		}
	})
}

func TestRedialsBackOffAndStillFindAHealedPath(t *testing.T) {
	for length := 30 * time.Second; length < 32*time.Second; length += 230 * time.Millisecond {
		simulate(t, func(t *testing.T, n *network) {
			a, b := n.pair()
			n.mute(true, a, b)
			time.Sleep(2 * briefOutage)
			a.expect("quiet b true", "down b")
			n.locked(func() { n.dials = 0 })
			time.Sleep(length)
			n.locked(func() {
				if most := int(length/redialLongest) * 3 / 2; n.dials > most {
					t.Errorf("%d dials in %v, want at most %d", n.dials, length, most)
				}
			})
			n.mute(false, a, b)
			time.Sleep(2200 * time.Millisecond) // leaves ten round trips of the 3 s for routes and feeds
			a.expect("up b 1")
		})
	}
}

func TestPeerThatIsSlowToLinkStillCountsAsAnswering(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		b := n.start("b", "b:1")
		b.locked(func() { b.handshake = 5 * time.Second })
		a, alone := n.start("a", "a:1", Peer{Addr: "b:1"}), n.start("c", "c:1", Peer{Addr: "nobody:1"})
		time.Sleep(4 * time.Second)
		a.expect()
		if got := a.Unanswered(); got != 0 {
			t.Errorf("unanswered for %v during a handshake", got)
		}
		if got := alone.Unanswered(); got != 4*time.Second {
			t.Errorf("unanswered for %v with no peer there, want 4s", got)
		}
	})
}

func TestPeerThatNeverFinishesAHandshakeStopsCountingAsAnswering(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		b := n.start("b", "b:1")
		b.locked(func() { b.handshake = time.Minute })
		a := n.start("a", "a:1", Peer{Addr: "b:1"})
		time.Sleep(7 * time.Second)
		if got := a.Unanswered(); got != 7*time.Second {
			t.Errorf("unanswered for %v beside a hung peer, want 7s", got)
		}
	})
}
