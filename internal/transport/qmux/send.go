package qmux

import (
	"os"
	"slices"
	"time"

	"github.com/gobwas/ws"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/transport/mux"
	"github.com/hitless/hitless/internal/transport/socket"
)

// tail is how little must be left unsent before a slow stream is finished. A FIN
// in the kernel cannot be taken back, and would deliver the group however late.
const tail = 8 << 10

// smallWrite is how much a Hold keeps back, and the largest write that a FIN may wait behind.
const smallWrite = 1 << 10

// queue adds a frame made of integers to what the next flush sends.
func (s *Session) queue(frame ...uint64) {
	if s.err != nil {
		return
	}
	buf := newBuffer()
	s.queueRecord(ws.OpBinary, buf, len(appendVarints(buf.begin(), frame...)))
	buffers.Put(buf)
}

func (s *Session) queueRaw(op ws.OpCode, payload []byte) {
	buf := newBuffer()
	s.queueRecord(op, buf, len(append(buf.begin(), payload...)))
	buffers.Put(buf)
}

// queueRecord is given one frame at a time, which is all that draft 00 allows.
func (s *Session) queueRecord(op ws.OpCode, buf *buffer, n int) {
	s.spoke = true
	if err := s.framing.write(op, buf, n); err != nil {
		s.end(&mux.SessionError{Lost: true, Reason: err.Error()})
	}
}

// flush hands what is queued to the kernel, without blocking.
func (s *Session) flush() {
	s.holding = false
	switch {
	case s.congested: // drain will flush
	case s.hushed: // and so will reviewHush
	case !s.sock.Flush():
		s.congest(socket.MaxUnsent / 2)
	case s.err != nil:
		_ = s.sock.CloseWrite()
	}
}

// Hold implements mux.Session.
func (s *Session) Hold() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.holding = s.err == nil
}

// Flush implements mux.Session.
func (s *Session) Flush() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.release()
}

// release ends a Hold. Whoever is about to wait for the peer calls it.
func (s *Session) release() {
	if s.holding {
		s.flush()
	}
}

// congest holds writers back until fewer than unsent bytes wait in the kernel.
func (s *Session) congest(unsent int) {
	s.congested, s.holding = true, false
	go s.drain(unsent)
}

