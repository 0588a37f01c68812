package link

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/format/wire"
	"github.com/hitless/hitless/internal/transport"
)

const oneWay = 40 * time.Millisecond

// A network joins Managers in virtual time, over paths with an 80 ms round trip.
type network struct {
	t   *testing.T
	ctx context.Context

	mu      sync.Mutex
	relays  map[string]*relay // by address
	pipes   []*pipe           // two for each connection
	muted   map[*relay]bool   // what these send is held back
	perByte time.Duration
	proxied bool // see behindAProxy
	dials   int
	free    map[*relay]time.Time // when each sender's line is next free
}

// A pipe is one direction of a connection.
type pipe struct {
	from   *relay
	stuck  bool
	closed bool
}

func simulate(t *testing.T, test func(*testing.T, *network)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		test(t, &network{
			t: t, ctx: t.Context(),
			relays: map[string]*relay{}, muted: map[*relay]bool{}, free: map[*relay]time.Time{},
		})
	})
}

func (n *network) locked(f func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f()
}

// open returns the pipes in use. The caller holds n.mu.
func (n *network) open() []*pipe {
	return slices.DeleteFunc(slices.Clone(n.pipes), func(p *pipe) bool { return p.closed })
}

func (n *network) mute(muted bool, relays ...*relay) {
	for _, r := range relays {
		n.locked(func() { n.muted[r] = muted })
	}
}

func (n *network) dial(ctx context.Context, from *relay, addr string) (net.Conn, error) {
	var to *relay
	var cut bool
	n.locked(func() { n.dials++; to = n.relays[addr]; cut = n.muted[from] || n.muted[to] })
	if cut {
		<-ctx.Done()
	}
	if !sleep(ctx, 2*oneWay) || to == nil {
		return nil, errors.New("no answer")
	}
	client, near := net.Pipe()
	far, server := net.Pipe()
	n.carry(from, near, far)
	n.carry(to, far, near)
	config := to.store.PeerServerTLS()
	config.NextProtos = []string{transport.MeshALPN}
	go func() {
		sleep(n.ctx, to.handshakeWait())
		to.Accept(tls.Server(server, config))
	}()
	return client, nil
}

func (n *network) carry(from *relay, src, dst net.Conn) {
	type packet struct {
		data []byte
		due  time.Time
	}
	p, flight := &pipe{from: from}, make(chan packet, 64)
	n.locked(func() { n.pipes = append(n.pipes, p) })
	go func() {
		defer close(flight)
		defer n.locked(func() { p.closed = true })
		buf := make([]byte, 32<<10)
		var sent time.Time
		for size, err := src.Read(buf); err == nil; size, err = src.Read(buf) {
			n.locked(func() {
				if !n.proxied {
					sent = n.free[from]
				}
				sent = time.Now().Add(max(0, time.Until(sent)) + time.Duration(size)*n.perByte)
				n.free[from] = sent
			})
			if flight <- (packet{bytes.Clone(buf[:size]), sent.Add(oneWay)}); !n.proxied {
				sleep(n.ctx, time.Until(sent))
			}
		}
	}()
	pass := func(due time.Time) {
		for held, wait := true, time.Until(due); held && sleep(n.ctx, wait); wait = 10 * time.Millisecond {
			n.locked(func() { held = p.stuck || n.muted[from] })
		}
	}
	go func() {
		for packet := range flight {
			pass(packet.due)
			_, _ = dst.Write(packet.data)
		}
		pass(time.Now().Add(oneWay))
		_ = dst.Close()
	}()
}

// A relay is a Manager with a Handler that keeps a record and checks its contract.
type relay struct {
	distrusts string // a peer whose certificate it refuses
	*Manager
	t     *testing.T
	store *auth.Store

	sending sync.Mutex
	outbox  *Outbox

	mu       sync.Mutex
	up       map[string]bool
	events   []string
	got      []wire.Message
	gotAt    []time.Time
	batches  int
	log      strings.Builder
	onUp     func(peer string)
	rejected error

	handshake time.Duration // what each takes of its one core
	busyUntil time.Time
}

// handshakeWait queues a handshake, and returns how long it takes to get through.
func (r *relay) handshakeWait() (wait time.Duration) {
	r.locked(func() {
		wait = max(time.Until(r.busyUntil), 0) + r.handshake
		r.busyUntil = time.Now().Add(wait)
	})
	return wait
}

