// Package transport connects a relay with its sources and viewers. A Session
// behaves the same over QMux on TLS, QMux on WebSocket, raw QUIC and
// WebTransport, and one port number serves all four, HTTP and the mesh.
package transport

import "github.com/hitless/hitless/internal/transport/mux"

// The application protocols that a session can negotiate.
const (
	Lite05 = "moq-lite-05"
	Lite04 = "moq-lite-04"
)

// served lists the protocols that a listener accepts, best first.
var served = []string{Lite05, Lite04}

// MeshALPN begins every ALPN token of the protocol between relays.
const MeshALPN = "hitless-mesh"

// Sessions, streams and their errors are documented in package mux.
type (
	// Session is one connection.
	Session = mux.Session
	// SendStream is the sending side of a stream.
	SendStream = mux.SendStream
	// RecvStream is the receiving side of a stream.
	RecvStream = mux.RecvStream
	// Stream is a bidirectional stream.
	Stream = mux.Stream
	// Progress tells whether the network answers what a session sends.
	Progress = mux.Progress
	// Kind names what a session runs over.
	Kind = mux.Kind
	// Code is an application's reason for ending a stream or session.
	Code = mux.Code
	// StreamError reports a side of a stream that was reset or stopped.
	StreamError = mux.StreamError
	// SessionError reports why a session ended.
	SessionError = mux.SessionError
)

// The kinds of session.
const (
	TLS          = mux.TLS
	WebSocket    = mux.WebSocket
	QUIC         = mux.QUIC
	WebTransport = mux.WebTransport
)

// ErrFinished is returned by a write to a stream that was already finished.
var ErrFinished = mux.ErrFinished
