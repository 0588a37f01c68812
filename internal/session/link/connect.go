package link

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hitless/hitless/internal/transport"
	"github.com/hitless/hitless/internal/transport/names"
	"github.com/hitless/hitless/internal/transport/socket"
)

// This file opens the connections of one attempt at a link.

// race starts attempts at a control connection at intervals, and returns the first to get through.
// An attempt made during a silent cut may hang, so the next doesn't wait for it. One that has
// reached the peer gets the longest interval, since another would only queue behind it. It returns
// nil when ctx ends, or when the peer has dialled a link meanwhile.
func (d *dialer) race(ctx context.Context) *lane {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	won := make(chan *lane)
	var queued atomic.Int32 // attempts that wait for the peer's side of the handshake
	attempt := func(addrs []string) {
		var reached int32
		control, err := d.connect(ctx, addrs, &clock{epoch: d.m.epoch}, func() {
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
			if addrs, err := d.addresses(ctx); err != nil {
				d.report(ctx, err)
			} else {
				d.m.tasks.Go(func() { attempt(addrs) })
			}
			began, wait = time.Now(), d.interval()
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

// addresses returns where to look for the peer. It waits only for a name's first answer, and a look-up outlives the wait.
func (d *dialer) addresses(ctx context.Context) ([]string, error) {
	if d.host == nil {
		return []string{d.addr}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	answer, err := d.host.ForDial(ctx)
	if err != nil {
		return nil, err
	}
	d.attempts++
	return names.At(d.addr, answer.All(false, d.attempts-1)), nil
}

// widen opens the media connections that go with a control connection.
func (d *dialer) widen(ctx context.Context, control *lane) ([]*lane, error) {
	ctx, cancel := context.WithTimeout(ctx, d.patience)
	defer cancel()
	lanes := make([]*lane, 1+d.m.cfg.Lanes)
	lanes[controlLane] = control
	addr := d.addr
	if d.host != nil {
		addr = control.conn.RemoteAddr().String() // the name's other addresses may be other relays'
	}
	group, ctx := errgroup.WithContext(ctx)
	for i := thinLane; i < len(lanes); i++ {
		group.Go(func() (err error) {
			lanes[i], err = d.connect(ctx, []string{addr}, control.clock, func() {})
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
func (d *dialer) connect(ctx context.Context, addrs []string, c *clock, reached func()) (*lane, error) {
	dialing, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn, err := names.DialTCP(dialing, addrs, d.m.cfg.Dial)
	if err != nil {
		return nil, err
	}
	reached()
	defer d.m.answering(false)()
	config := d.m.cfg.ClientTLS().Clone()
	config.NextProtos = append([]string{transport.MeshALPN}, config.NextProtos...) // versions are agreed later, where a refusal can explain itself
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

// hungAfter is how long a peer that takes connections, and finishes no handshake, may still be only busy.
const hungAfter = 6 * time.Second

// answering notes that a peer has taken a connection, until done is called. Unless the peer is sure to be a
// relay, that is then forgotten: a proxy may take a connection with nothing behind it, and so does a hung relay's kernel.
func (m *Manager) answering(sure bool) (done func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	count := &m.greeting
	if sure {
		count = &m.settingUp
	}
	*count++
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		if *count--; sure {
			m.answered = time.Now()
		}
	}
}

// Unanswered returns for how long no listed peer has answered an attempt at a link. That time doesn't run
// while no name server will say where some peer is, since that one has not been asked.
func (m *Manager) Unanswered() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, d := range m.dialers {
		if d.host != nil && d.host.Unknown() {
			m.answered = time.Now()
		}
	}
	silence := time.Since(m.answered)
	if m.settingUp > 0 || m.greeting > 0 && silence < hungAfter {
		return 0
	}
	return silence
}
