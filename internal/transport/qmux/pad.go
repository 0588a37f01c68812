package qmux

import (
	"time"

	"github.com/gobwas/ws"

	"github.com/hitless/hitless/internal/transport/mux"
	"github.com/hitless/hitless/internal/transport/socket"
)

// Pad sends size bytes that the peer's application never sees, and waits until the peer has read
// them. That times a line without spending a stream. Draft 00 has no padding, and returns at once.
func (s *Session) Pad(size int, by time.Time) (mux.Padding, error) {
	if s.limits.Idle == 0 {
		return mux.Padding{}, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	began, lost := time.Now(), s.sock.Progress().Lost
	st := &stream{session: s, send: window{used: uint64(size)}} // only for its deadline and its prods
	st.writeBy.at, st.prods.next.at, st.writable.L = by, began, &s.mu
	if err := st.pad(size / 2); err != nil {
		return mux.Padding{}, err
	}
	half := st.pings
	if err := st.pad(size - size/2); err != nil {
		return mux.Padding{}, err
	}
	if err := st.awaitPongs(half); err != nil {
		return mux.Padding{}, err
	}
	halfway := time.Since(began)
	err := st.awaitPongs(st.pings)
	return mux.Padding{Halfway: halfway, Resent: s.sock.Progress().Lost > lost}, err
}

// pad sends padding, and a ping behind it.
func (st *stream) pad(size int) error {
	s := st.session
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
	return nil
}
