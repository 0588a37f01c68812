package qmux

import (
	"time"

	"github.com/gobwas/ws"

	"github.com/hitless/hitless/internal/transport/socket"
)

// Pad sends size bytes that the peer's application never sees, and waits until the peer has read
// them. That times a line without spending a stream. Draft 00 has no padding, and returns at once.
func (s *Session) Pad(size int, by time.Time) error {
	if s.limits.Idle == 0 {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	st := &stream{session: s} // only for its deadline
	st.writeBy.at, st.writable.L = by, &s.mu
	for size > 0 {
		if err := st.cannotWriteNow(); err != nil {
			return err
		}
		switch {
		case s.congested, s.hushed:
			st.await()
		case s.sock.Unsent() > socket.MaxUnsent/2:
			s.congest(socket.MaxUnsent / 2)
		default:
			n, buf := min(size, maxPayload), newBuffer()
			clear(buf.begin()[:n]) // each is a framePadding
			s.queueRecord(ws.OpBinary, buf, n)
			buffers.Put(buf)
			s.flush()
			size -= n
		}
	}
	s.queuePing()
	st.pings = s.pings
	s.flush()
	return st.awaitPong()
}
