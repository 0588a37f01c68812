package qmux

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/gobwas/ws"

	"github.com/hitless/hitless/internal/transport/mux"
)

func (s *Session) readLoop() {
	for s.readRecord() {
	}
	s.hangUp()
}

// readRecord handles one record, and reports whether the session goes on.
func (s *Session) readRecord() bool {
	var (
		buf *buffer
		n   int
		err error
	)
	if s.framing.websocket {
		buf, n, err = s.framing.readMessage(s.control)
	} else {
		buf, n, err = s.framing.readSized()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		s.heard = true
		s.received++
		err = s.handleRecord(buf, n)
	}
	if err != nil {
		s.fail(err)
	}
	if s.err != nil {
		return false
	}
	s.flush()
	s.awaitReader()
	return true
}

func (s *Session) fail(err error) {
	lost := &mux.SessionError{Lost: true, Reason: err.Error()}
	if _, ok := errors.AsType[violation](err); ok {
		lost.Reason = "malformed QMux: " + lost.Reason
		s.end(lost, frameCloseTransport, protocolViolation, 0)
		return
	}
	if errors.Is(err, io.EOF) {
		lost.Reason = "the connection closed"
	}
	s.end(lost)
}

// hangUp closes the socket once the peer has, or the linger set by end passes.
func (s *Session) hangUp() {
	if _, err := io.Copy(io.Discard, s.sock); err != nil {
		s.sock.Abort()
		return
	}
	_ = s.sock.Close()
}

func (s *Session) control(op ws.OpCode, payload []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.received++; s.err == nil && op == ws.OpPing {
		s.heard = true
		s.queueRaw(ws.OpPong, payload)
		s.flush()
	}
}

// record is a received record while its frames are handled.
type record struct {
	parser
	buf *buffer // nil once a stream has taken it
}

func (s *Session) handleRecord(buf *buffer, n int) error {
	r := record{parser{rest: buf[:n]}, buf}
	for len(r.rest) > 0 && s.err == nil {
		kind := r.varint()
		err := s.handleFrame(kind, &r)
		if r.err != nil {
			err = r.err
		}
		if err != nil {
			return violation{fmt.Errorf("frame %#x: %w", kind, err)}
		}
	}
	if r.buf != nil {
		buffers.Put(r.buf)
	}
	return nil
}

func (s *Session) handleFrame(kind uint64, r *record) error {
	if s.greeted == (kind == frameParameters) {
		return errors.New("transport parameters must come first, and once")
	}
	if kind&^(flagFin|flagLength|flagOffset) == frameStream {
		return s.handleData(kind, r)
	}
	switch kind {
	case framePadding:
	case frameParameters:
		return s.handleParameters(r.bytes())
	case frameResetStream:
		return s.handleReset(r)
	case frameStopSending, frameMaxStreamData:
		return s.handleSendControl(kind, r)
	case frameMaxData:
		s.raise(&s.send, r.varint())
	case frameMaxStreams + bidi, frameMaxStreams + uni:
		s.raise(&s.opened[kind-frameMaxStreams], min(r.varint(), maxStreams))
	case frameStreamDataBlocked:
		r.varint()
		r.varint()
	case frameDataBlocked, frameStreamsBlocked + bidi, frameStreamsBlocked + uni:
		r.varint()
	case framePong:
		s.pongs = max(s.pongs, min(r.varint()+1, s.pings))
		s.wakeWriters()
	case framePing:
		s.queue(framePong, r.varint())
	case frameCloseTransport, frameCloseApplication:
		s.handleClose(kind, r)
	default:
		return errors.New("unknown type")
	}
	return nil
}

// maxStreams keeps stream ids within a varint.
const maxStreams = 1 << 60

func (s *Session) raise(w *window, limit uint64) {
	w.limit = max(w.limit, limit)
	s.wakeWriters()
}

// allow takes in what the peer lets this end send.
func (s *Session) allow(peer parameters) {
	s.peer = peer
	for _, st := range s.streams { // opened here, on presumed limits
		st.send.limit = max(st.send.limit, peer[[]int{bidi: paramBidiRemote, uni: paramUni}[direction(st.id)]])
	}
	s.raise(&s.send, s.peer[paramData])
	s.raise(&s.opened[bidi], min(s.peer[paramStreamsBidi], maxStreams))
	s.raise(&s.opened[uni], min(s.peer[paramStreamsUni], maxStreams))
}

func (s *Session) handleParameters(b []byte) error {
	peer, err := parseParameters(b)
	if err != nil {
		return err
	}
	s.greeted = true
	s.allow(peer)
	if ms := s.peer[paramIdle]; ms > 0 && ms < uint64(s.limits.Idle.Milliseconds()) {
		s.tick = max(time.Duration(ms)*time.Millisecond, minIdle) / idleTicks
		s.ticker.Reset(s.untilTick())
	}
	return nil
}

