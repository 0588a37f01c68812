package transport

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/hitless/hitless/internal/transport/mux"
	"github.com/hitless/hitless/internal/transport/qmux"
	"github.com/hitless/hitless/internal/transport/socket"
)

const (
	maxHandshakes = 4096 // pending on TCP; udpPlaces scales it for UDP
	// handshakeGrace is how long a handshake is safe from being evicted for a
	// newer one. Without eviction, silent connections could lock everyone out;
	// without the grace, a crowd would evict its own members.
	handshakeGrace = 2 * time.Second
	acceptPause    = 20 * time.Millisecond
	tlsHandshake   = 0x16 // the first byte from a TLS client
)

// tcpServer sorts TCP connections into sessions, peers and HTTP.
type tcpServer struct {
	*Listener
	listener net.Listener
	tls      *tls.Config
	http     *http.Server
	forHTTP  chan net.Conn

	pendingMu sync.Mutex
	pending   list.List // of handshake, oldest first: peers, and clients that have sent no hello
}

// entryKey finds a connection's place in pending, in its handshake's context.
type entryKey struct{}

type handshake struct {
	conn  net.Conn
	began time.Time
}

func serveTCP(l *Listener, listener net.Listener) *tcpServer {
	t := &tcpServer{Listener: l, listener: listener, forHTTP: make(chan net.Conn)}
	t.tls = l.cfg.TLS.Clone()
	t.tls.NextProtos = append(slices.Clone(served), "h2", "http/1.1")
	t.tls.DynamicRecordSizingDisabled = true
	t.tls.GetConfigForClient = t.configFor
	t.http = &http.Server{
		Handler:        http.HandlerFunc(t.serveHTTP),
		ReadTimeout:    handshakeTimeout,
		WriteTimeout:   2 * time.Minute,
		IdleTimeout:    time.Minute,
		MaxHeaderBytes: 32 << 10,
		ErrorLog:       slog.NewLogLogger(l.cfg.Log.Handler(), slog.LevelDebug),
	}
	go t.acceptLoop()
	go func() { _ = t.http.Serve(httpListener{t}) }()
	return t
}

func isMesh(alpn string) bool { return strings.HasPrefix(alpn, MeshALPN) }

// configFor is the only way to a mesh ALPN token, so a connection that
// negotiated one has passed MeshTLS's checks.
func (t *tcpServer) configFor(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	mesh := t.cfg.MeshTLS
	if mesh == nil || !slices.ContainsFunc(hello.SupportedProtos, isMesh) {
		// From here the files and the Door bound it, and both can say why they refuse.
		t.release(hello.Context().Value(entryKey{}).(*list.Element))
		return t.tls, t.screen(hello, shortOfFiles(hello.Conn, terms[purposeOf(hello.SupportedProtos)].files))
	}
	if mesh.GetConfigForClient != nil {
		if conf, err := mesh.GetConfigForClient(hello); conf != nil || err != nil {
			return conf, err
		}
	}
	return mesh, nil
}

func (t *tcpServer) acceptLoop() {
	for t.ctx.Err() == nil {
		if !t.makeRoom() {
			time.Sleep(acceptPause)
			continue
		}
		conn, err := t.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // out of files, most likely
			t.cfg.Log.Warn("cannot accept connections", "error", err)
			time.Sleep(10 * acceptPause)
			continue
		}
		t.pendingMu.Lock()
		entry := t.pending.PushBack(handshake{conn, time.Now()})
		t.pendingMu.Unlock()
		go t.serve(socket.New(conn), entry)
	}
}

// makeRoom reports whether another handshake may begin.
func (t *tcpServer) makeRoom() bool {
	t.pendingMu.Lock()
	defer t.pendingMu.Unlock()
	if t.pending.Len() < maxHandshakes {
		return true
	}
	oldest := t.pending.Front().Value.(handshake)
	if time.Since(oldest.began) < handshakeGrace {
		return false
	}
	t.pending.Remove(t.pending.Front())
	_ = oldest.conn.Close()
	return true
}

