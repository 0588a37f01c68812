// Package mux defines sessions of multiplexed streams, and how they end, for the
// packages that implement them. Callers use the same names through transport.
package mux

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/url"
	"time"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/transport/ledger"
)

// Kind names what a session runs over.
type Kind string

// The kinds of session.
const (
	TLS          Kind = "tls"
	WebSocket    Kind = "websocket"
	QUIC         Kind = "quic"
	WebTransport Kind = "webtransport"
)

// OverQUIC reports whether sessions of this kind run on QUIC, and not on TCP.
func (k Kind) OverQUIC() bool { return k == QUIC || k == WebTransport }

// GatherFor is how long packets wait when a client begins or ends a request, at either end. Several goroutines
// write the messages that go with one, and each would otherwise be a packet and draw an acknowledgement.
const GatherFor = 2 * time.Millisecond

// Code is an application's reason for resetting a stream or closing a session.
// WebTransport has room for 32 bits; a peer's larger code reads as the largest.
type Code uint32

// CodeOf converts a code from the wire.
func CodeOf(v uint64) Code { return Code(min(v, math.MaxUint32)) }

// Info is what the handshake settled, for implementations of Session to embed.
type Info struct {
	Over    Kind
	Speaks  string
	Request *url.URL
	Held    *ledger.Account // nil at a client
}

// Account returns what counts the memory that the session holds.
func (i *Info) Account() *ledger.Account { return i.Held }

// Kind implements Session.
func (i *Info) Kind() Kind { return i.Over }

// Protocol implements Session.
func (i *Info) Protocol() string { return i.Speaks }

// URL implements Session.
func (i *Info) URL() *url.URL { return i.Request }

// Progress tells, from two readings, whether the network has answered what was
// sent between them. It is all zero where the system does not say.
type Progress struct {
	Sent     uint64 // grows when a packet leaves
	Answered uint64 // grows when one is acknowledged
	Lost     uint64 // grows when one is found to be lost
	Arrived  uint64 // about how many bytes the peer has had, in order or not
	MinRTT   time.Duration
	Segment  int // the most bytes in one packet, on TCP
	InFlight int // about how many bytes are yet to be acknowledged
}

// Padding is how padding crossed a line.
type Padding struct {
	Halfway time.Duration // until its first half was known to have been read, or 0
	Resent  bool          // a packet was lost meanwhile
}

// RepairTime is how soon TCP resends a lost packet that others follow closely, on a path of some round trip.
func RepairTime(rtt time.Duration) time.Duration {
	const following = 35 * time.Millisecond
	return following + rtt + rtt/4 // it allows a quarter for reordering
}

// Session is one connection. Its methods may be called from any goroutine.
type Session interface {
	Kind() Kind
	// Protocol is the negotiated application protocol, such as moq-lite-05.
	Protocol() string
	// URL is what was dialled or requested. It is nil for an accepted TLS or QUIC
	// session: those have no request, so the path travels in moq-lite's SETUP.
	URL() *url.URL
	RemoteAddr() net.Addr
	// RTT is the smoothed round-trip time, or 0 if it is unknown.
	RTT() time.Duration
	// Progress reads the counters of the connection under the session.
	Progress() Progress

	// Accept has each stream that the peer opens, or has opened, handed to uni or
	// bidi on a new goroutine. Call it once; it returns at once. A stream outlives
	// its handler, and counts against the peer's limit until it has been read to
	// its end or stopped, and, if bidirectional, closed or reset too.
	Accept(uni func(RecvStream), bidi func(Stream))
	// OpenUni and OpenBidi wait while the peer's limit on streams is reached. The
	// peer learns of a stream when something is first written to it.
	OpenUni(ctx context.Context) (SendStream, error)
	OpenBidi(ctx context.Context) (Stream, error)

	// Hold lets small writes, on any stream, wait to share the packets of what
	// follows. It lasts until the next large write, until anything has to wait, or
	// until Flush, which must follow promptly.
	Hold()
	Flush()
	// Mark follows all that has been written, and passed reports whether the peer has
	// read that far. On QUIC, where a reset takes bytes back, and on QMux draft 00,
	// which has no way to ask, it always has.
	Mark() (passed func() bool)
	// Ping asks for a sign that the peer's process runs, and answered reports whether anything
	// has come from it since. A QUIC server that takes no datagrams cannot be asked, and passes.
	Ping() (answered func() bool)

	// Close ends the session and all its streams, and does not wait for the peer.
	// Data that the peer has not yet read may be lost.
	Close(code Code, reason string)
	// Context is cancelled when the session ends, with a *SessionError as its
	// context.Cause. context.AfterFunc watches it without a goroutine.
	Context() context.Context
}

