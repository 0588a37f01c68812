package h3

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/dunglas/httpsfv"

	"github.com/hitless/hitless/internal/transport/mux"
	"github.com/hitless/hitless/internal/transport/quic/packet"
	"github.com/hitless/hitless/internal/transport/quic/server"
)

// These are from draft-ietf-webtrans-http3. Its drafts differ in the setting that offers it. With one
// session to a connection, none of them has flow control beside QUIC's.
const (
	draft02Setting, maxSessionsSetting, enabledSetting = 0x2b603742, 0x14e9cd29, 0x2c7cf000

	webUniStream, webBidiStream = 0x54, 0x41
	streamRejected, sessionGone = 0x3994bd84, 0x170d7b68
	firstWebCode, lastWebCode   = 0x52e4a40fa8db, 0x52e5ac983162
	// After so many codes comes one that HTTP/3 reserves.
	codesInARow = 0x1e
)

// webCodes puts a session's codes in the range that HTTP/3 has for them. Any other reads as 0.
type webCodes struct{}

func (webCodes) ToWire(code mux.Code) int64 {
	return firstWebCode + int64(code) + int64(code)/codesInARow
}

func (webCodes) FromWire(code int64) mux.Code {
	if code < firstWebCode || code > lastWebCode {
		return 0
	}
	code -= firstWebCode
	return mux.Code(code - code/(codesInARow+1))
}

func (webCodes) EndsSession(code int64) bool { return code == sessionGone }

// session is a WebTransport session.
type session struct {
	*server.Conn
	conn     *conn
	url      *url.URL
	protocol string
	request  *server.Stream
	body     capsules
	// These begin the streams that the server opens.
	uniHeader, bidiHeader []byte

	// These are under conn's lock.
	accepting bool
	onUni     func(mux.RecvStream)
	onBidi    func(mux.Stream)
}

// webStream is a stream whose header has named a session.
type webStream struct {
	*server.Stream
	session       int64
	bidirectional bool
}

// IsWebTransport reports whether a request of this package's asks for a session.
func IsWebTransport(w http.ResponseWriter) bool {
	protocol := w.(*response).protocol
	return protocol == "webtransport" || protocol == "webtransport-h3"
}

// Upgrade answers such a request with a session, which speaks the first of the client's protocols that is among these.
// If it fails, the request has yet to be answered.
func Upgrade(writer http.ResponseWriter, r *http.Request, protocols []string) (mux.Session, error) {
	w := writer.(*response)
	c, id := w.conn, w.stream.ID()
	s := &session{
		Conn: c.quic, conn: c, url: r.URL, protocol: choose(r.Header, protocols), request: w.stream, body: capsules{stream: w.stream},
		uniHeader: packet.Append(nil, webUniStream, id), bidiHeader: packet.Append(nil, webBidiStream, id),
	}
	if s.protocol == "" {
		return nil, errors.New("no protocol in common")
	}
	if err := c.begin(r.Context(), s); err != nil {
		return nil, err
	}
	chosen, _ := httpsfv.Marshal(httpsfv.NewItem(s.protocol)) // it was read as such an item
	w.header.Set("WT-Protocol", chosen)
	w.upgraded = true
	_ = w.FlushError() // a request that has been reset ends the session as it is read
	w.stream.WhenReadable(s.readCapsule)
	return s, nil
}

// choose returns "" if there is none in common. Firefox names none before version 155.
func choose(h http.Header, protocols []string) string {
	offered, _ := httpsfv.UnmarshalList(h.Values("WT-Available-Protocols"))
	for _, member := range offered {
		item, _ := member.(httpsfv.Item)
		if name, _ := item.Value.(string); slices.Contains(protocols, name) {
			return name
		}
	}
	return ""
}

func (c *conn) begin(ctx context.Context, s *session) error {
	select {
	case <-c.settled:
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(patience):
		return errors.New("the client has sent no settings")
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case !c.datagrams:
		return errors.New("the client's settings lack HTTP datagrams")
	case c.session != nil:
		return errors.New("the connection already has a session")
	}
	c.idle.Stop()
	c.unwatch()
	c.session, c.idle, c.unwatch = s, nil, nil
	return nil
}

func (c *conn) serveWebStream(stream *server.Stream, bidirectional bool) {
	id, err := readNumber(stream)
	if err != nil {
		stream.Abort(streamRejected)
		return
	}
	if id%4 != 0 {
		c.quic.Abort(idError, "no request has that ID")
		return
	}
	w := webStream{stream, id, bidirectional}
	c.mu.Lock()
	s := c.session
	accepting, room := s != nil && s.accepting, len(c.early) < maxEarly
	if !accepting && room {
		c.early = append(c.early, w)
		c.quic.Account().Add(earlyCost)
	}
	if c.mu.Unlock(); accepting {
		s.handOver(w)
	} else if !room {
		stream.Abort(streamRejected)
	}
}

// maxEarly is more streams than a client may have open. Only those that have ended could add up to it.
const maxEarly = 1024

// earlyCost is what such a stream holds. QUIC stops counting it once it has ended.
const earlyCost = 1 << 10

func (s *session) handOver(w webStream) {
	switch {
	case w.session != s.request.ID():
		w.Abort(streamRejected)
	case w.bidirectional:
		s.onBidi(w.Stream)
	default:
		s.onUni(w.Stream)
	}
}

func (*session) Kind() mux.Kind     { return mux.WebTransport }
func (s *session) Protocol() string { return s.protocol }
func (s *session) URL() *url.URL    { return s.url }

func (s *session) Accept(uni func(mux.RecvStream), bidi func(mux.Stream)) {
	c := s.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	s.accepting, s.onUni, s.onBidi = true, uni, bidi
	for _, w := range c.early {
		go s.handOver(w)
	}
	c.quic.Account().Add(-earlyCost * int64(len(c.early)))
	c.early = nil
}

func (s *session) OpenUni(ctx context.Context) (mux.SendStream, error) {
	return s.Open(ctx, false, s.uniHeader)
}

func (s *session) OpenBidi(ctx context.Context) (mux.Stream, error) {
	return s.Open(ctx, true, s.bidiHeader)
}
