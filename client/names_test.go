package client_test

import (
	"crypto/tls"
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/hitless/hitless/client"
)

func TestEachAddressOfANameIsARelay(t *testing.T) {
	for name, fault := range map[string]func(*zone){
		"power": func(z *zone) { z.cutPower('a') },
		"crash": func(z *zone) { z.crash('a') },
		"two of three": func(z *zone) {
			z.cutPower('a')
			z.cutPower('b')
		},
		"drain": func(z *zone) {
			z.relays['a'].Drain(z.ctx)
			z.crash('a')
		},
		"no name server either": func(z *zone) {
			z.fail(10*time.Second, errServFail)
			z.cutPower('a')
		},
	} {
		t.Run(name, func(t *testing.T) {
			onTransports(t, name == "power" || name == "drain", func(z *zone) {
				z.point("site", "abc")
				z.start("abcd")
				viewers := z.clients("site")
				z.change(func() { z.rotates = true })
				if z.viewersAt('a') != 1 {
					z.t.Fatal("the viewer is not at the first address")
				}
				fault(z)
				z.expectPlaying(10*time.Second, viewers...)
			})
		})
	}
}

func TestAFailoverWaitsForNoNameServer(t *testing.T) {
	for name, outage := range map[string]func(*zone){
		"slow":     func(z *zone) { z.fail(5*time.Second, nil) },
		"SERVFAIL": func(z *zone) { z.fail(0, errServFail) },
		"NXDOMAIN": func(z *zone) { z.fail(0, errNoDomain) },
	} {
		t.Run(name, func(t *testing.T) {
			onTransports(t, name == "slow", func(z *zone) {
				z.start("abd")
				viewers := z.clients("a", "b")
				outage(z)
				if name != "slow" {
					time.Sleep(time.Minute) // so that the names have been asked for again
				}
				z.crash('a')
				z.expectPlaying(8*time.Second, viewers...)
			})
		})
	}
}

func TestANeighbourIsLookedUpWhenItIsNamed(t *testing.T) {
	onTransports(t, true, func(z *zone) {
		z.public = true
		z.start("ab")
		z.publish("tv", z.mesh("b"))
		z.point("b", "cb") // c's machine is off
		z.cutPower('c')
		viewer := z.watch("tv", client.WatcherConfig{Mesh: z.mesh("a"), NoSpare: true})
		z.expectPlaying(8*time.Second, viewer)
		z.fail(10*time.Second, errServFail)
		z.crash('a')
		z.expectPlaying(8*time.Second, viewer)
	})
}

func TestANameThatMovesIsFollowed(t *testing.T) {
	for name, meanwhile := range map[string]func(*zone){
		"at the fault": func(*zone) {},
		"before the name server fails": func(z *zone) {
			time.Sleep(time.Minute + time.Second)
			z.fail(0, errServFail)
		},
	} {
		t.Run(name, func(t *testing.T) {
			onTransports(t, name == "at the fault", func(z *zone) {
				z.point("site", "a")
				z.start("abd")
				viewers := z.clients("site")
				z.point("site", "b")
				meanwhile(z)
				z.cutPower('a')
				z.expectPlaying(8*time.Second, viewers...)
			})
		})
	}
}

func TestANameThatHasNoAnswerAtFirstIsAskedForAgain(t *testing.T) {
	inZone(t, "tls", func(z *zone) {
		z.point("site", "a")
		z.start("ad")
		z.publish("tv", z.mesh("d"))
		time.Sleep(time.Second)
		z.fail(0, errServFail)
		viewer := z.watch("tv", client.WatcherConfig{Mesh: z.mesh("site")})
		time.Sleep(4 * time.Second)
		z.fail(0, nil)
		z.expectPlaying(3*time.Second, viewer)
	})
}

func TestAFamilyThatCannotBeReachedIsNoRelay(t *testing.T) {
	onTransports(t, true, func(z *zone) {
		lost := []netip.Addr{netip.MustParseAddr("2001:db8::1"), netip.MustParseAddr("2001:db8::2")}
		for _, addr := range lost {
			z.net.Add(addr).SetPower(false)
		}
		z.point("site", "ab", lost...)
		z.start("abd")
		viewers := z.clients("site")
		z.cutPower('a')
		z.expectPlaying(8*time.Second, viewers...)
	})
}

