package link

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/wire"
)

// receive reads a lane until it fails.
func (l *link) receive(index int) error {
	handle := func(m wire.Message) (bool, error) { return l.handleMedia(index, m) }
	if index == controlLane {
		handle = l.handleControl
	}
	for l.ctx.Err() == nil {
		batch, err := l.lanes[index].read()
		if err != nil {
			return l.broken(index, err)
		}
		if index == controlLane {
			l.dateAdverts(batch)
		}
		// What came before a Goodbye or a fault still counts.
		kept := batch[:0]
		for _, m := range batch {
			if mark, ok := m.(wire.Mark); ok {
				mark.Due = mark.Due.Add(l.clock.delay())
				m = wire.ReadMark{Mark: mark, Behind: l.lanes[index].behind()}
			}
			var keep bool
			if keep, err = handle(m); err != nil {
				break
			} else if keep {
				kept = append(kept, m)
			}
		}
		if err := errors.Join(l.deliver(kept), err); err != nil {
			return err
		}
		if index == thinLane {
			l.thinHandled.Add(uint64(len(kept)))
			for _, s := range l.thinMoved {
				s.raise()
			}
		}
		if index > thinLane {
			l.lanes[index].rest(l.m)
		}
	}
	return nil
}

// dateAdverts finds those that were held up, as behind a lost packet. Each was sent no later than the heartbeat that follows it.
func (l *link) dateAdverts(batch []wire.Message) {
	const jitter = 50 * time.Millisecond
	var held time.Duration
	for i, m := range slices.Backward(batch) {
		switch m := m.(type) {
		case wire.Heartbeat:
			held = l.clock.now() - m.Clock - l.clock.transit()
		case wire.Advert:
			if held > jitter {
				batch[i] = wire.HeldAdvert{Advert: m, For: held}
			}
		}
	}
}

// broken returns the reason to close a link whose lane has failed. If the peer
// closed it on purpose, a better one is on its way on the control lane.
func (l *link) broken(index int, err error) error {
	if index != controlLane {
		sleep(l.ctx, goodbyeWait)
	}
	if errors.Is(err, io.EOF) {
		return errors.New("the peer closed the connection")
	}
	return err
}

// handleControl acts on the link's own messages, and reports whether m is for the Handler.
func (l *link) handleControl(m wire.Message) (bool, error) {
	switch m := m.(type) {
	case wire.Advert, wire.HeldAdvert, wire.Subscribe, wire.Update, wire.Unsubscribe:
		return true, nil
	case wire.Heartbeat:
		l.clock.exchange(m.Clock, m.Transit, l.clock.now())
		l.media.gauge.heartbeat(m.Clock)
		l.media.right.gauge.heartbeat(m.Clock)
		if m.Wide {
			l.peerWide.Store(true)
		}
		if l.peerDeaf.Swap(m.Deaf) != m.Deaf {
			l.changed.raise()
		}
	case wire.Receipt:
		if i := m.Lane - thinLane; i < 0 || i >= len(l.media.senders) || !l.media.senders[i].answered(m.Wait) {
			return false, fmt.Errorf("%w: a receipt for connection %d, where none is due", wire.ErrMalformed, m.Lane)
		}
	case wire.Certificate:
		l.proof.Store(new(string(m.Proof)))
	case wire.Site:
		return false, l.m.cfg.Site.Receive(l.peer, m.Data)
	case wire.Terms:
		l.mu.Lock()
		l.theirs = m
		l.settle()
		l.mu.Unlock()
	case wire.Goodbye:
		return false, &closeError{Goodbye: m, remote: true}
	default:
		return false, fmt.Errorf("%w: %T on the control connection", wire.ErrMalformed, m)
	}
	return false, nil
}

// handleMedia is handleControl for the other lanes.
func (l *link) handleMedia(index int, m wire.Message) (bool, error) {
	if _, ok := wire.FeedOf(m); ok {
		return true, nil
	}
	if _, ok := m.(wire.Idle); ok {
		return false, nil
	}
	if probe, ok := m.(wire.Probe); ok {
		l.tell(wire.Receipt{Lane: index, Wait: time.Since(probe.Due) - l.clock.delay()})
		l.control.flush()
		return false, nil
	}
	fence, ok := m.(wire.Fence)
	if !ok || index == thinLane {
		return false, fmt.Errorf("%w: %T on connection %d", wire.ErrMalformed, m, index)
	}
	for l.thinHandled.Load() < fence.Count {
		if !l.thinMoved[index].wait(l.ctx) {
			return false, l.ctx.Err()
		}
	}
	return false, nil
}

func (l *link) deliver(batch []wire.Message) error {
	if len(batch) == 0 {
		return nil
	}
	return l.m.cfg.Handler.Receive(l.peer, batch)
}
