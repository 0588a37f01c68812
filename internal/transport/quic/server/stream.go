package server

import (
	"context"
	"io"
	"os"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/transport/ledger"
	"github.com/hitless/hitless/internal/transport/mux"
	"github.com/hitless/hitless/internal/transport/quic/state"
)

// Stream is a mux.Stream, or either side of one. All of it is under its connection's lock.
type Stream struct {
	conn    *Conn
	state   *state.Stream
	changed sync.Cond
	// The deadlines are by the server's clock, and 0 is none.
	readBy, writeBy     time.Duration
	onReadable, onReset func()

	finished, inSeries bool
	late               mux.Code
	torn               error // why WriteFrames failed
}

func (c *Conn) newStream(of *state.Stream) *Stream {
	s := &Stream{conn: c, state: of}
	s.changed.L, of.Owner = &c.mu, s
	return s
}

// ID returns the stream's number.
func (s *Stream) ID() int64 { return s.state.ID() }

func (s *Stream) wake() {
	if s.changed.Broadcast(); s.onReadable != nil && (s.state.Readable() || s.conn.err != nil) {
		s.conn.loop.server.workers.Go(s.onReadable)
		s.onReadable = nil
	}
	if s.onReset != nil && s.state.SendErr() != nil {
		s.onReset()
		s.onReset = nil
	}
}

// CancelOnReset has a context cancelled if the sending side is reset, as it is when the client stops the stream. Nil calls that off.
func (s *Stream) CancelOnReset(cancel context.CancelFunc) { s.change(func() { s.onReset = cancel }) }

func (s *Stream) isPast(deadline time.Duration) bool {
	return deadline != 0 && deadline <= s.conn.loop.server.now()
}

// wait gives up the lock until the stream may have changed, or a deadline has come.
func (s *Stream) wait(deadline time.Duration) {
	if deadline != 0 {
		defer s.wakeAt(deadline).Stop()
	}
	s.changed.Wait()
}

func (s *Stream) wakeAt(deadline time.Duration) *time.Timer {
	return time.AfterFunc(deadline-s.conn.loop.server.now(), func() {
		s.conn.mu.Lock()
		defer s.conn.mu.Unlock()
		s.wake()
	})
}

func (s *Stream) setDeadline(which *time.Duration, t time.Time) error {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	if *which = 0; !t.IsZero() {
		*which = max(t.Sub(s.conn.loop.server.origin), 1)
	}
	s.changed.Broadcast()
	return nil
}

// SetReadDeadline implements mux.RecvStream.
func (s *Stream) SetReadDeadline(t time.Time) error { return s.setDeadline(&s.readBy, t) }

func (s *Stream) translate(why *state.StreamError) error {
	return &mux.StreamError{Code: s.conn.codes.FromWire(why.Code), Remote: why.Remote}
}

// Read returns what came before the session ended, unless it was this side that ended it.
func (s *Stream) Read(p []byte) (int, error) {
	c := s.conn
	c.mu.Lock()
	defer c.release()
	for ; c.err == nil || c.err.Remote; s.wait(s.readBy) {
		switch n, finished, why := s.state.Read(p); {
		case finished:
			return 0, io.EOF
		case why != nil && !c.codes.EndsSession(why.Code):
			return 0, s.translate(why)
		case n > 0 || len(p) == 0:
			return n, nil
		case c.err != nil:
			return 0, c.err
		case s.isPast(s.readBy):
			return 0, os.ErrDeadlineExceeded
		case why != nil:
			return 0, c.awaitEnd()
		}
	}
	return 0, c.err
}

// awaitEnd gives up the lock until a client that has begun to close its session has said why, or has had time to.
// A reader can't wait for that on its stream, which is over and so is not woken.
func (c *Conn) awaitEnd() error {
	const patience = time.Second
	if !c.ending {
		c.ending = true
		time.AfterFunc(patience, func() { c.Abort(noError, "the client has given up its session") })
	}
	c.mu.Unlock()
	c.Held.Add(ledger.BidiCost) // for this reader, since its stream no longer counts
	<-c.ctx.Done()
	c.mu.Lock()
	return c.err
}

// ReadByte implements mux.RecvStream.
func (s *Stream) ReadByte() (byte, error) {
	var b [1]byte
	_, err := s.Read(b[:])
	return b[0], err
}

// WhenReadable implements mux.RecvStream.
func (s *Stream) WhenReadable(f func()) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.onReadable = f
	s.wake()
}

// Postpone does nothing: no stream holds up another.
func (*Stream) Postpone() {}

// FinishRank is 0: only a dialer can ask for ranks.
func (*Stream) FinishRank() uint64 { return 0 }

// Ordinal implements mux.Ordered.
func (s *Stream) Ordinal() uint64 { return uint64(s.ID()) >> 2 }

// Stop implements mux.RecvStream.
func (s *Stream) Stop(code mux.Code) {
	s.change(func() { s.state.Stop(s.conn.codes.ToWire(code)) })
}

// StopWith is Stop with a code as it is on the wire.
func (s *Stream) StopWith(code int64) { s.change(func() { s.state.Stop(code) }) }

// Abort stops and resets whichever sides the stream has, with a code as it is on the wire.
func (s *Stream) Abort(code int64) {
	s.change(func() {
		s.state.Stop(code)
		s.state.Reset(code)
	})
}

func (s *Stream) change(f func()) {
	s.conn.mu.Lock()
	defer s.conn.release()
	if s.conn.err == nil {
		f()
		s.wake()
	}
}
