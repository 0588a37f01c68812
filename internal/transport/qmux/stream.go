package qmux

import (
	"io"
	"os"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/transport/ledger"
	"github.com/hitless/hitless/internal/transport/mux"
)

// adoptSize is the least payload that keeps its record's buffer instead of being
// copied, which bounds the memory held for each unread byte.
const adoptSize = len(buffer{}) / 4

// keepSize is the largest payload whose copy a stream keeps for the next one.
const keepSize = 1 << 10

// chunk is received data that has not been read.
type chunk struct {
	data  []byte
	owner *buffer // nil if data is not in a pooled buffer
	cost  int64   // as counted in the session's account
}

// stream implements mux.Stream. The session's lock guards it.
type stream struct {
	session *Session
	id      uint64
	known   bool // opened here, or handed to the application

	send     window
	sendErr  error // why the sending side ended
	writeErr error // why WriteFrames failed; owned by the writer
	queued   bool
	pings    uint64 // how many must be answered to confirm the last write
	writable sync.Cond
	writeBy  deadline
	prods    prodding

	recv       intake
	chunks     []chunk
	small      []byte // reused when chunks is empty
	final      bool   // the peer finished or reset its side
	rank       uint64 // see FinishRank
	recvErr    error  // what Read returns once chunks is empty
	postponed  bool   // until the next Read
	readable   sync.Cond
	onReadable func()
	readBy     deadline
}

func (s *Session) newStream(id uint64) *stream {
	st := &stream{session: s, id: id, known: id&1 == s.side}
	st.readable.L, st.writable.L = &s.mu, &s.mu
	st.recv.limit = s.limits.Stream
	switch {
	case direction(id) == uni && st.known:
		st.send.limit, st.final, st.recvErr = s.peer[paramUni], true, io.EOF
	case direction(id) == uni:
		st.sendErr = mux.ErrFinished
	case st.known:
		st.send.limit = s.peer[paramBidiRemote]
	default:
		st.send.limit = s.peer[paramBidiLocal]
	}
	s.streams[id] = st
	st.gather()
	return st
}

// gather comes before the beginning or the end of a stream. Those that a client opens both ways are its requests.
func (st *stream) gather() {
	if st.id&3 == 0 {
		st.session.gather()
	}
}

// streamCosts are what a stream that the peer has opened counts for, by direction.
var streamCosts = [...]int64{bidi: ledger.BidiCost, uni: ledger.UniCost}

// retire forgets the stream if both sides have ended and nothing is unread. That
// lets the peer open another, unless this one still waits for Accept.
func (st *stream) retire() {
	s := st.session
	if st.sendErr == nil || !st.final || len(st.chunks) > 0 || s.streams[st.id] == nil {
		return
	}
	delete(s.streams, st.id)
	if st.id&1 == s.side {
		return
	}
	s.Held.Add(-streamCosts[direction(st.id)])
	if s.onUni != nil {
		s.freeStream(direction(st.id))
	}
}

func (s *Session) freeStream(dir uint64) {
	// The steps are small, because subscriptions may hold most of the streams for good.
	if w := &s.accepted[dir]; w.freeInSteps(1, s.limits.Streams, s.limits.Streams/16) && s.err == nil {
		s.queue(frameMaxStreams+dir, w.limit)
		s.flush()
	}
}

// store keeps data, which lies in record, and reports whether it took the record.
func (st *stream) store(data []byte, record *buffer) bool {
	if record != nil && len(data) >= adoptSize {
		st.chunks = append(st.chunks, chunk{data, record, int64(len(record))})
		st.session.Held.Add(int64(len(record)))
		return true
	}
	if len(st.chunks) == 0 && len(data) <= keepSize {
		st.small = append(st.small[:0], data...)
		st.chunks = append(st.chunks, chunk{data: st.small})
		return false
	}
	if n := len(st.chunks); n == 0 || st.chunks[n-1].owner != nil || len(st.chunks[n-1].data) >= adoptSize {
		st.chunks = append(st.chunks, chunk{})
	}
	last := &st.chunks[len(st.chunks)-1]
	last.data, last.cost = append(last.data, data...), last.cost+int64(len(data))
	st.session.Held.Add(int64(len(data)))
	return false
}

