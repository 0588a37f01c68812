package server

import (
	"context"
	"net"
	"time"

	"github.com/hitless/hitless/internal/transport/mux"
	"github.com/hitless/hitless/internal/transport/quic/state"
)

var _ mux.Session = (*Conn)(nil)

// Codes is how a session's codes for streams are written on the wire.
type Codes interface {
	ToWire(code mux.Code) int64
	FromWire(code int64) mux.Code
	// EndsSession reports whether a client resets its streams with this code as it closes the session. Their readers then wait for its reason.
	EndsSession(code int64) bool
}

type plainCodes struct{}

func (plainCodes) ToWire(code mux.Code) int64   { return int64(code) }
func (plainCodes) FromWire(code int64) mux.Code { return mux.CodeOf(uint64(code)) }
func (plainCodes) EndsSession(int64) bool       { return false }

// SetCodes is for a protocol that lies between the connection and its session. The code that closes the connection is then not the session's.
func (c *Conn) SetCodes(codes Codes) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.codes = codes
}

// Context implements mux.Session.
func (c *Conn) Context() context.Context { return c.ctx }

// RemoteAddr implements mux.Session.
func (c *Conn) RemoteAddr() net.Addr {
	c.mu.Lock()
	defer c.mu.Unlock()
	return net.UDPAddrFromAddrPort(c.state.Route().Remote)
}

func (c *Conn) stats() state.Stats {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.state.Stats()
}

// RTT implements mux.Session.
func (c *Conn) RTT() time.Duration { return c.stats().SmoothedRTT }

// Progress implements mux.Session.
func (c *Conn) Progress() mux.Progress {
	s := c.stats()
	return mux.Progress{Sent: s.Sent, Answered: s.Received, Lost: s.Lost, Arrived: s.Acked, MinRTT: s.MinRTT, InFlight: s.InFlight}
}

// Mark has nothing to wait for: a reset takes a stream's bytes back.
func (*Conn) Mark() func() bool { return func() bool { return true } }

// Ping implements mux.Session.
func (c *Conn) Ping() func() bool {
	c.mu.Lock()
	defer c.unlock()
	before := c.state.Stats().Received
	c.state.Ping()
	return func() bool { return c.stats().Received > before }
}

// Hold implements mux.Session.
func (c *Conn) Hold() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.holding = true
}

// Flush implements mux.Session.
func (c *Conn) Flush() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.flush()
}

// Widen raises how many unread bytes and unidirectional streams the client may have.
func (c *Conn) Widen(bytes, streams uint64) {
	c.mu.Lock()
	defer c.release()
	c.state.Widen(int64(bytes), int64(streams))
}

// Accept implements mux.Session.
func (c *Conn) Accept(uni func(mux.RecvStream), bidi func(mux.Stream)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	backlog := c.backlog
	c.onUni, c.onBidi, c.backlog = uni, bidi, nil
	for _, s := range backlog {
		c.handOver(s)
	}
}

// OpenUni implements mux.Session.
func (c *Conn) OpenUni(ctx context.Context) (mux.SendStream, error) { return c.Open(ctx, false, nil) }

// OpenBidi implements mux.Session.
func (c *Conn) OpenBidi(ctx context.Context) (mux.Stream, error) { return c.Open(ctx, true, nil) }

// Open opens a stream, and looks at ctx only if it has to wait. Any header goes with the first write,
// and arrives even if the stream is reset. It must not change.
func (c *Conn) Open(ctx context.Context, bidirectional bool, header []byte) (mux.Stream, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.err == nil && !c.state.CanOpen(bidirectional) {
		c.state.WaitToOpen(bidirectional)
		if c.flush(); ctx.Err() != nil {
			return nil, ctx.Err()
		}
		opener := c.openerOf(bidirectional)
		if *opener == nil {
			*opener = make(chan struct{})
		}
		room := *opener
		c.mu.Unlock()
		select {
		case <-room:
		case <-ctx.Done():
		case <-c.ctx.Done():
		}
		c.mu.Lock()
	}
	if c.err != nil {
		return nil, c.err
	}
	return c.newStream(c.state.Open(bidirectional, header)), nil
}

// openerOf returns the channel, if anybody waits, that is closed when a stream can be opened.
func (c *Conn) openerOf(bidirectional bool) *chan struct{} {
	if bidirectional {
		return &c.opener[0]
	}
	return &c.opener[1]
}

func (c *Conn) wakeOpeners() {
	for _, bidirectional := range [...]bool{false, true} {
		if opener := c.openerOf(bidirectional); *opener != nil && c.state.CanOpen(bidirectional) {
			close(*opener)
			*opener = nil
		}
	}
}

// Close implements mux.Session.
func (c *Conn) Close(code mux.Code, reason string) { c.Abort(int64(code), reason) }

// Abort closes the connection with an application's code, as that is on the wire.
func (c *Conn) Abort(code int64, reason string) {
	c.mu.Lock()
	defer c.unlock()
	c.state.Close(c.loop.server.now(), &state.Error{Application: true, Code: code, Reason: reason})
}

// EndSession makes every call fail from now on, and reports whether it was the first to. The connection stays until Abort,
// to deliver a last message, with which it finishes one stream.
func (c *Conn) EndSession(why *mux.SessionError, last *Stream, message []byte) bool {
	c.mu.Lock()
	defer c.unlock()
	if c.err != nil {
		return false
	}
	if last.writeError() == nil {
		last.state.Write(message)
		last.state.Finish()
	}
	c.endSession(why)
	return true
}
