package state

import (
	"fmt"
	"math/bits"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/transport/quic/packet"
)

// The transport's error codes (RFC 9000, section 20.1).
const (
	// ConnectionRefused turns a client away.
	ConnectionRefused       = 0x02
	flowControlError        = 0x03
	streamLimitError        = 0x04
	streamStateError        = 0x05
	finalSizeError          = 0x06
	frameEncodingError      = 0x07
	transportParameterError = 0x08
	connectionIDLimitError  = 0x09
	protocolViolation       = 0x0a
	applicationError        = 0x0c
	cryptoBufferExceeded    = 0x0d
	keyUpdateError          = 0x0e
	aeadLimitReached        = 0x0f
	// CryptoError is added to a TLS alert.
	CryptoError = 0x100
)

// Error is why a connection ended.
type Error struct {
	Remote      bool // the client said so
	Application bool // Code is the application's, and not the transport's
	Code        int64
	Reason      string
}

func (e *Error) Error() string {
	switch {
	case e.Remote:
		return fmt.Sprintf("the client closed the connection with code %#x: %+q", e.Code, e.Reason)
	case e.Code == 0:
		return e.Reason
	}
	return fmt.Sprintf("%s (code %#x)", e.Reason, e.Code)
}

func fault(code int64, reason string) *Error { return &Error{Code: code, Reason: reason} }

// ending is the state of a connection that is closing or draining (RFC 9000, section 10.2).
type ending struct {
	why       *Error
	forgetAt  time.Duration
	forgotten bool
	once      bool // see IgnoreRepeats
	heard     uint // datagrams since
	due       bool // CONNECTION_CLOSE is to be sent
}

// Err returns why the connection ended, or nil. Only what has been received can be read after that.
func (c *Conn) Err() *Error {
	if c.end == nil {
		return nil
	}
	return c.end.why
}

// Forgotten reports that the connection has retired its IDs, and needs no more calls.
func (c *Conn) Forgotten() bool { return c.end != nil && c.end.forgotten }

// Close ends the connection, unless it has ended, and tells the client.
func (c *Conn) Close(now time.Duration, why *Error) {
	// A refused client is remembered only for the rest of its hello. If it repeats that, it is refused afresh.
	const restOfHello, longest = 100 * time.Millisecond, 3 * time.Second
	if c.end != nil {
		return
	}
	linger := min(3*c.probeTimeout(), longest)
	if c.app.seal == nil {
		linger = restOfHello
	}
	c.end = &ending{why: why, forgetAt: now + linger, due: !why.Remote}
}

// IgnoreRepeats follows Close. The client is told once, and is remembered for as long as it may repeat its hello.
func (c *Conn) IgnoreRepeats(now time.Duration) {
	const repeats = 2 * time.Second
	c.end.forgetAt, c.end.once = now+repeats, true
}

// Release lets go of all that a connection which has ended does not need in order to say so. Whoever has one of its streams can still read that.
func (c *Conn) Release() {
	c.streamTable, c.app.history, c.inFlight = streamTable{}, history{}, 0
	if h := c.shake; h != nil {
		h.in, h.out, h.early = [Application]incoming{}, [Application]outgoing{}, nil
	}
}

// Abandon ends the connection and forgets it, with no word to the client.
func (c *Conn) Abandon(now time.Duration, reason string) {
	c.Close(now, &Error{Reason: reason})
	for _, own := range c.ids.own {
		c.host.RetireID(own.id)
	}
	c.ids.own, c.end.due, c.end.forgotten = nil, false, true
}

// hear answers ever fewer of the datagrams of a client that has not heard of the end.
func (e *ending) hear() {
	e.heard++
	e.due = e.due || !e.why.Remote && !e.forgotten && !e.once && bits.OnesCount(e.heard) == 1
}

// sendClose says why at every level that the client may be reading.
func (c *Conn) sendClose(now time.Duration, b []byte) []byte {
	if !c.end.due {
		return b
	}
	c.end.due = false
	maxReason := 1024
	if c.shake != nil {
		maxReason = 128
	}
	for _, s := range c.spaces() {
		if s == nil {
			continue
		}
		var d draft
		c.begin(&d, now, s, b[len(b):], packet.MinSize, &c.path)
		why := c.end.why
		reason := strings.ToValidUTF8(why.Reason[:min(len(why.Reason), maxReason)], "")
		switch {
		case !why.Application:
			d.b = packet.Append(d.b, packet.TransportClose, why.Code, 0)
		case s.level == Application:
			d.b = packet.Append(d.b, packet.ApplicationClose, why.Code)
		default: // anybody may be reading
			d.b, reason = packet.Append(d.b, packet.TransportClose, applicationError, 0), ""
		}
		if d.b = append(packet.Append(d.b, int64(len(reason))), reason...); len(d.b)+packet.TagSize <= c.path.allowance() {
			b = b[:len(b)+c.finish(&d)]
		}
	}
	return b
}
