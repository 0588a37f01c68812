package qmux

import (
	"errors"
	"slices"

	"github.com/gobwas/ws"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/transport/mux"
)

// A ping is answered when the peer has read all that was before it. Draft 00 has none.

func (s *Session) queuePing() {
	s.queue(framePing, s.pings)
	s.pings++
	s.pingedTo = s.sock.Written()
}

// Mark implements mux.Session.
func (s *Session) Mark() (passed func() bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var pings uint64
	if s.limits.Idle > 0 && s.err == nil {
		s.queuePing()
		s.flush()
		pings = s.pings
	}
	return func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.pongs >= pings
	}
}

// Ping implements mux.Session. Draft 00 is spoken only on WebSocket, which has a ping of its own.
func (s *Session) Ping() (answered func() bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err == nil {
		if s.framing.websocket && s.limits.Idle == 0 {
			s.queueRaw(ws.OpPing, nil)
		} else {
			s.queuePing()
		}
		s.flush()
	}
	before := s.received
	return func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.received > before
	}
}

// JoinSeries does nothing: one connection keeps every FIN in order.
func (st *stream) JoinSeries(uint64, mux.Code) {}

func (st *stream) WriteConfirmed(head []byte, frames []media.Frame) error {
	return st.confirm(head, frames, false)
}

func (st *stream) FinishConfirmed(head []byte, frames []media.Frame) error {
	return st.confirm(head, frames, true)
}

func (st *stream) confirm(head []byte, frames []media.Frame, fin bool) error {
	s := st.session
	if s.limits.Idle == 0 {
		return st.WriteFrames(head, frames, fin)
	}
	data := mux.NewGather(head, frames)
	if st.writeErr = st.write(&data, ping); st.writeErr != nil {
		return st.writeErr
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if fin {
		s.ending = append(s.ending, st)
		defer func() { s.ending = slices.DeleteFunc(s.ending, func(o *stream) bool { return o == st }) }()
	}
	err := st.awaitPongs(st.pings)
	if err == nil && fin && s.bulkAfter >= st.pings { // the FIN would queue behind another stream's bytes
		err = st.awaitAll()
	}
	for err == nil && fin && s.mustEmptyFor(st.writeBy.at) {
		err = st.awaitAll()
	}
	switch {
	case fin && errors.Is(err, mux.ErrFinished): // along with another
		err = nil
	case fin && err == nil:
		s.finishAlongWith(st)
		st.emit(new(mux.Gather), 0, finish)
	}
	st.writeErr = err
	return err
}

// awaitAll waits until the peer has read all that the session has written, and lets no large write in meanwhile.
func (st *stream) awaitAll() error {
	s := st.session
	if s.sock.Written() > s.pingedTo {
		s.queuePing()
	}
	st.pings = s.pings
	s.flush()
	s.finsWaiting++
	err := st.awaitPongs(st.pings)
	s.finsWaiting--
	s.wakeWriters()
	return err
}

func (st *stream) awaitPongs(pings uint64) error {
	for s := st.session; ; st.awaitPeer() {
		if err := st.cannotWriteNow(); err != nil || s.pongs >= pings && !s.hushed && !st.prodsMayDelayEnd() {
			return err
		}
	}
}
