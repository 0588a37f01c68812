package link

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hitless/hitless/internal/format/wire"
	"github.com/hitless/hitless/internal/transport"
	"github.com/hitless/hitless/internal/transport/socket"
)

// Each interval is stretched or shrunk at random, by up to half.
const (
	redialSoon  = 40 * time.Millisecond  // after a link that had been working
	redialFirst = 300 * time.Millisecond // between attempts, before any back-off
	// redialLongest leaves half of the 3 s within which a healed path must count for setting the link up.
	redialLongest = time.Second
	redialRefused = 2 * time.Second // after a refusal that needs an operator

	// briefOutage is how long attempts that reach nobody, and so cost a peer nothing, keep the first interval.
	briefOutage = 10 * time.Second
	// provenAfter is how long a link must last to end the back-off.
	provenAfter = 5 * time.Second
)

func jitter(d time.Duration) time.Duration { return d/2 + rand.N(d) }

// A dialer keeps a link with one listed peer.
type dialer struct {
	m        *Manager
	addr     string
	expected string // the name that the peer must have, if any
	stop     context.CancelFunc

	// The back-off, since the last link that lasted.
	since    time.Time
	reached  atomic.Int32  // attempts that got as far as a TCP connection
	patience time.Duration // for a peer that has answered to finish setting up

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
	d.resetBackOff()
	for pause := time.Duration(0); sleep(ctx, pause); {
		if d.link() == nil {
			err := d.dial(ctx)
			if errors.Is(err, errSelf) {
				d.m.mu.Lock()
				d.self = true
				d.m.mu.Unlock()
				return
			}
			if pause = d.interval(); err != nil {
				d.report(ctx, err)
				if severity(err) >= slog.LevelError {
					pause = jitter(redialRefused)
				}
			}
		}
		l, since := d.link(), time.Now()
		if l == nil {
			continue
		}
		select {
		case <-l.done:
			d.note(context.Cause(l.ctx))
		case <-ctx.Done():
		}
		if pause = d.interval(); time.Since(since) > downAfter {
			pause = jitter(redialSoon)
		}
		if time.Since(since) > provenAfter {
			d.resetBackOff()
		}
	}
}

// link returns the link with the peer, whichever end dialled it, or nil.
func (d *dialer) link() *link {
	d.m.mu.Lock()
	defer d.m.mu.Unlock()
	return d.m.links[d.name]
}

func (d *dialer) resetBackOff() {
	d.since, d.patience = time.Now(), handshakeTimeout
	d.reached.Store(0)
}

