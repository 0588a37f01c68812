package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hitless/hitless/internal/cores"
	"github.com/hitless/hitless/internal/transport/mux"
	"github.com/hitless/hitless/internal/transport/qmux"
	"github.com/hitless/hitless/internal/transport/socket"
)

const (
	maxHandshakes = 4096 // of each kind that is pending on TCP; udpFactor scales it for UDP
	acceptPause   = 20 * time.Millisecond
	tlsHandshake  = 0x16 // the first byte from a TLS client

	// requestCost is the most that an HTTP request in progress holds: its headers, a stack and a buffer.
	requestCost = 128 << 10
	// tailTimeout is how long a client has to take what a handler left in the buffer, such as a refusal.
	tailTimeout = 5 * time.Second
)

// tcpServer sorts TCP connections into sessions, peers and HTTP.
type tcpServer struct {
	*Listener
	listener net.Listener
	tls      *tls.Config
	http     *http.Server
	forHTTP  chan net.Conn
	requests atomic.Int64 // how many more may be in progress

	// Those who have sent no hello are apart from would-be peers, and cannot push them out.
	silent, peers pending
}

// caller follows a TCP connection, in its context, through its handshake.
type caller struct {
	leave func() // takes it out of the pending that it is in
}

type callerKey struct{}

func serveTCP(l *Listener, listener net.Listener) *tcpServer {
	t := &tcpServer{Listener: l, listener: listener, forHTTP: make(chan net.Conn)}
	t.requests.Store(cores.Memory() / 4 / requestCost)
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
		HTTP2:          &http.HTTP2Config{MaxConcurrentStreams: 16, MaxReceiveBufferPerConnection: 64 << 10},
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
	c := hello.Context().Value(callerKey{}).(*caller)
	c.leave()
	mesh := t.cfg.MeshTLS
	if mesh == nil || !slices.ContainsFunc(hello.SupportedProtos, isMesh) {
		// From here the files and the HandshakeQueue bound it, and both can say why they refuse.
		return t.tls, t.screen(hello, shortOfFiles(hello.Conn, policies[purposeOf(hello.SupportedProtos)].files))
	}
	if !t.peers.makeRoom() {
		return nil, errors.New("too many peers' handshakes are in progress")
	}
	c.leave = t.peers.add(hello.Conn)
	if mesh.GetConfigForClient != nil {
		if conf, err := mesh.GetConfigForClient(hello); conf != nil || err != nil {
			return conf, err
		}
	}
	return mesh, nil
}

func (t *tcpServer) acceptLoop() {
	for t.ctx.Err() == nil {
		if !t.silent.makeRoom() {
			time.Sleep(acceptPause)
			continue
		}
		conn, err := t.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // out of files, most likely
			if !t.silent.evict() && !t.peers.evict() {
				// Those just accepted give their files back as soon as their hellos are read. A longer
				// pause leaves peers and sources in the kernel's queue, behind a crowd that keeps asking.
				if t.complaints.Allow() {
					t.cfg.Log.Warn("cannot accept connections", "error", err)
				}
				time.Sleep(time.Millisecond)
			}
			continue
		}
		go t.serve(socket.New(conn), &caller{t.silent.add(conn)})
	}
}

func (t *tcpServer) serve(sock *socket.Conn, c *caller) {
	stop := context.AfterFunc(t.ctx, func() { _ = sock.Close() })
	secure, err := t.handshake(context.WithValue(context.Background(), callerKey{}, c), sock)
	stop()
	c.leave()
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
		t.serveRequest(w, r)
	}
}

// serveRequest counts a request until its answer has left, since a client may take none of it.
func (t *tcpServer) serveRequest(w http.ResponseWriter, r *http.Request) {
	defer t.requests.Add(1)
	if t.requests.Add(-1) < 0 {
		panic(http.ErrAbortHandler) // any answer could be left waiting too
	}
	t.cfg.Handler.ServeHTTP(w, r)
	if r.ProtoMajor == 2 {
		answer := http.NewResponseController(w)
		_ = answer.SetWriteDeadline(time.Now().Add(tailTimeout))
		_ = answer.Flush()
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
