package link

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hitless/hitless/internal/transport"
	"github.com/hitless/hitless/internal/transport/socket"
	"github.com/hitless/hitless/internal/wire"
)

// Each interval is stretched or shrunk at random, by up to half.
const (
	redialSoon     = 40 * time.Millisecond  // after a link that had been working
	redialInterval = 300 * time.Millisecond // between attempts
	redialRefused  = 2 * time.Second        // after a refusal that needs an operator
)

func jitter(d time.Duration) time.Duration { return d/2 + rand.N(d) }

// A dialer keeps a link with one listed peer.
type dialer struct {
	m        *Manager
	addr     string
	expected string // the name that the peer must have, if any
	stop     context.CancelFunc

	// Guarded by m.mu.
	name    string // expected, or else the last found at addr
	cost    uint32
	self    bool
	problem string
}

// startDialer is called with m.mu held.
func (m *Manager) startDialer(p Peer) *dialer {
	d := &dialer{m: m, addr: p.Addr, expected: p.Name, name: p.Name}
	// A link shouldn't lapse because its entry has gained or lost a name.
	for _, old := range m.dialers {
		if old.addr == d.addr && d.name == "" {
			d.name = old.name
		}
	}
	ctx, stop := context.WithCancel(m.ctx)
	d.stop = stop
	m.tasks.Go(func() { d.run(ctx) })
	return d
}

func (d *dialer) run(ctx context.Context) {
	for pause := time.Duration(0); sleep(ctx, pause); {
		pause = jitter(redialInterval)
		d.m.mu.Lock()
		l := d.m.links[d.name]
		d.m.mu.Unlock()
		if l == nil {
			peer, err := d.dial(ctx)
			if errors.Is(err, errSelf) {
				d.m.mu.Lock()
				d.self = true
				d.m.mu.Unlock()
				return
			}
			if err != nil {
				d.report(ctx, err)
				if severity(err) >= slog.LevelError {
					pause = jitter(redialRefused)
				}
				continue
			}
			if l = d.m.current(peer); l == nil {
				continue
			}
		}
		since := time.Now()
		select {
		case <-l.done:
			d.note(context.Cause(l.ctx))
		case <-ctx.Done():
		}
		if time.Since(since) > downAfter {
			pause = jitter(redialSoon)
		}
	}
}

func (d *dialer) note(err error) {
	d.m.mu.Lock()
	defer d.m.mu.Unlock()
	d.problem = err.Error()
}

func (d *dialer) report(ctx context.Context, err error) {
	if ctx.Err() == nil {
		d.note(err)
		d.m.complain("no link", d.addr, err)
	}
}

// dial tries once to set up a link, as soon as the peer can be reached.
func (d *dialer) dial(ctx context.Context) (peer string, err error) {
	lanes := d.race(ctx)
	if lanes == nil {
		return "", errStopping
	}
	defer guard(ctx, lanes...)()
	if peer, err = d.handshake(ctx, lanes); err != nil {
		refuse(err, lanes...)
	}
	return peer, err
}

func (d *dialer) handshake(ctx context.Context, lanes []*lane) (peer string, err error) {
	id, control := rand.Uint64(), lanes[controlLane]
	if peer, err = control.peer(); err != nil {
		return "", err
	}
	if d.expected != "" && peer != d.expected {
		return "", fmt.Errorf("the relay at %s is named %q, not %q", d.addr, peer, d.expected)
	}
	for i, n := range lanes {
		if other, _ := n.peer(); other != peer {
			return "", fmt.Errorf("%s leads to both %q and %q", d.addr, peer, other)
		}
		if err := n.say(d.m.hello(id, i, len(lanes))); err != nil {
			return "", err
		}
	}
	hello, err := expect[wire.Hello](control)
	if err != nil {
		return "", err
	}
	control.clock.observe(hello.Clock, control.clock.now())
	if err := d.m.vet(peer, hello); err != nil {
		return "", err
	}
	d.found(peer)
	return peer, d.m.establish(ctx, peer, hello, lanes)
}

// found records who is at the address, which may put a cost on a link that the peer dialled.
func (d *dialer) found(peer string) {
	m := d.m
	m.mu.Lock()
	defer m.mu.Unlock()
	before := d.name
	d.name = peer
	for _, name := range []string{before, peer} {
		if l := m.links[name]; l != nil {
			l.offer(m.terms(name))
		}
	}
}

// race starts attempts at intervals, and returns the lanes of the first to get
// through, or nil when ctx ends. An attempt made during a silent cut may hang,
// so the next doesn't wait for it.
func (d *dialer) race(ctx context.Context) []*lane {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	won := make(chan []*lane)
	for {
		d.m.tasks.Go(func() {
			lanes, err := d.connect(ctx)
			if err != nil {
				d.report(ctx, err)
				return
			}
			select {
			case won <- lanes:
			case <-ctx.Done():
				closeLanes(lanes...)
			}
		})
		select {
		case lanes := <-won:
			return lanes
		case <-ctx.Done():
			return nil
		case <-time.After(jitter(redialInterval)):
		}
	}
}

// connect opens a link's connections, as far as the end of TLS's handshake. One
// goes first, so that a peer that is paused doesn't wake to a heap of them.
func (d *dialer) connect(ctx context.Context) ([]*lane, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	config := d.m.cfg.ClientTLS().Clone()
	config.NextProtos = []string{transport.MeshALPN} // versions are agreed later, where a refusal can explain itself
	config.DynamicRecordSizingDisabled = true
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(d.addr)
	}
	lanes, c := make([]*lane, 1+d.m.cfg.Lanes), &clock{epoch: d.m.epoch}
	open := func(i int) error {
		conn, err := d.m.cfg.Dial(ctx, "tcp", d.addr)
		if err != nil {
			return err
		}
		lanes[i] = newLane(tls.Client(socket.Adopt(conn), config), c)
		return lanes[i].conn.HandshakeContext(ctx)
	}
	err := open(controlLane)
	if err == nil {
		var group errgroup.Group
		for i := thinLane; i < len(lanes); i++ {
			group.Go(func() error { return open(i) })
		}
		err = group.Wait()
	}
	if err != nil {
		closeLanes(lanes...)
		return nil, err
	}
	return lanes, nil
}
