package h3

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/quic-go/qpack"
	"golang.org/x/net/http/httpguts"

	"github.com/hitless/hitless/internal/transport/quic/server"
)

var (
	errMalformed = errors.New("a malformed request")
	errTooLarge  = errors.New("a request's fields are too large")
)

func (c *conn) serveBidi(s *server.Stream) {
	kind, err := readNumber(s)
	if err == nil && kind == webBidiStream {
		c.serveWebStream(s, true)
		return
	}
	w := &response{conn: c, stream: s, header: http.Header{}}
	var r *http.Request
	if err == nil {
		_ = s.SetReadDeadline(time.Now().Add(patience))
		r, w.protocol, err = readRequest(s, kind)
		_ = s.SetReadDeadline(time.Time{})
	}
	switch {
	case err == nil:
		r.RemoteAddr, w.bodiless = c.quic.RemoteAddr().String(), r.Method == http.MethodHead
		c.answer(w, r)
	case errors.Is(err, errTooLarge):
		w.WriteHeader(http.StatusRequestHeaderFieldsTooLarge)
		w.finish()
	case errors.Is(err, errMalformed):
		s.Abort(messageError)
	case !c.punish(err):
		s.Abort(requestIncomplete)
	}
}

// answer lets a handler's panic end only its own request, as package http does.
func (c *conn) answer(w *response, r *http.Request) {
	if !c.beginRequest(w.stream.ID()) {
		w.stream.Abort(requestRejected)
		return
	}
	defer c.endRequest()
	ctx, cancel := context.WithCancel(c.base)
	defer cancel()
	w.stream.CancelOnReset(cancel)
	defer w.stream.CancelOnReset(nil)
	defer func() {
		if p := recover(); p != nil {
			if w.stream.Abort(internalError); p != http.ErrAbortHandler { //nolint:errorlint // it is never wrapped
				slog.Error("a panic while serving HTTP/3", "panic", p, "stack", string(debug.Stack()))
			}
		}
	}()
	if c.handler.ServeHTTP(w, r.WithContext(ctx)); !w.upgraded {
		w.finish()
	}
}

// readRequest reads up to the end of the fields, from behind the type of the first frame. Protocol is that of an extended CONNECT.
func readRequest(s reader, kind int64) (r *http.Request, protocol string, err error) {
	length, err := readNumber(s)
	for err = within(err); err == nil && !isKnown(kind); {
		if err = skip(s, length); err == nil {
			kind, length, err = readHeader(s)
		}
	}
	switch {
	case err != nil:
		return nil, "", err
	case kind != headersFrame:
		return nil, "", errUnexpected
	case length > maxHeaders:
		return nil, "", errTooLarge
	}
	block, err := readPayload(s, length)
	if err != nil {
		return nil, "", err
	}
	pseudo, header, err := decodeFields(block)
	if err != nil {
		return nil, "", err
	}
	r, err = newRequest(pseudo, header)
	return r, pseudo[":protocol"], err
}

type reader interface {
	io.Reader
	io.ByteReader
}

var (
	pseudoFields     = []string{":method", ":scheme", ":authority", ":path", ":protocol"}
	connectionFields = []string{"connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade"}
)

// decodeFields makes the checks of RFC 9114, sections 4.2 and 10.3.
func decodeFields(block []byte) (pseudo map[string]string, header http.Header, err error) {
	const perField = 32
	pseudo, header = map[string]string{}, http.Header{}
	for next, size := qpack.NewDecoder().Decode(block), 0; ; {
		f, err := next()
		size += len(f.Name) + len(f.Value) + perField
		_, repeated := pseudo[f.Name]
		switch {
		case err == io.EOF: //nolint:errorlint // only a bare EOF is the end
			return pseudo, header, nil
		case err != nil:
			return nil, nil, &violation{decompressionFailed, "bad QPACK"}
		case size > maxHeaders:
			return nil, nil, errTooLarge
		case !httpguts.ValidHeaderFieldValue(f.Value):
			return nil, nil, errMalformed
		case slices.Contains(pseudoFields, f.Name) && !repeated && len(header) == 0:
			pseudo[f.Name] = f.Value
		case !httpguts.ValidHeaderFieldName(f.Name), f.Name != strings.ToLower(f.Name), slices.Contains(connectionFields, f.Name), f.Name == "te" && f.Value != "trailers":
			return nil, nil, errMalformed
		default:
			header.Add(f.Name, f.Value)
		}
	}
}

func newRequest(pseudo map[string]string, header http.Header) (*http.Request, error) {
	r := &http.Request{
		Method: pseudo[":method"], Host: cmp.Or(pseudo[":authority"], header.Get("Host")), RequestURI: pseudo[":path"],
		Proto: "HTTP/3.0", ProtoMajor: 3, Header: header, Body: http.NoBody,
		TLS: &tls.ConnectionState{Version: tls.VersionTLS13, HandshakeComplete: true, NegotiatedProtocol: ALPN},
	}
	var err error
	r.URL, err = url.ParseRequestURI(r.RequestURI)
	_, extended := pseudo[":protocol"]
	switch {
	case err != nil, r.URL.IsAbs(), pseudo[":scheme"] == "", !httpguts.ValidHeaderFieldName(r.Method), extended != (r.Method == http.MethodConnect):
		return nil, errMalformed
	case r.Host == "", !httpguts.ValidHostHeader(r.Host), r.Host != cmp.Or(header.Get("Host"), r.Host):
		return nil, errMalformed
	}
	if cookies := header["Cookie"]; len(cookies) > 1 {
		header.Set("Cookie", strings.Join(cookies, "; "))
	}
	return r, nil
}
