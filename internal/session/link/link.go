package link

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/format/wire"
	"github.com/hitless/hitless/internal/transport/socket"
)

const (
	goodbyeTimeout = 200 * time.Millisecond // how long a closing link tries to tell the peer why
	goodbyeWait    = 10 * time.Millisecond  // how long the peer waits to hear it
)

// A link is one life of the connections to a peer. It is never reopened.
type link struct {
	m       *Manager
	peer    string
	process uint64 // the peer's
	version uint64 // of the protocol
	clock   *clock
	lanes   []*lane
	control *controlSender
	media   *mediaLanes

	ctx     context.Context
	close   context.CancelCauseFunc
	changed signal        // the cost or quietness may have changed
	done    chan struct{} // closed once the Handler has heard the last of it

	// Owned by Manager.keepTime.
	watchdog watchdog
	activity []laneActivity
	loss     lossMeter

	proof atomic.Pointer[string] // of the peer's latest certificate

	deaf, peerDeaf atomic.Bool
	peerWide       atomic.Bool

	thinHandled atomic.Uint64 // feed messages from the thin lane that the Handler has had
	thinMoved   []signal      // for each lane: thinHandled has risen

	mu           sync.Mutex
	ours, theirs wire.Terms
}

func (m *Manager) newLink(peer string, process, version uint64, lanes []*lane) *link {
	l := &link{
		m: m, peer: peer, process: process, version: version, lanes: lanes,
		clock:   lanes[controlLane].clock,
		control: &controlSender{lane: lanes[controlLane], wake: newSignal()},
		changed: newSignal(),
		done:    make(chan struct{}),
	}
	for _, n := range lanes {
		n.clock = l.clock
		n.sock, _ = n.conn.NetConn().(*socket.Conn)
		l.thinMoved = append(l.thinMoved, newSignal())
	}
	l.media = newMediaLanes(lanes[thinLane:], warming{lanes[controlLane].conn.NetConn(), m.warmAfter()})
	l.ctx, l.close = context.WithCancelCause(context.Background())
	return l
}

// run is the link's life. It starts once the Handler has been told that the
// previous link, if any, is down, so nothing meant for that one reaches this one.
func (l *link) run(previous *link) {
	var writers sync.WaitGroup
	writers.Go(func() { l.close(l.control.run(l.ctx, l.heartbeat)) })
	for i, s := range l.media.senders {
		l.m.tasks.Go(func() { l.close(l.broken(thinLane+i, s.run(l.ctx))) })
	}
	if previous != nil {
		<-previous.done
	}
	if l.ctx.Err() == nil {
		l.serve()
	}
	l.m.mu.Lock()
	l.m.lostAt.Store(new(time.Now()))
	if l.m.links[l.peer] == l {
		delete(l.m.links, l.peer)
	}
	l.m.mu.Unlock()
	close(l.done)

	_ = l.control.lane.conn.SetWriteDeadline(time.Now().Add(goodbyeTimeout))
	writers.Wait()
	closeLanes(l.lanes...)
}

// serve makes every call to the Handler from LinkUp to LinkDown.
func (l *link) serve() {
	handler, log := l.m.cfg.Handler, l.m.cfg.Log.With("peer", l.peer)
	cost, quiet := l.cost(), false
	l.m.publish(l)
	log.Info("link up", "cost", cost, "rtt", l.clock.roundTrip().Round(10*time.Microsecond))
	handler.LinkUp(l.peer, cost)

	var readers sync.WaitGroup
	for i := range l.lanes {
		readers.Go(func() { l.close(l.receive(i)) })
	}
	for l.changed.wait(l.ctx) {
		if now := l.cost(); now != cost && l.ctx.Err() == nil {
			cost = now
			log.Info("link cost changed", "cost", cost)
			handler.LinkUp(l.peer, cost)
		}
		if now := l.quiet(); now != quiet {
			quiet = now
			log.Debug("link quiet", "quiet", quiet)
			l.m.cfg.Site.Quiet(l.peer, quiet)
			handler.LinkQuiet(l.peer, quiet)
		}
	}

	for _, n := range l.lanes {
		_ = n.conn.SetReadDeadline(time.Now())
	}
	readers.Wait()
	l.m.withdraw(l)
	l.m.cfg.Site.Down(time.Now(), l.peer)
	handler.LinkDown(l.peer)
	reason := context.Cause(l.ctx)
	log.Log(context.Background(), severity(reason), "link down", "reason", reason)
}

// tell queues a message for the control lane.
func (l *link) tell(m wire.Message) {
	if err := l.control.send(m); err != nil {
		l.close(err)
	}
}

// tick checks for silence, and sends heartbeats if beat is set.
func (l *link) tick(elapsed time.Duration, beat bool) {
	lanes := l.lanes
	if !l.peerWide.Load() {
		lanes = lanes[:firstWideLane]
	}
	l.activity = l.activity[:0]
	for _, n := range lanes {
		l.activity = append(l.activity, n.activity())
	}
	l.watchdog.observe(elapsed, l.activity, func(i int) time.Duration {
		return kernelSilence(l.lanes[i].conn.NetConn())
	})
	l.loss.tick(elapsed, l.packets)
	deaf, down := l.watchdog.verdict(l.clock.roundTrip())
	if down != nil {
		l.close(down)
	}
	news := l.deaf.Swap(deaf) != deaf
	if news {
		l.changed.raise()
	}
	if beat || news {
		l.control.beat.Store(true)
		l.control.wake.raise()
	}
	if l.media.tick(beat) {
		l.m.noteForwarding()
	}
}

func (l *link) heartbeat() wire.Message {
	return wire.Heartbeat{Clock: l.clock.now(), Transit: l.clock.transit(), Deaf: l.deaf.Load(), Wide: l.media.wide()}
}

func (l *link) quiet() bool { return l.deaf.Load() || l.peerDeaf.Load() }

// offer sets this end's terms.
func (l *link) offer(t wire.Terms) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if t != l.ours {
		l.ours = t
		l.tell(t)
		l.control.flush()
		l.settle()
	}
}

// settle acts on a change of terms. The caller holds l.mu.
func (l *link) settle() {
	if !l.ours.Named && !l.theirs.Named {
		l.close(errUnlisted)
	}
	l.changed.raise()
}

func (l *link) cost() uint32 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return max(l.ours.Cost, l.theirs.Cost)
}

func (l *link) status() Status {
	s := Status{
		Peer: l.peer, Addr: l.control.lane.conn.RemoteAddr().String(),
		Cost: l.cost(), Up: true, Quiet: l.quiet(),
		RTT: l.clock.roundTrip(), Queued: l.control.queued(),
	}
	for _, n := range l.lanes {
		sent := n.sent.Load()
		s.Sent += sent
		s.Padding += min(n.padding.Load(), sent)
		s.Received += n.received.Load()
	}
	for _, sender := range l.media.senders {
		s.Queued += sender.queued()
	}
	return s
}
