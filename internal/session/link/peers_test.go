package link

import (
	"crypto/tls"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/wire"
	"github.com/hitless/hitless/internal/transport"
)

func TestBothEndsDialAndKeepOneLink(t *testing.T) {
	for head := -400 * time.Millisecond; head <= 400*time.Millisecond; head += 50 * time.Millisecond {
		simulate(t, func(t *testing.T, n *network) {
			a, b := n.start("a", "a:1"), n.start("b", "b:1")
			time.AfterFunc(time.Second, func() { a.SetPeers([]Peer{{Addr: "b:1", Cost: 5, Name: "b"}}) })
			time.AfterFunc(time.Second+head, func() { b.SetPeers([]Peer{{Addr: "a:1", Cost: 5}}) })
			time.Sleep(5 * time.Second)
			a.expect("up b 5")
			b.expect("up a 5")
			if list := a.Links(); len(list) != 1 || !list[0].Up || list[0].RTT.Round(time.Millisecond) != 2*oneWay {
				t.Errorf("links: %+v", list)
			}
		})
	}
}

func TestLinkLastsWhileEitherEndListsIt(t *testing.T) {
	simulate(t, func(_ *testing.T, n *network) {
		a, b := n.pair()
		for _, step := range []struct {
			who      *relay
			peers    []Peer
			atA, atB []string
		}{
			{a, []Peer{{Addr: "b:1", Cost: 3}}, []string{"up b 3"}, []string{"up a 3"}},
			{a, []Peer{{Addr: "b:1", Cost: 3, Name: "b"}}, nil, nil},
			{a, []Peer{{Addr: "b:1", Cost: 3}}, nil, nil},
			{b, []Peer{{Addr: "a:1", Cost: 7}}, []string{"up b 7"}, []string{"up a 7"}},
			{a, nil, nil, nil},
			{b, nil, []string{"down b"}, []string{"down a"}},
		} {
			step.who.SetPeers(step.peers)
			time.Sleep(2 * time.Second)
			a.expect(step.atA...)
			b.expect(step.atB...)
		}
	})
}

func TestDiallingOneselfIsHarmless(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		a := n.start("a", "a:1", Peer{Addr: "a:1"})
		time.Sleep(10 * time.Second)
		a.expect()
		a.expectLog("level=", 0)
		if list := a.Links(); len(list) != 0 {
			t.Errorf("links: %+v", list)
		}
	})
}

func TestUnexpectedNameIsRefused(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		b := n.start("b", "b:1")
		a := n.start("a", "a:1", Peer{Addr: "b:1", Name: "c"})
		time.Sleep(10 * time.Second)
		a.expect()
		b.expect()
		if list := a.Links(); len(list) != 1 || !strings.Contains(list[0].Error, `named "b", not "c"`) {
			t.Errorf("links: %+v", list)
		}
	})
}

func TestRestartedPeerReplacesItsZombie(t *testing.T) {
	for _, name := range []string{"a", "z"} { // either end may be the one that decides
		simulate(t, func(_ *testing.T, n *network) {
			hub := n.start("m", "m:1")
			old := n.start(name, "x:1", Peer{Addr: "m:1"})
			time.Sleep(time.Second)
			hub.expect("up " + name + " 0")
			n.mute(true, old)
			fresh := n.start(name, "x:1", Peer{Addr: "m:1"})
			time.Sleep(600 * time.Millisecond)
			hub.expect("quiet "+name+" true", "down "+name, "up "+name+" 0")
			fresh.expect("up m 0")
		})
	}
}

