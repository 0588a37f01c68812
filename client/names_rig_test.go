package client_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/check/meshtest"
	"github.com/hitless/hitless/internal/check/world/network"
	daemon "github.com/hitless/hitless/internal/relay"
	"github.com/hitless/hitless/internal/session/link"
	"github.com/hitless/hitless/internal/transport/names"
)

// zone is whole relays that are known by name, on a simulated network. Relay a is a.test, at 10.0.0.1, and so on.
type zone struct {
	t      *testing.T
	ctx    context.Context
	scheme string
	net    *network.Network
	hosts  map[rune]*network.Host
	relays map[rune]*daemon.Relay
	public bool // relays name their neighbours to any viewer
	last   netip.Addr

	mu      sync.Mutex
	records map[string][]netip.Addr
	rotates bool
	delay   time.Duration // of each answer
	failure error
	lookups int
}

var (
	errServFail = &net.DNSError{Err: "server misbehaving", IsTemporary: true}
	errNoDomain = &net.DNSError{Err: "no such host", IsNotFound: true}
)

// onTransports runs test on all four, or else on TLS.
func onTransports(t *testing.T, all bool, test func(*zone)) {
	t.Helper()
	for _, scheme := range []string{"tls", "wss", "moql", "https"} {
		if all || scheme == "tls" {
			t.Run(scheme, func(t *testing.T) { inZone(t, scheme, test) })
		}
	}
}

func inZone(t *testing.T, scheme string, test func(*zone)) {
	t.Helper()
	if testing.Short() {
		t.Skip("whole relays take minutes under the race detector, so those are for scripts/test race_names")
	}
	if meshtest.Racing() { // a fault of Go's, with timers in a bubble
		knownbug.Sometimes(t, `SIGSEGV.*\n.*\n\ngoroutine 0 .*synctest bubble|\(\*timer\)\.maybeRunChan`)
	}
	synctest.Test(t, func(t *testing.T) {
		running, stop := context.WithCancel(context.Background())
		ctx, leave := context.WithCancel(running)
		z := &zone{
			t: t, ctx: ctx, scheme: scheme, net: network.New(running, 1), last: netip.MustParseAddr("10.0.0.0"),
			hosts: map[rune]*network.Host{}, relays: map[rune]*daemon.Relay{}, records: map[string][]netip.Addr{},
		}
		for _, name := range "abcd" {
			z.hosts[name] = z.addHost()
			z.point(string(name), string(name))
		}
		defer func() {
			leave()
			for name := range z.relays {
				z.crash(name)
			}
			time.Sleep(3 * time.Minute) // for the connections and look-ups to end
			stop()
		}()
		test(z)
	})
}

func (z *zone) addHost() *network.Host {
	z.last = z.last.Next()
	h := z.net.Add(z.last)
	z.net.Change(func() { h.Out = &network.Line{Delay: 2 * time.Millisecond} })
	return h
}

func (z *zone) change(f func()) {
	z.mu.Lock()
	defer z.mu.Unlock()
	f()
}

// point gives NAME.test the addresses of some relays, after any others.
func (z *zone) point(name, relays string, others ...netip.Addr) {
	for _, r := range relays {
		others = append(others, z.hosts[r].Addr)
	}
	z.change(func() { z.records[name+".test"] = others })
}

// fail has each look-up take so long, and then fail with err unless that is nil.
func (z *zone) fail(delay time.Duration, err error) {
	z.change(func() { z.delay, z.failure = delay, err })
}

func (z *zone) lookup(_ context.Context, host string) (addrs []netip.Addr, err error) {
	var delay time.Duration
	z.change(func() {
		if z.lookups++; z.records[host] == nil {
			err = errNoDomain
			return
		}
		if addrs, delay, err = z.records[host], z.delay, z.failure; z.rotates {
			z.records[host] = slices.Concat(addrs[1:], addrs[:1])
		}
	})
	time.Sleep(delay + 5*time.Millisecond)
	return addrs, err
}

// start runs relays that link to each other, and waits for that.
func (z *zone) start(relays string) {
	for _, name := range relays {
		z.startOne(name, strings.ReplaceAll(relays, string(name), ""))
	}
	time.Sleep(4 * time.Second)
}

func (z *zone) startOne(name rune, peers string) *daemon.Relay {
	h := z.hosts[name]
	cfg := daemon.Config{
		Name: string(name), Listen: h.Addr.String() + ":443", Address: string(name) + ".test:443", PublicAddress: z.public,
		Dev: true, Auth: auth.Dev(string(name)), Log: slog.New(slog.DiscardHandler),
		Machine: &daemon.Machine{
			Cores: 1, Memory: 4 << 30, Files: func() int { return 1 << 14 }, Dial: h.Dial, Names: names.NewBook(z.lookup),
			CPU: func() time.Duration { return 0 }, Runnable: func() int { return 0 },
			Bind: func(string) (net.Listener, []net.PacketConn, error) {
				tcp, err := h.Listen(443)
				z.check(err)
				udp, err := h.ListenPacket(443)
				return tcp, []net.PacketConn{udp}, err
			},
		},
	}
	for _, peer := range peers {
		cfg.Peers = append(cfg.Peers, link.Peer{Addr: string(peer) + ".test:443", Cost: 1})
	}
	r, err := daemon.Start(cfg)
	z.check(err)
	z.relays[name] = r
	return r
}