func TestAStrangerAtANamesOldAddressDoesNotEndAViewer(t *testing.T) {
	inZone(t, "tls", func(z *zone) {
		z.point("site", "a")
		z.start("abd")
		z.publish("tv", z.mesh("d"))
		mesh := z.mesh("site")
		mesh.TLS.VerifyConnection = func(state tls.ConnectionState) error {
			if state.PeerCertificates[0].Subject.CommonName == "a" {
				return &tls.CertificateVerificationError{Err: errors.New("a stranger")}
			}
			return nil
		}
		defer mesh.LookAhead()()
		time.Sleep(5 * time.Second)
		z.point("site", "b")
		z.fail(200*time.Millisecond, nil)
		mesh.LookAhead()()
		z.expectPlaying(5*time.Second, z.watch("tv", client.WatcherConfig{Mesh: mesh}))

		z.point("site", "a") // but a wrong certificate at its present address does
		time.Sleep(time.Minute)
		p := z.publish("radio", mesh)
		if time.Sleep(5 * time.Second); !errors.Is(p.Err(), client.ErrRefused) {
			z.t.Errorf("the publisher's error is %v", p.Err())
		}
	})
}

func TestAPublisherMadeDuringAnOutageUsesWhatWasLookedUpAhead(t *testing.T) {
	inZone(t, "tls", func(z *zone) {
		z.start("a")
		mesh := z.mesh("a")
		defer mesh.LookAhead()()
		time.Sleep(time.Second)
		z.fail(10*time.Second, errServFail)
		p := z.publish("tv", mesh)
		if time.Sleep(time.Second); p.Relay() != mesh.Relays[0] {
			z.t.Errorf("the publisher is at %q", p.Relay())
		}
	})
}

func TestACrowdSpreadsOverANameAndSharesItsLookUps(t *testing.T) {
	for _, inOrder := range []bool{true, false} {
		inZone(t, "tls", func(z *zone) {
			z.point("site", "ab")
			z.start("abd")
			z.publish("tv", z.mesh("d"))
			time.Sleep(time.Second)
			mesh := z.mesh("site")
			mesh.InOrder = inOrder
			var crowd []*record
			var before, after int
			z.change(func() { before = z.lookups })
			for range 60 {
				crowd = append(crowd, z.watch("tv", client.WatcherConfig{Mesh: mesh}))
			}
			z.expectPlaying(6*time.Second, crowd...)
			if z.change(func() { after = z.lookups }); after-before > 2 || min(z.viewersAt('a'), z.viewersAt('b')) < 10 {
				z.t.Errorf("%d look-ups, and %d and %d viewers", after-before, z.viewersAt('a'), z.viewersAt('b'))
			}
			z.cutPower('a')
			z.expectPlaying(6*time.Second, crowd...)
		})
	}
}

func TestAllOfOneNameFailingCostsOneDial(t *testing.T) {
	inZone(t, "tls", func(z *zone) {
		var site []netip.Addr
		for range 30 {
			h := z.addHost()
			h.SetPower(false)
			site = append(site, h.Addr)
		}
		z.change(func() { z.records["site.test"] = append([]netip.Addr{z.hosts['a'].Addr}, site...) })
		z.start("abd")
		viewers := z.clients("site", "b")
		z.cutPower('a')
		z.expectPlaying(8*time.Second, viewers...)
	})
}

func TestARelayIsNotReadyUntilItHasLookedForItsPeers(t *testing.T) {
	inZone(t, "tls", func(z *zone) {
		expect := func(after time.Duration, name rune, ready, linked bool) {
			z.t.Helper()
			time.Sleep(after)
			if r := z.relays[name]; r.Ready() != ready || r.Links()[0].Up != linked {
				z.t.Errorf("%c is ready: %v, with links %+v", name, r.Ready(), r.Links())
			}
		}
		z.startOne('c', "x") // the first of a mesh, whose peer has no name yet
		expect(4*time.Second, 'c', true, false)

		z.startOne('a', "")
		z.fail(0, errServFail)
		z.startOne('b', "a")
		expect(20*time.Second, 'b', false, false)
		z.fail(5*time.Second, nil) // the first of two servers is still down
		expect(4*time.Second, 'b', false, false)
		expect(5*time.Second, 'b', true, true)

		z.fail(10*time.Second, errServFail)
		z.crash('a')
		expect(10*time.Second, 'b', true, false) // a lone survivor
		z.startOne('a', "")
		expect(2*time.Second, 'b', true, true)

		z.fail(0, nil)
		z.cutPower('a')
		z.point("a", "d", z.hosts['a'].Addr) // it moves, and its old address stays in the name
		z.startOne('d', "")
		expect(20*time.Second, 'b', true, true)
	})
}
