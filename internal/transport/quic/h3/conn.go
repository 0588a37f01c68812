// Package h3 serves HTTP/3 (RFC 9114) and WebTransport on package server's connections. It never pushes, and
// QPACK has no dynamic table. A connection has one WebTransport session at most, and ends with it.
// Streams that are idle wait with no goroutine.
package h3

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/quic-go/quic-go/quicvarint"

	"github.com/hitless/hitless/internal/transport/mux"
	"github.com/hitless/hitless/internal/transport/quic/packet"
	"github.com/hitless/hitless/internal/transport/quic/server"
)

// ALPN is HTTP/3's token.
const ALPN = "h3"

const (
	// maxHeaders bounds a request's fields, as they are sent and as RFC 9114 counts them. It bounds the client's settings too.
	maxHeaders = 32 << 10
	// patience is how long a client may take over a request's fields, and how long a connection is kept with no request or session.
	patience = 10 * time.Second

	maxFieldsSetting, extendedConnectSetting, datagramSetting = 0x06, 0x08, 0x33
)

// greeting begins the server's control stream.
var greeting = appendFrame([]byte{controlStream}, settingsFrame, packet.Append(nil,
	maxFieldsSetting, maxHeaders, extendedConnectSetting, 1, datagramSetting, 1,
	draft02Setting, 1, maxSessionsSetting, 1, enabledSetting, 1))

// conn is one client's connection.
type conn struct {
	quic    *server.Conn
	base    context.Context
	handler http.Handler

	settled   chan struct{} // closed once the client's settings have come
	datagrams bool          // one of those

	mu         sync.Mutex
	critical   [decoderStream + 1]bool // which of those streams the client has opened
	requests   int
	unanswered int64       // no request has been taken on this stream, or any later
	leaving    bool        // GOAWAY has been sent
	idle       *time.Timer // nil once there is a session
	unwatch    func() bool // calls off what stops that when the connection ends
	session    *session
	early      []webStream // that have come before the session accepts them
}

// Greet sends the server's settings. It is for server.Config's Greet, since a WebTransport client waits for them.
func Greet(c *server.Conn) {
	c.SetCodes(webCodes{})
	now, cancel := context.WithCancel(context.Background())
	cancel()
	control, err := c.OpenUni(now)
	if err != nil {
		c.Abort(streamCreationError, "the client allows no control stream")
		return
	}
	c.Control = control
	_, _ = control.Write(greeting) // it fails only if the connection has
}

// Serve has a handler answer the requests of a connection that has been greeted, and returns at once.
// Their contexts derive from base, which must end with the connection. They have no bodies.
func Serve(base context.Context, quic *server.Conn, handler http.Handler) {
	c := &conn{quic: quic, base: base, handler: handler, settled: make(chan struct{})}
	idle := time.AfterFunc(patience, c.closeIfIdle)
	c.idle, c.unwatch = idle, context.AfterFunc(base, func() { idle.Stop() })
	quic.Accept(func(s mux.RecvStream) { c.serveUni(s.(*server.Stream)) }, func(s mux.Stream) { c.serveBidi(s.(*server.Stream)) })
}

// closeIfIdle is needed since keep-alives would hold a connection for ever. GOAWAY tells the client that it may repeat a request that is on its way.
func (c *conn) closeIfIdle() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.session == nil && c.requests == 0 {
		c.leaving = true
		_, _ = c.quic.Control.Write(appendFrame(nil, goAwayFrame, packet.Append(nil, c.unanswered))) // so few bytes never wait
		time.AfterFunc(linger, func() { c.quic.Abort(noError, "no request and no WebTransport session") })
	}
}

// beginRequest reports whether the request on a stream may be answered.
func (c *conn) beginRequest(stream int64) bool {
	const step = 4 // between the IDs of a client's requests
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.leaving {
		c.requests++
		c.unanswered = max(c.unanswered, stream+step)
	}
	return !c.leaving
}

func (c *conn) endRequest() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.requests--; c.requests == 0 && c.idle != nil && c.base.Err() == nil {
		c.idle.Reset(patience)
	}
}

// punish closes the connection if err is a violation, and reports whether it was.
func (c *conn) punish(err error) bool {
	v, ok := errors.AsType[*violation](err)
	if ok {
		c.quic.Abort(v.code, v.reason)
	}
	return ok
}

func (c *conn) serveUni(s *server.Stream) {
	switch kind, err := readNumber(s); {
	case err == nil && kind == webUniStream:
		c.serveWebStream(s, false)
	case err != nil || kind > decoderStream:
		s.Abort(streamCreationError)
	case kind == pushStream || !c.isFirst(kind):
		c.quic.Abort(streamCreationError, "a stream that a client may not open")
	case kind == controlStream:
		c.follow(s, c.readSettings, readControlFrame)
	case kind == encoderStream:
		s.WhenReadable(func() { c.follow(s, readEncoder, readEncoder) })
	default:
		s.WhenReadable(func() { c.follow(s, readDecoder, readDecoder) })
	}
}

func (c *conn) isFirst(kind int64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	first := !c.critical[kind]
	c.critical[kind] = true
	return first
}

// follow reads from a stream that must never end: once now, and then whenever more has come.
func (c *conn) follow(s *server.Stream, now, later func(reader) error) {
	if err := now(s); err == nil {
		s.WhenReadable(func() { c.follow(s, later, later) })
	} else if _, over := errors.AsType[*mux.SessionError](err); !over && !c.punish(err) {
		c.quic.Abort(closedCriticalStream, "")
	}
}

func (c *conn) readSettings(s reader) error {
	kind, length, err := readHeader(s)
	switch {
	case err != nil:
		return err
	case kind != settingsFrame:
		return &violation{missingSettings, "the settings must come first"}
	case length > maxHeaders:
		return &violation{excessiveLoad, "too many settings"}
	}
	payload, err := readPayload(s, length)
	if err != nil {
		return err
	}
	const firstOfHTTP2, lastOfHTTP2 = 2, 5
	settings := map[int64]int64{}
	for r := bytes.NewReader(payload); r.Len() > 0; {
		id, value, err := readHeader(r)
		if err != nil {
			return err
		}
		_, repeated := settings[id]
		if repeated || id == 0 || id >= firstOfHTTP2 && id <= lastOfHTTP2 || (id == datagramSetting || id == extendedConnectSetting) && value > 1 {
			return &violation{settingsError, "a bad setting"}
		}
		settings[id] = value
	}
	c.datagrams = settings[datagramSetting] == 1
	close(c.settled)
	return nil
}

// readControlFrame has nothing to do with any: those that a client may send are about pushes.
func readControlFrame(s reader) error {
	kind, length, err := readHeader(s)
	switch {
	case err != nil:
		return err
	case !isKnown(kind):
		return skip(s, length)
	case kind == cancelPushFrame:
		return &violation{idError, "nothing was pushed"}
	case kind != goAwayFrame && kind != maxPushIDFrame:
		return errUnexpected
	}
	const longestNumber = 8
	payload, err := readPayload(s, min(length, longestNumber))
	if _, n, bad := quicvarint.Parse(payload); err == nil && (bad != nil || int64(n) != length) {
		return &violation{frameError, "a frame is not just one number"}
	}
	return err
}

// readEncoder allows the one instruction that needs no table.
func readEncoder(s reader) error {
	const setCapacityToZero = 0x20
	b, err := s.ReadByte()
	if err == nil && b != setCapacityToZero {
		return &violation{encoderStreamError, "there is no dynamic table"}
	}
	return err
}

func readDecoder(s reader) error {
	_, err := s.Read(make([]byte, 512))
	return err
}