// interval returns the time to the next attempt. It doubles with each after the first that cost the peer work.
func (d *dialer) interval() time.Duration {
	if time.Since(d.since) > briefOutage {
		return jitter(redialLongest)
	}
	const doublings = 2 // reach redialLongest
	return jitter(min(redialFirst<<min(max(d.reached.Load()-1, 0), doublings), redialLongest))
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

// dial tries once to set up a link, as soon as the peer answers. Only one such attempt runs at a
// time, and one that times out gives the next longer, so a busy peer's work is not thrown away for ever.
func (d *dialer) dial(ctx context.Context) error {
	control := d.race(ctx)
	if control == nil {
		return nil
	}
	defer d.m.answering(true)()
	began := time.Now()
	lanes, err := d.widen(ctx, control)
	if err == nil {
		defer guard(ctx, d.patience, lanes...)()
		if err = d.handshake(ctx, lanes); err != nil {
			refuse(err, lanes...)
		}
	}
	if err != nil && time.Since(began) >= d.patience {
		d.patience = min(2*d.patience, longestHandshake)
	}
	return err
}

func (d *dialer) handshake(ctx context.Context, lanes []*lane) error {
	id, control := rand.Uint64(), lanes[controlLane]
	peer, err := control.peer()
	if err != nil {
		return err
	}
	if d.expected != "" && peer != d.expected {
		return fmt.Errorf("the relay at %s is named %q, not %q", d.addr, peer, d.expected)
	}
	for i, n := range lanes {
		if other, _ := n.peer(); other != peer {
			return fmt.Errorf("%s leads to both %q and %q", d.addr, peer, other)
		}
		if err := n.say(d.m.hello(id, i, len(lanes))); err != nil {
			return err
		}
	}
	hello, err := expect[wire.Hello](control)
	if err != nil {
		return err
	}
	control.clock.observe(hello.Clock, control.clock.now())
	if err := d.m.vet(peer, hello); err != nil {
		return err
	}
	d.found(peer)
	return d.m.establish(ctx, peer, hello, lanes)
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

// race starts attempts at a control connection at intervals, and returns the first to get through.
// An attempt made during a silent cut may hang, so the next doesn't wait for it. One that has
// reached the peer gets the longest interval, since another would only queue behind it. It returns
// nil when ctx ends, or when the peer has dialled a link meanwhile.
func (d *dialer) race(ctx context.Context) *lane {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	won := make(chan *lane)
	var queued atomic.Int32 // attempts that wait for the peer's side of the handshake
	attempt := func() {
		var reached int32
		control, err := d.connect(ctx, &clock{epoch: d.m.epoch}, func() {
			reached = 1
			queued.Add(reached)
			d.reached.Add(reached)
		})
		queued.Add(-reached)
		if err != nil {
			d.report(ctx, err)
			return
		}
		select {
		case won <- control:
		case <-ctx.Done():
			closeLanes(control)
		}
	}
	for began := (time.Time{}); d.link() == nil; {
		wait := time.Until(began.Add(redialLongest * 3 / 2))
		if wait <= 0 || queued.Load() == 0 {
			began, wait = time.Now(), d.interval()
			d.m.tasks.Go(attempt)
		}
		select {
		case control := <-won:
			if d.link() == nil {
				return control
			}
			closeLanes(control)
		case <-ctx.Done():
			return nil
		case <-time.After(wait):
		}
	}
	return nil
}

// widen opens the media connections that go with a control connection.
func (d *dialer) widen(ctx context.Context, control *lane) ([]*lane, error) {
	ctx, cancel := context.WithTimeout(ctx, d.patience)
	defer cancel()
	lanes := make([]*lane, 1+d.m.cfg.Lanes)
	lanes[controlLane] = control
	group, ctx := errgroup.WithContext(ctx)
	for i := thinLane; i < len(lanes); i++ {
		group.Go(func() (err error) {
			lanes[i], err = d.connect(ctx, control.clock, func() {})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		closeLanes(lanes...)
		return nil, err
	}
	return lanes, nil
}

// connect opens one connection, as far as the end of TLS's handshake. It calls reached before that begins.
func (d *dialer) connect(ctx context.Context, c *clock, reached func()) (*lane, error) {
	dialing, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn, err := d.m.cfg.Dial(dialing, "tcp", d.addr)
	if err != nil {
		return nil, err
	}
	reached()
	defer d.m.answering(false)()
	config := d.m.cfg.ClientTLS().Clone()
	config.NextProtos = []string{transport.MeshALPN} // versions are agreed later, where a refusal can explain itself
	config.DynamicRecordSizingDisabled = true
	if config.ServerName == "" {
		config.ServerName, _, _ = net.SplitHostPort(d.addr)
	}
	ctx, cancel = context.WithTimeout(ctx, longestHandshake)
	defer cancel()
	n := newLane(tls.Client(socket.Adopt(conn), config), c)
	if err := n.conn.HandshakeContext(ctx); err != nil {
		closeLanes(n)
		return nil, err
	}
	return n, nil
}

// answering notes that a peer has taken a connection, until done is called. Unless the peer is
// sure to be a relay, that is then forgotten: a proxy may take a connection with nothing behind it.
func (m *Manager) answering(sure bool) (done func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.settingUp++
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		if m.settingUp--; sure {
			m.answered = time.Now()
		}
	}
}

// Unanswered returns for how long no listed peer has answered an attempt at a link.
func (m *Manager) Unanswered() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.settingUp > 0 {
		return 0
	}
	return time.Since(m.answered)
}