// release takes a connection out of pending, if it is still there.
func (t *tcpServer) release(entry *list.Element) {
	t.pendingMu.Lock()
	defer t.pendingMu.Unlock()
	t.pending.Remove(entry)
}

func (t *tcpServer) serve(sock *socket.Conn, entry *list.Element) {
	stop := context.AfterFunc(t.ctx, func() { _ = sock.Close() })
	secure, err := t.handshake(context.WithValue(context.Background(), entryKey{}, entry), sock)
	stop()
	t.release(entry)
	if err != nil || t.ctx.Err() != nil {
		if err != nil && !hungUp(err) {
			t.complain("handshake failed", sock.RemoteAddr().String(), err)
		}
		_ = sock.Close()
		return
	}
	if secure == nil {
		t.passToHTTP(sock)
		return
	}
	switch alpn := secure.ConnectionState().NegotiatedProtocol; {
	case isMesh(alpn):
		t.cfg.OnMesh(secure)
	case slices.Contains(served, alpn):
		info := mux.Info{Over: TLS, Speaks: alpn}
		gather(sock)
		t.admit(qmux.Start(qmux.Config{Info: info, Socket: sock, Conn: secure, Limits: relayLimits}))
	default:
		t.passToHTTP(secure)
	}
}

// hungUp reports whether a client merely left, as health checks do, and clients
// that dialled several relays at once.
func hungUp(err error) bool {
	return slices.ContainsFunc([]error{io.EOF, io.ErrUnexpectedEOF, net.ErrClosed, syscall.ECONNRESET, syscall.EPIPE},
		func(target error) bool { return errors.Is(err, target) })
}

// handshake returns nil for a plaintext connection that may be served.
func (t *tcpServer) handshake(ctx context.Context, sock *socket.Conn) (*tls.Conn, error) {
	_ = sock.SetDeadline(time.Now().Add(handshakeTimeout))
	defer func() { _ = sock.SetDeadline(time.Time{}) }()
	first, err := sock.Peek()
	if err != nil || first != tlsHandshake && t.cfg.Dev {
		return nil, err
	}
	if first != tlsHandshake {
		_, _ = io.WriteString(sock, "HTTP/1.1 400 This relay needs TLS\r\nConnection: close\r\n\r\nThis relay needs TLS: use https:// or wss://.\n")
		return nil, errors.New("the client did not use TLS")
	}
	conn := tls.Server(sock, t.tls)
	return conn, conn.HandshakeContext(ctx) // the deadline bounds it without a goroutine
}

func (t *tcpServer) passToHTTP(conn net.Conn) {
	select {
	case t.forHTTP <- conn:
	case <-t.ctx.Done():
		_ = conn.Close()
	}
}

func (t *tcpServer) serveHTTP(w http.ResponseWriter, r *http.Request) {
	switch {
	case strings.EqualFold(r.Header.Get("Upgrade"), "websocket"):
		s, err := acceptWebSocket(w, r)
		if err != nil {
			t.complain("WebSocket refused", r.RemoteAddr, err)
			return
		}
		t.admit(s)
	case t.cfg.Dev && r.URL.Path == "/certificate.sha256":
		serveFingerprint(w, t.cfg.TLS)
	default:
		t.cfg.Handler.ServeHTTP(w, r)
	}
}

func (t *tcpServer) close() error {
	return errors.Join(t.listener.Close(), t.http.Close())
}

// httpListener feeds the HTTP server the connections that are meant for it.
type httpListener struct{ t *tcpServer }

func (h httpListener) Accept() (net.Conn, error) {
	select {
	case conn := <-h.t.forHTTP:
		return conn, nil
	case <-h.t.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (h httpListener) Close() error   { return nil }
func (h httpListener) Addr() net.Addr { return h.t.listener.Addr() }