func TestSecondRelayWithOneNameIsReportedAndKeptOut(t *testing.T) {
	for _, name := range []string{"a", "z"} {
		simulate(t, func(_ *testing.T, n *network) {
			hub := n.start("m", "m:1")
			first := n.start(name, "x:1", Peer{Addr: "m:1"})
			time.Sleep(time.Second)
			twin := n.start(name, "y:1", Peer{Addr: "m:1"})
			hub.SetPeers([]Peer{{Addr: "y:1"}})
			time.Sleep(20 * time.Second)
			hub.expect("up " + name + " 0")
			first.expect("up m 0")
			twin.expect()
			hub.expectLog("two live relays are named", 2) // once for each end that dials
			twin.expectLog("two live relays are named", 2)
		})
	}
}

func TestRelayWithOurOwnNameIsRefused(t *testing.T) {
	simulate(t, func(_ *testing.T, n *network) {
		first, twin := n.start("a", "x:1"), n.start("a", "y:1", Peer{Addr: "x:1"})
		time.Sleep(20 * time.Second)
		for _, r := range []*relay{first, twin} {
			r.expect()
			r.expectLog("two live relays are named", 1)
		}
	})
}

func TestUnknownVersionIsRefusedClearly(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		a, future := n.start("a", "a:1"), n.start("future", "f:1")
		conn, err := n.dial(t.Context(), future, "a:1")
		if err != nil {
			t.Fatal(err)
		}
		config := future.store.PeerClientTLS()
		config.NextProtos = []string{transport.MeshALPN}
		control := newLane(tls.Client(conn, config), &clock{epoch: time.Now()})
		defer closeLanes(control)
		if err := control.say(wire.Hello{Oldest: 98, Newest: 99, Lanes: 99}); err != nil {
			t.Fatal(err)
		}
		if hello, err := expect[wire.Hello](control); err != nil || hello.Newest != wire.NewestVersion {
			t.Fatalf("got %+v, %v", hello, err)
		}
		if _, err = expect[wire.Terms](control); err == nil || goodbye(err).Reason != wire.Mismatch {
			t.Errorf("got %v, want a mismatch", err)
		}
		a.expect()
		a.expectLog("speaks 98 to 99", 1)
	})
}

func TestStoppingTellsThePeer(t *testing.T) {
	simulate(t, func(_ *testing.T, n *network) {
		a, b := n.pair()
		b.Close()
		b.expect("down a")
		time.Sleep(2 * oneWay)
		a.expect("down b")
		a.expectLog("the relay is stopping", 1)
	})
}

func TestExpelClosesOnlyThatLink(t *testing.T) {
	simulate(t, func(_ *testing.T, n *network) {
		a, b := n.pair()
		n.start("c", "c:1", Peer{Addr: "b:1"})
		time.Sleep(time.Second)
		b.Expel(func(peer string) bool { return peer == "a" })
		time.Sleep(2 * oneWay)
		b.expect("up c 0", "down a")
		a.expectLog("no longer in the mesh", 1)
	})
}

func TestALinkEndsWithItsPeersCertificate(t *testing.T) {
	simulate(t, func(_ *testing.T, n *network) {
		a, b := n.pair()
		n.start("c", "c:1", Peer{Addr: "b:1"})
		time.Sleep(time.Second)
		b.locked(func() { b.distrusts = "a" })
		b.CloseUntrusted(b.store)
		time.Sleep(2 * oneWay)
		b.expect("up c 0", "down a")
		a.expectLog("the certificate has expired", 1)
	})
}

// The network's certificates are always accepted, as one is whose handshake was over before the relay was dropped.
func TestAnExpelledPeerThatHasPassedTLSGetsNoLinkUntilItIsListedAgain(t *testing.T) {
	for _, name := range []string{"a", "z"} { // either end may be the one that decides
		simulate(t, func(_ *testing.T, n *network) {
			hub := n.start("m", "m:1")
			hub.Expel(func(peer string) bool { return peer == name })
			n.start(name, "x:1", Peer{Addr: "m:1"})
			time.Sleep(10 * time.Second)
			hub.expect()
			hub.Expel(func(string) bool { return false })
			time.Sleep(10 * time.Second)
			hub.expect("up " + name + " 0")
		})
	}
}
