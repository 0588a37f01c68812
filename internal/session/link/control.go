package link

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/hitless/hitless/internal/format/wire"
)

const maxControlBytes = 64 << 20

// A controlSender writes to the control lane, in order.
type controlSender struct {
	lane  *lane
	wake  signal
	dirty atomic.Bool // something was queued since the last flush
	beat  atomic.Bool // a heartbeat is due

	mu      sync.Mutex
	pending []byte
}

func (s *controlSender) send(m wire.Message) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.pending) > maxControlBytes {
		return errOverflow
	}
	s.pending = wire.Append(s.pending, m, s.lane.clock.epoch)
	s.dirty.Store(true)
	return nil
}

func (s *controlSender) flush() {
	if s.dirty.Load() && s.dirty.Swap(false) {
		s.wake.raise()
	}
}

func (s *controlSender) queued() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.pending)
}

// run writes until ctx ends, and then what is left, with the reason.
func (s *controlSender) run(ctx context.Context, heartbeat func() wire.Message) error {
	for open := true; open; {
		open = s.wake.wait(ctx)
		s.mu.Lock()
		buf := s.pending
		s.pending = nil
		s.mu.Unlock()
		if !open {
			buf = wire.Append(buf, goodbye(context.Cause(ctx)), s.lane.clock.epoch)
		} else if s.beat.Swap(false) {
			buf = wire.Append(buf, heartbeat(), s.lane.clock.epoch)
		}
		if err := s.lane.write(buf); err != nil {
			return err
		}
	}
	return nil
}