func (s *Session) drain(unsent int) {
	if err := s.sock.Drain(unsent); err != nil {
		// The reader ends the session, since it may yet find the peer's reason.
		_ = s.sock.SetReadDeadline(time.Now().Add(linger))
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.congested = false
	s.flush()
	s.wakeWriters()
}

// hasTurn puts st in the queue of writers, and reports whether it is first.
// Taking turns keeps a large group from starving the session's other streams.
func (s *Session) hasTurn(st *stream) bool {
	if !st.queued {
		st.queued = true
		s.writers = append(s.writers, st)
	}
	return s.writers[0] == st
}

func (s *Session) leaveQueue(st *stream) {
	if st.queued {
		st.queued = false
		i := slices.Index(s.writers, st)
		s.writers = slices.Delete(s.writers, i, i+1)
		if i == 0 {
			s.wakeFirst()
		}
	}
}

// await waits until st's writer may be able to go on, or for its deadline. One in the queue is woken
// only for its own turn: with a thousand there, waking them all for each would take longer than the writes.
func (st *stream) await() { st.awaitUntil(&st.writeBy) }

func (st *stream) awaitUntil(d *deadline) {
	s := st.session
	if !st.queued {
		s.waiting = append(s.waiting, st)
	}
	d.wait(&st.writable)
	if i := slices.Index(s.waiting, st); i >= 0 {
		s.waiting = slices.Delete(s.waiting, i, i+1)
	}
}

func (s *Session) wakeFirst() {
	if len(s.writers) > 0 {
		s.writers[0].writable.Broadcast()
	}
}

// wakeWriters follows a change to the whole session. It wakes all but those who wait for their turn.
func (s *Session) wakeWriters() {
	for _, st := range s.waiting {
		st.writable.Broadcast()
	}
	s.waiting = slices.Delete(s.waiting, 0, len(s.waiting))
	s.wakeFirst()
	s.writable.Broadcast()
}

// sequel is what follows a write's last byte, in the same system call.
type sequel uint8

const (
	nothing sequel = iota
	finish
	ping
)

func (st *stream) Write(p []byte) (int, error) {
	data := mux.NewGather(p, nil)
	err := st.write(&data, nothing)
	return len(p) - data.Len(), err
}

func (st *stream) WriteFrames(head []byte, frames []media.Frame, fin bool) error {
	data := mux.NewGather(head, frames)
	then := nothing
	if fin {
		then = finish
	}
	st.writeErr = st.write(&data, then)
	return st.writeErr
}

func (st *stream) write(data *mux.Gather, then sequel) error {
	s := st.session
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.leaveQueue(st)
	bulk := data.Len() > smallWrite
	slow := false // the line made this write wait, and it has a deadline to keep
	for {
		if err := st.cannotWriteNow(); err != nil {
			return err
		}
		left := data.Len()
		if left == 0 && then == nothing {
			return nil
		}
		credit := min(st.send.room(), s.send.room(), uint64(left))
		if left > 0 && (credit == 0 || bulk && s.finsWaiting > 0) {
			s.leaveQueue(st)
			if s.release(); s.send.room() == 0 {
				s.outOfRoom()
			}
			st.awaitPeer()
			continue
		}
		if !s.hasTurn(st) || s.congested || s.hushed {
			slow = slow || s.congested && !st.writeBy.at.IsZero() && left > 0
			st.await()
			continue
		}
		enough := socket.MaxUnsent / 2
		if slow || left > maxPayload {
			enough = 0
		}
		unsent := s.sock.UnsentAtMost(enough)
		if left > 0 && unsent > socket.MaxUnsent/2 {
			s.congest(socket.MaxUnsent / 2)
			continue
		}
		if left == 0 && slow && unsent > tail {
			s.congest(tail)
			slow = false
			continue
		}
		n := min(int(credit), socket.MaxWrite-unsent)
		if left == 0 {
			n = 0
		}
		if bulk && n > 0 {
			s.beginBulk()
		}
		if n < left || left > 0 && slow && then == finish {
			st.emit(data, n, nothing)
		} else if st.emit(data, n, then); s.err == nil {
			return nil
		}
		// Let the reader and other writers in between batches.
		s.leaveQueue(st)
		s.mu.Unlock()
		s.mu.Lock()
	}
}

// SendWhole opens a unidirectional stream, writes a few packets to it and finishes it, if that needs no wait,
// and reports whether it did. It allocates nothing, so a collection cannot hold it up.
func (s *Session) SendWhole(head []byte, frames []media.Frame) bool {
	data := mux.NewGather(head, frames)
	s.mu.Lock()
	defer s.mu.Unlock()
	room := min(s.send.room(), s.peer[paramUni], maxPayload)
	if s.err != nil || s.congested || s.hushed || len(s.writers)+s.finsWaiting > 0 || s.opened[uni].room() == 0 || uint64(data.Len()) > room ||
		s.sock.UnsentAtMost(socket.MaxUnsent/2) > socket.MaxUnsent/2 {
		return false
	}
	if data.Len() > smallWrite {
		s.beginBulk()
	}
	s.queueData(s.nextID(uni), 0, &data, data.Len(), true)
	s.flush()
	return s.err == nil
}

// beginBulk comes before the bytes of a large write.
func (s *Session) beginBulk() {
	s.askForLife()
	s.bulkAfter = s.pings
}

// queueData adds the next n bytes of data, which continue a stream at offset, to what the next flush sends.
func (s *Session) queueData(id, offset uint64, data *mux.Gather, n int, fin bool) {
	s.send.used += uint64(n)
	buf := newBuffer()
	defer buffers.Put(buf)
	for more := true; more && s.err == nil; more = n > 0 {
		size := min(n, maxPayload)
		n -= size
		kind := uint64(frameStream | flagOffset | flagLength)
		if fin && n == 0 {
			kind |= flagFin
		}
		frame := appendVarints(buf.begin(), kind, id, offset, uint64(size))
		s.queueRecord(ws.OpBinary, buf, len(data.Append(frame, size)))
		offset += uint64(size)
	}
}

// emit sends the next n bytes of data, for which there must be credit.
func (st *stream) emit(data *mux.Gather, n int, then sequel) {
	s := st.session
	hold := s.holding && then != ping && s.sock.Queued()+n <= smallWrite
	s.queueData(st.id, st.send.used, data, n, then == finish)
	st.send.used += uint64(n)
	switch then {
	case finish:
		st.endSend(mux.ErrFinished)
	case ping:
		s.queuePing()
		st.pings = s.pings
	}
	if hold {
		return
	}
	if s.flush(); then == finish {
		s.noteEnd(st.writeBy.at)
	}
}

func (st *stream) cannotWrite() error {
	switch {
	case st.sendErr != nil:
		return st.sendErr
	case st.session.err != nil:
		return st.session.err
	}
	return st.writeErr
}

func (st *stream) cannotWriteNow() error {
	err := st.cannotWrite()
	if err == nil && st.writeBy.passed() {
		return os.ErrDeadlineExceeded
	}
	return err
}

func (st *stream) SetWriteDeadline(t time.Time) error {
	st.session.mu.Lock()
	defer st.session.mu.Unlock()
	st.writeBy.at, st.prods.next.at = t, prodFrom(t)
	st.writable.Broadcast()
	return nil
}

func (st *stream) Close() error {
	st.session.mu.Lock()
	defer st.session.mu.Unlock()
	if st.sendErr == mux.ErrFinished { //nolint:errorlint // never wrapped
		return nil
	}
	if err := st.cannotWrite(); err != nil {
		return err
	}
	st.emit(new(mux.Gather), 0, finish)
	return nil
}

func (st *stream) Reset(code mux.Code) {
	st.session.mu.Lock()
	defer st.session.mu.Unlock()
	if st.sendErr == nil && st.session.err == nil {
		st.reset(&mux.StreamError{Code: code})
		st.session.flush()
	}
}

func (st *stream) reset(why *mux.StreamError) {
	st.gather()
	st.session.queue(frameResetStream, st.id, uint64(why.Code), st.send.used)
	st.endSend(why)
}

func (st *stream) endSend(why error) {
	st.sendErr = why
	st.writable.Broadcast()
	st.retire()
}