func (z *zone) check(err error) {
	if z.t.Helper(); err != nil {
		z.t.Fatal(err)
	}
}

func (z *zone) crash(name rune) {
	z.hosts[name].Exit()
	_ = z.relays[name].Close()
	delete(z.relays, name)
}

func (z *zone) cutPower(name rune) { z.hosts[name].SetPower(false) }

// mesh returns how a new process reaches some names, in order. It insists that a certificate is checked against a name.
func (z *zone) mesh(listed ...string) client.Mesh {
	h := z.addHost()
	m := client.Mesh{InOrder: true, Dial: h.Dial, ListenPacket: func() (net.PacketConn, error) { return h.ListenPacket(0) }}
	m.TLS = &tls.Config{InsecureSkipVerify: true, VerifyConnection: func(state tls.ConnectionState) error {
		if !strings.HasSuffix(state.ServerName, ".test") {
			z.t.Errorf("a certificate was checked against %q", state.ServerName)
		}
		return nil
	}}
	for _, name := range listed {
		m.Relays = append(m.Relays, fmt.Sprintf("%s://%s.test:443", z.scheme, name))
	}
	m.SetNames(names.NewBook(z.lookup))
	return m
}

// publish runs a lone source of a channel.
func (z *zone) publish(channel string, mesh client.Mesh) *client.Publisher {
	p, err := client.NewPublisher(client.PublisherConfig{Mesh: mesh, Channel: channel, Source: "main"})
	z.check(err)
	context.AfterFunc(z.ctx, p.Abort)
	track, err := p.AddTrack(client.TrackConfig{Name: "video", Timescale: 1000, Period: groupLength})
	z.check(err)
	go func() {
		const frames = 20
		for seq := uint64(0); track.Begin(seq) == nil; seq++ {
			for i := range uint64(frames) {
				_ = track.Write(int64(seq*frames+i)*groupLength.Milliseconds()/frames, make([]byte, 100))
				time.Sleep(groupLength / frames)
			}
			_ = track.Finish()
		}
	}()
	return p
}

// record is what one viewer has been given.
type record struct {
	mu      sync.Mutex
	seq     uint64
	at      time.Time
	relay   string
	trouble []string
}

func (z *zone) watch(channel string, cfg client.WatcherConfig) *record {
	w, err := client.NewWatcher(cfg)
	z.check(err)
	context.AfterFunc(z.ctx, w.Close)
	sub, err := w.Subscribe(channel, "video", client.SubscribeOptions{})
	z.check(err)
	r := new(record)
	go func() {
		for err := error(nil); err == nil; {
			var event client.Event
			event, err = sub.Next(z.ctx)
			r.mu.Lock()
			if g, ok := event.(*client.Group); !ok {
				r.trouble = append(r.trouble, fmt.Sprint(event, err))
			} else {
				if wait := time.Since(r.at); !r.at.IsZero() && (g.Seq != r.seq+1 || wait > groupLength+time.Second) {
					r.trouble = append(r.trouble, fmt.Sprintf("group %d came %v after %d", g.Seq, wait, r.seq))
				}
				r.seq, r.at, r.relay = g.Seq, time.Now(), g.Relay
			}
			r.mu.Unlock()
		}
	}()
	return r
}

// expectPlaying fails unless, after a while, each viewer is playing and has never skipped or waited a second too long.
func (z *zone) expectPlaying(after time.Duration, viewers ...*record) {
	z.t.Helper()
	time.Sleep(after)
	for i, r := range viewers {
		r.mu.Lock()
		if len(r.trouble) > 0 || time.Since(r.at) > groupLength+time.Second || !strings.HasSuffix(r.relay, ".test:443") {
			z.t.Errorf("viewer %d had group %d from %q, %v ago: %q", i, r.seq, r.relay, time.Since(r.at), r.trouble)
		}
		r.mu.Unlock()
	}
}

// clients starts a viewer and a lone source that list some names. Each has its other end at relay d.
func (z *zone) clients(listed ...string) []*record {
	z.t.Helper()
	z.publish("far", z.mesh("d"))
	z.publish("lone", z.mesh(listed...))
	time.Sleep(time.Second)
	viewers := []*record{
		z.watch("far", client.WatcherConfig{Mesh: z.mesh(listed...), ListedOnly: true}),
		z.watch("lone", client.WatcherConfig{Mesh: z.mesh("d"), ListedOnly: true}),
	}
	z.expectPlaying(7500*time.Millisecond, viewers...)
	return viewers
}

func (z *zone) viewersAt(name rune) int { return z.relays[name].Viewers().Viewers }