// SendStream is the sending side of a stream. Writes and Close must
// not overlap one another; Reset and SetWriteDeadline may be called at any time.
//
// Writes wait for flow control and for the network, so a session holds only a
// small fixed amount of unsent data whatever the peer's windows allow. A peer
// that does not read blocks only writers on its own session.
type SendStream interface {
	io.Writer
	// WriteFrames writes head and then frames, and finishes the stream if fin is
	// set. It allocates nothing for each frame and packs everything into as few
	// packets and system calls as it can. The slice and its frames must never change: a relay on
	// QUIC sends from them until the peer has them. After an error the stream can no longer be finished: call Reset.
	WriteFrames(head []byte, frames []media.Frame, fin bool) error
	// WriteConfirmed is WriteFrames without fin that also waits until the peer has
	// those bytes. That costs a round trip, and keeps a later Close from waiting
	// behind them. QMux draft 00 has no way to ask. On QUIC it takes a stream in a
	// series, and does not wait for so few bytes that any line meets the deadline.
	WriteConfirmed(head []byte, frames []media.Frame) error
	// FinishConfirmed is WriteConfirmed and then Close, unless the FIN could miss the
	// deadline behind what other streams have written meanwhile. On QMux that takes
	// a second round trip, for which their large writes wait.
	FinishConfirmed(head []byte, frames []media.Frame) error
	// JoinSeries, before the first write to a unidirectional stream, makes the peer see
	// it finished only after those that joined the series before it, which QMux does
	// anyway. On QUIC only a relay has series. There the stream is also reset with the code late, finished or not, if the
	// peer lacks any of it at its last write deadline.
	JoinSeries(series uint64, late Code)
	// SetWriteDeadline makes current and later writes fail at t with an error that
	// matches os.ErrDeadlineExceeded. The session stays usable. The zero time
	// removes the deadline.
	SetWriteDeadline(t time.Time) error
	// Close finishes the stream cleanly. It does not block.
	Close() error
	// Reset abandons the stream unless it is already finished, and fails writes in
	// progress. It does not block.
	Reset(code Code)
}

// RecvStream is the receiving side of a stream, for one reader at a time. Read
// returns io.EOF only when the peer finished the stream, a *StreamError when it
// was reset or stopped, and a *SessionError when the session ended first.
type RecvStream interface {
	io.Reader
	io.ByteReader
	// WhenReadable calls f once, on a new goroutine, when Read would not block.
	// It lets an idle stream wait without a goroutine. Do not Read until then.
	WhenReadable(f func())
	SetReadDeadline(t time.Time) error
	// Postpone says that the next Read waits for something that may come later on the
	// session. A relay otherwise stops reading a session while a stream's reader lags.
	Postpone()
	// FinishRank is the place of the stream's FIN among those that the session has
	// received, from 1. It is 0 before the FIN. On QUIC it is 0 unless the dialer asked for
	// ranks, and streams that one packet finished share theirs.
	FinishRank() uint64
	// Stop discards what is unread, asks the peer to reset its side, and fails a
	// Read in progress. It may be called at any time, and does not block.
	Stop(code Code)
}

// Ordered is a RecvStream that a relay has accepted.
type Ordered interface {
	// Ordinal is how many streams of its kind the peer had opened before it.
	Ordinal() uint64
}

// Stream is a bidirectional stream. Its sides end independently.
type Stream interface {
	SendStream
	RecvStream
}

// StreamError reports a side of a stream that was reset or stopped.
type StreamError struct {
	Code   Code
	Remote bool // the peer did it
}

func (e *StreamError) Error() string {
	return fmt.Sprintf("stream reset %s with code %d", side(e.Remote), e.Code)
}

// SessionError reports why a session ended. It never matches io.EOF.
type SessionError struct {
	// Lost: nobody called Close. The connection broke, timed out or carried
	// malformed data, and Reason says which.
	Lost   bool
	Remote bool // the peer called Close
	Code   Code
	Reason string
}

func (e *SessionError) Error() string {
	if e.Lost {
		return "session lost: " + e.Reason
	}
	return fmt.Sprintf("session closed %s with code %d: %q", side(e.Remote), e.Code, e.Reason)
}

func side(remote bool) string {
	if remote {
		return "by the peer"
	}
	return "locally"
}

// ErrFinished is returned by a write to a stream that was already finished.
var ErrFinished = errors.New("write to a finished stream")
