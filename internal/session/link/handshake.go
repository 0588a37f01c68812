package link

import (
	"context"
	"fmt"
	"time"

	"github.com/hitless/hitless/internal/format/wire"
)

const (
	// A dialler gives each stage of setting a link up handshakeTimeout at first, which
	// bounds what a cut in the middle costs. A peer that proves slower gets up to longestHandshake.
	handshakeTimeout = 3 * time.Second
	longestHandshake = 4 * handshakeTimeout

	// oldRunWait is how long a link to an earlier run of a peer may go on being
	// heard before that run is taken to be alive.
	oldRunWait = quietAfter + 4*tickInterval
)

func (m *Manager) hello(id uint64, lane, lanes int) wire.Hello {
	return wire.Hello{
		Oldest: wire.OldestVersion, Newest: wire.NewestVersion,
		Process: m.process, Link: id, Lane: lane, Lanes: lanes,
		Clock: time.Since(m.epoch),
	}
}

// vet returns the reason, if any, why the sender of a Hello can't be a peer.
func (m *Manager) vet(peer string, h wire.Hello) error {
	switch {
	case max(h.Oldest, wire.OldestVersion) > min(h.Newest, wire.NewestVersion):
		return closeWith(wire.Mismatch, "no protocol version in common: %q speaks %d to %d, and %q speaks %d to %d; upgrade the older",
			m.cfg.Name, wire.OldestVersion, wire.NewestVersion, peer, h.Oldest, h.Newest)
	case h.Process == m.process:
		return errSelf
	case peer == m.cfg.Name:
		return errNameTaken(peer)
	case h.Lanes < 2 || h.Lanes > wire.MaxLanes || h.Lane >= h.Lanes:
		return fmt.Errorf("%w: connection %d of %d", wire.ErrMalformed, h.Lane, h.Lanes)
	}
	return nil
}

// establish turns lanes that have exchanged Hellos into the peer's link.
//
// Both ends may have dialled at once, so one of them decides which link stands:
// the one whose name sorts first. The other speaks first, and takes the answer
// as final.
func (m *Manager) establish(ctx context.Context, peer string, hello wire.Hello, lanes []*lane) error {
	if err := m.outwaitOldRun(ctx, peer, hello.Process); err != nil {
		return err
	}
	l := m.newLink(peer, hello.Process, min(hello.Newest, wire.NewestVersion), lanes)
	control, decides := lanes[controlLane], m.cfg.Name < peer
	if !decides {
		m.mu.Lock()
		l.ours = m.terms(peer)
		m.mu.Unlock()
		if err := control.say(l.ours, l.heartbeat()); err != nil {
			return err
		}
	}
	var err error
	if l.theirs, err = expect[wire.Terms](control); err != nil {
		return err
	}
	beat, err := expect[wire.Heartbeat](control)
	if err != nil {
		return err
	}
	l.clock.exchange(beat.Clock, beat.Transit, l.clock.now())
	return m.install(l, decides)
}

// outwaitOldRun tells a peer that has restarted from a second relay with the
// same name: the link to a dead one falls silent.
func (m *Manager) outwaitOldRun(ctx context.Context, peer string, process uint64) error {
	for start := time.Now(); ; {
		old := m.current(peer)
		if old == nil || old.process == process || old.failing() {
			return nil
		}
		if time.Since(start) > oldRunWait+min(old.clock.roundTrip(), time.Second) {
			return errNameTaken(peer)
		}
		if !sleep(ctx, tickInterval/5) {
			return errStopping
		}
	}
}

// failing reports whether a new link may take this one's place.
func (l *link) failing() bool { return l.ctx.Err() != nil || l.deaf.Load() }

// install starts l in place of the peer's present link, unless that one should stay.
func (m *Manager) install(l *link, decides bool) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	old, ours := m.links[l.peer], m.terms(l.peer)
	switch {
	case m.ctx.Err() != nil:
		return errStopping
	case m.expelled != nil && m.expelled(l.peer):
		return closeWith(wire.Leaving, "%q is no longer in the mesh of %q", l.peer, m.cfg.Name)
	case !ours.Named && !l.theirs.Named:
		return errUnlisted
	case old == nil || old.failing():
	case old.process != l.process:
		return errNameTaken(l.peer)
	case decides:
		return errDuplicate
	}
	if old != nil {
		old.close(errReplaced)
	}
	if decides {
		l.ours = ours
		l.tell(ours)
		l.tell(l.heartbeat())
		l.control.flush()
	}
	l.offer(ours)
	for _, n := range l.lanes {
		_ = n.conn.SetDeadline(time.Time{})
	}
	m.links[l.peer] = l
	m.tasks.Go(func() { l.run(old) })
	return nil
}

// refuse tells the peer why its lanes won't become a link, and closes them.
func refuse(err error, lanes ...*lane) {
	if control := lanes[controlLane]; control != nil {
		_ = control.conn.SetWriteDeadline(time.Now().Add(goodbyeTimeout))
		_ = control.say(goodbye(err))
	}
	closeLanes(lanes...)
}

// guard bounds a handshake on lanes by a timeout and by ctx, until release is called.
func guard(ctx context.Context, timeout time.Duration, lanes ...*lane) (release func() bool) {
	for _, n := range lanes {
		_ = n.conn.SetDeadline(time.Now().Add(timeout))
	}
	return context.AfterFunc(ctx, func() { closeLanes(lanes...) })
}

// sleep reports false if ctx ends first.
func sleep(ctx context.Context, d time.Duration) bool {
	if d <= 0 {
		return ctx.Err() == nil
	}
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