func (s *Session) handleClose(kind uint64, r *record) {
	code := r.varint()
	if kind == frameCloseTransport {
		r.varint()
	}
	reason := r.bytes()
	reason = reason[:min(len(reason), maxReason)]
	switch {
	case r.err != nil:
	case kind == frameCloseTransport:
		s.end(&mux.SessionError{Lost: true, Reason: fmt.Sprintf("the peer reports error %#x: %q", code, reason)})
	default:
		s.end(&mux.SessionError{Remote: true, Code: mux.CodeOf(code), Reason: string(reason)})
	}
}

// lookup finds the stream that a frame names, opening it if the frame is the
// first. It returns nil for a stream that has retired. peerSends says whether the
// frame concerns the peer's sending side or its receiving side.
func (s *Session) lookup(id uint64, peerSends bool) (*stream, error) {
	dir, index, local := direction(id), id>>2, id&1 == s.side
	if dir == uni && local == peerSends {
		return nil, fmt.Errorf("stream %d does not flow that way", id)
	}
	if local {
		if index >= s.opened[dir].used {
			return nil, fmt.Errorf("stream %d was never opened", id)
		}
		return s.streams[id], nil
	}
	w := &s.accepted[dir]
	if index >= w.limit {
		return nil, fmt.Errorf("more than %d streams are open", s.limits.Streams)
	}
	for ; w.used <= index; w.used++ {
		if !s.Held.Add(streamCosts[dir]) {
			return nil, nil // whoever closed the account is about to end the session
		}
		s.newStream(w.used<<2 | id&3)
	}
	st := s.streams[id]
	if st != nil && !st.known {
		st.known = true
		s.handOver(st)
	}
	return st, nil
}

// charge counts n bytes against the windows. st is nil if it has retired.
func (s *Session) charge(st *stream, n uint64) error {
	if n > s.recv.room() || st != nil && n > st.recv.room() {
		return errors.New("flow control exceeded")
	}
	s.recv.used += n
	if st != nil {
		st.recv.used += n
	}
	return nil
}

func (s *Session) handleData(kind uint64, r *record) error {
	id := r.varint()
	var offset uint64
	if kind&flagOffset != 0 {
		offset = r.varint()
	}
	data := r.rest
	if kind&flagLength != 0 {
		data = r.bytes()
	} else {
		r.rest = nil
	}
	if r.err != nil {
		return r.err
	}
	st, err := s.lookup(id, true)
	if err != nil {
		return err
	}
	if st != nil && st.final {
		st = nil // stock senders let queued data trail a reset
	}
	// Early implementations leave the offset out of every frame.
	if st != nil && kind&flagOffset != 0 && offset != st.recv.used {
		return fmt.Errorf("stream %d continues at offset %d, not %d", id, offset, st.recv.used)
	}
	if err := s.charge(st, uint64(len(data))); err != nil {
		return err
	}
	if st == nil || st.recvErr != nil {
		s.free(uint64(len(data)))
	} else if len(data) > 0 {
		if st.store(data, r.buf) {
			r.buf = nil
		}
		if st.wakeReader(); st.lags() {
			s.lagging = st
		}
	}
	if st != nil && kind&flagFin != 0 {
		s.fins++
		st.final, st.rank = true, s.fins
		if st.recvErr == nil {
			st.recvErr = io.EOF
		}
		st.wakeReader()
		st.retire()
	}
	return nil
}

func (s *Session) handleReset(r *record) error {
	id, code, size := r.varint(), r.varint(), r.varint()
	if r.err != nil {
		return r.err
	}
	st, err := s.lookup(id, true)
	if st == nil || st.final {
		return err
	}
	// The final size may count bytes that the sender dropped from its own queue.
	unsent := size - min(size, st.recv.used)
	if err := s.charge(st, unsent); err != nil {
		return err
	}
	s.free(unsent)
	st.final = true
	if st.recvErr == nil {
		st.abandon(&mux.StreamError{Code: mux.CodeOf(code), Remote: true})
	}
	st.retire()
	return nil
}

func (s *Session) handleSendControl(kind uint64, r *record) error {
	id, value := r.varint(), r.varint()
	if r.err != nil {
		return r.err
	}
	s.leak.possible = s.leak.possible || kind == frameStopSending
	st, err := s.lookup(id, false)
	switch {
	case st == nil || st.sendErr != nil:
	case kind == frameStopSending:
		st.reset(&mux.StreamError{Code: mux.CodeOf(value), Remote: true})
	default:
		st.send.limit = max(st.send.limit, value)
		st.writable.Broadcast()
	}
	return err
}
