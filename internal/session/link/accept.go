package link

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/wire"
)

// A pendingLink collects the connections of one link, which arrive in any order.
type pendingLink struct {
	lanes    []*lane
	complete chan struct{}
}

type pendingKey struct {
	peer          string
	process, link uint64
	lanes         int
}

// Accept takes over a connection from a peer, whose certificate the listener's
// TLS configuration verifies. It doesn't block.
func (m *Manager) Accept(conn *tls.Conn) {
	n := newLane(conn, &clock{epoch: m.epoch})
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.ctx.Err() != nil {
		closeLanes(n)
		return
	}
	m.tasks.Go(func() {
		if peer, err := m.accept(n); err != nil {
			if peer == "" {
				peer, _, _ = net.SplitHostPort(conn.RemoteAddr().String())
			}
			m.complain("link refused", peer, err)
		}
	})
}

func (m *Manager) accept(n *lane) (peer string, err error) {
	defer guard(m.ctx, longestHandshake, n)()
	peer, hello, err := m.greet(n)
	if err != nil {
		refuse(err, n)
		return peer, err
	}
	lanes, err := m.gather(pendingKey{peer, hello.Process, hello.Link, hello.Lanes}, hello.Lane, n)
	if err != nil {
		refuse(err, n)
		return peer, err
	}
	if hello.Lane == controlLane {
		if err = m.establish(m.ctx, peer, hello, lanes); err != nil {
			refuse(err, lanes...)
		}
	}
	return peer, err
}

// greet learns who has dialled, and answers on a control lane.
func (m *Manager) greet(n *lane) (peer string, hello wire.Hello, err error) {
	if err = n.conn.Handshake(); err != nil {
		return "", hello, abandoned(err)
	}
	if peer, err = n.peer(); err != nil {
		return "", hello, err
	}
	// The dialler has two more stages to get through: its other connections, and the greetings.
	_ = n.conn.SetDeadline(time.Now().Add(2 * longestHandshake))
	if hello, err = expect[wire.Hello](n); err != nil {
		return peer, hello, abandoned(err)
	}
	n.clock.observe(hello.Clock, n.clock.now())
	if hello.Lane == controlLane {
		// Even a peer that is refused gets the answer, and so reaches the same verdict.
		err = n.say(m.hello(hello.Link, controlLane, hello.Lanes))
	}
	if refusal := m.vet(peer, hello); refusal != nil {
		err = refusal
	}
	return peer, hello, err
}

// abandoned marks a connection that ended before its Hello as nothing to worry
// about: a dialler drops its other attempts when one gets through.
func abandoned(err error) error {
	if _, failed := errors.AsType[net.Error](err); failed || errors.Is(err, io.EOF) || errors.Is(err, io.ErrClosedPipe) {
		return closeWith(wire.Duplicate, "no hello: %v", err)
	}
	return err
}

// gather adds a lane to its link's, and waits for the rest.
func (m *Manager) gather(key pendingKey, index int, n *lane) ([]*lane, error) {
	m.mu.Lock()
	g := m.pending[key]
	if g == nil {
		g = &pendingLink{lanes: make([]*lane, key.lanes), complete: make(chan struct{})}
		m.pending[key] = g
	}
	if g.lanes[index] != nil {
		m.mu.Unlock()
		return nil, fmt.Errorf("%w: connection %d came twice", wire.ErrMalformed, index)
	}
	g.lanes[index] = n
	if !slices.Contains(g.lanes, nil) {
		delete(m.pending, key)
		close(g.complete)
	}
	m.mu.Unlock()

	select {
	case <-g.complete:
	case <-time.After(longestHandshake):
	case <-m.ctx.Done():
	}

	m.mu.Lock()
	defer m.mu.Unlock()
	if !slices.Contains(g.lanes, nil) {
		return g.lanes, nil
	}
	if m.pending[key] == g {
		delete(m.pending, key)
	}
	return nil, errors.New("some of the link's connections never came")
}