func (st *stream) dropChunk() {
	if owner := st.chunks[0].owner; owner != nil {
		buffers.Put(owner)
	}
	if cost := st.chunks[0].cost; cost > 0 {
		st.session.Held.Add(-cost)
	}
	st.chunks[0] = chunk{}
	if len(st.chunks) == 1 {
		st.chunks = st.chunks[:0]
	} else {
		st.chunks = st.chunks[1:]
	}
}

// abandon ends the receiving side without its unread data.
func (st *stream) abandon(why *mux.StreamError) {
	for len(st.chunks) > 0 {
		st.session.free(uint64(len(st.chunks[0].data)))
		st.dropChunk()
	}
	st.recvErr = why
	st.wakeReader()
}

// free returns n bytes of the session's window to the peer.
func (s *Session) free(n uint64) bool {
	if !s.recv.free(n, s.limits.Session) {
		return false
	}
	s.queue(frameMaxData, s.recv.limit)
	return true
}

func (st *stream) wakeReader() {
	st.readable.Broadcast()
	if f := st.onReadable; f != nil {
		st.onReadable = nil
		st.session.workers.Go(f)
	}
}

func (st *stream) WhenReadable(f func()) {
	st.session.mu.Lock()
	defer st.session.mu.Unlock()
	st.onReadable = f
	if len(st.chunks) > 0 || st.recvErr != nil || st.session.err != nil {
		st.wakeReader()
	}
}

func (st *stream) Read(p []byte) (int, error) {
	s := st.session
	s.mu.Lock()
	defer s.mu.Unlock()
	st.postponed = false
	for len(st.chunks) == 0 {
		switch {
		case st.recvErr != nil:
			return 0, st.recvErr
		case s.err != nil:
			return 0, s.err
		case st.readBy.passed():
			return 0, os.ErrDeadlineExceeded
		}
		st.readBy.wait(&st.readable)
	}
	n := 0
	for n < len(p) && len(st.chunks) > 0 {
		c := &st.chunks[0]
		m := copy(p[n:], c.data)
		n += m
		if c.data = c.data[m:]; len(c.data) == 0 {
			st.dropChunk()
		}
	}
	if st == s.lagging {
		st.readable.Broadcast()
	}
	granted := s.free(uint64(n))
	if !st.final && st.recv.free(uint64(n), s.limits.Stream) {
		s.queue(frameMaxStreamData, st.id, st.recv.limit)
		granted = true
	}
	if granted && s.err == nil {
		s.flush()
	}
	st.retire()
	return n, nil
}

func (st *stream) ReadByte() (byte, error) {
	var b [1]byte
	_, err := st.Read(b[:])
	return b[0], err
}

// FinishRank is the place of the peer's FIN among the session's, from 1, or 0 before
// it has come. Streams' readers race, so only this tells the order on the wire.
func (st *stream) FinishRank() uint64 {
	st.session.mu.Lock()
	defer st.session.mu.Unlock()
	return st.rank
}

func (st *stream) SetReadDeadline(t time.Time) error {
	st.session.mu.Lock()
	defer st.session.mu.Unlock()
	st.readBy.at = t
	st.readable.Broadcast()
	return nil
}

func (st *stream) Stop(code mux.Code) {
	s := st.session
	s.mu.Lock()
	defer s.mu.Unlock()
	if st.recvErr != nil && len(st.chunks) == 0 {
		return
	}
	if !st.final {
		st.gather()
		s.queue(frameStopSending, st.id, uint64(code))
	}
	st.abandon(&mux.StreamError{Code: code})
	st.retire()
	if s.err == nil {
		s.flush()
	}
}

// deadline bounds waits on a condition. It has a timer only once it has waited.
type deadline struct {
	at    time.Time
	timer *time.Timer
}

func (d *deadline) passed() bool { return !d.at.IsZero() && time.Until(d.at) <= 0 }

// wait waits for a signal on c, always the same one, or for the deadline.
func (d *deadline) wait(c *sync.Cond) {
	if d.at.IsZero() {
		c.Wait()
		return
	}
	if d.timer == nil {
		d.timer = time.AfterFunc(time.Until(d.at), func() {
			c.L.Lock()
			defer c.L.Unlock()
			c.Broadcast()
		})
	} else {
		d.timer.Reset(time.Until(d.at))
	}
	c.Wait()
	d.timer.Stop()
}

// Ordinal implements mux.Ordered.
func (st *stream) Ordinal() uint64 { return st.id >> 2 }