func (r *relay) clientTLS() *tls.Config {
	config := r.store.PeerClientTLS()
	config.VerifyConnection = func(state tls.ConnectionState) (err error) {
		r.locked(func() {
			if auth.PeerName(state) == r.distrusts {
				err = errors.New("the certificate has expired")
			}
		})
		return err
	}
	return config
}

// start runs a relay at an address.
func (n *network) start(name, addr string, peers ...Peer) *relay {
	r := &relay{t: n.t, store: auth.Dev(name), up: map[string]bool{}}
	r.Manager = New(Config{
		Name: name, ClientTLS: r.clientTLS, Handler: r, Log: slog.New(slog.NewTextHandler(r, nil)),
		Dial: func(ctx context.Context, _, addr string) (net.Conn, error) { return n.dial(ctx, r, addr) },
	})
	r.outbox = NewOutbox(r.Manager)
	n.locked(func() { n.relays[addr] = r })
	n.t.Cleanup(r.Close)
	r.SetPeers(peers)
	return r
}

// pair returns two linked relays, of which a has dialled.
func (n *network) pair() (a, b *relay) {
	b = n.start("b", "b:1")
	a = n.start("a", "a:1", Peer{Addr: "b:1", Cost: 1})
	time.Sleep(time.Second)
	a.expect("up b 1")
	b.expect("up a 1")
	return a, b
}

func (r *relay) locked(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

func (r *relay) Write(p []byte) (n int, err error) {
	r.locked(func() { n, err = r.log.Write(p) })
	return n, err
}

func (r *relay) LinkUp(peer string, cost uint32) {
	r.locked(func() {
		r.up[peer] = true
		r.events = append(r.events, fmt.Sprint("up ", peer, " ", cost))
		if r.onUp != nil {
			r.onUp(peer)
		}
	})
}

func (r *relay) whileUp(peer string, f func()) {
	r.locked(func() {
		if !r.up[peer] {
			r.t.Errorf("the Handler was called for %s outside LinkUp to LinkDown", peer)
		}
		f()
	})
}

func (r *relay) LinkDown(peer string) {
	r.whileUp(peer, func() { r.up[peer], r.events = false, append(r.events, "down "+peer) })
}

func (r *relay) LinkQuiet(peer string, quiet bool) {
	r.whileUp(peer, func() { r.events = append(r.events, fmt.Sprint("quiet ", peer, " ", quiet)) })
}

func (r *relay) Receive(peer string, batch []wire.Message) (err error) {
	for _, m := range batch {
		r.sending.Lock()
		r.outbox.Heed(peer, m)
		r.sending.Unlock()
	}
	r.whileUp(peer, func() {
		r.got, r.batches, err = append(r.got, batch...), r.batches+1, r.rejected
		r.gotAt = append(r.gotAt, slices.Repeat([]time.Time{time.Now()}, len(batch))...)
	})
	return err
}

// expect checks the events since the last call.
func (r *relay) expect(want ...string) {
	r.t.Helper()
	synctest.Wait()
	r.locked(func() {
		r.t.Helper()
		if !slices.Equal(r.events, want) {
			r.t.Fatalf("%s saw %q, want %q; its log:\n%s", r.cfg.Name, r.events, want, &r.log)
		}
		r.events = nil
	})
}

// expectLog checks that the log has text so many times.
func (r *relay) expectLog(text string, times int) {
	r.t.Helper()
	r.locked(func() {
		r.t.Helper()
		if strings.Count(r.log.String(), text) != times {
			r.t.Errorf("want %q %d times in the log of %s:\n%s", text, times, r.cfg.Name, &r.log)
		}
	})
}

// received returns the messages since the last call, and when each came.
func (r *relay) received() (got []wire.Message, at []time.Time) {
	synctest.Wait()
	r.locked(func() { got, at, r.got, r.gotAt = r.got, r.gotAt, nil, nil })
	return got, at
}

func (r *relay) post(peer string, messages ...wire.Message) {
	r.t.Helper()
	r.sending.Lock()
	defer r.sending.Unlock()
	for _, m := range messages {
		if !r.outbox.Send(peer, m) {
			r.t.Fatalf("%T was refused", m)
		}
	}
	r.outbox.Post(nil).Flush()
}
