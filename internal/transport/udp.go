package transport

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"math/bits"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dunglas/httpsfv"
	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/http3"
	"github.com/quic-go/webtransport-go"

	"github.com/hitless/hitless/internal/transport/ledger"
	"github.com/hitless/hitless/internal/transport/mux"
	"github.com/hitless/hitless/internal/transport/qmux"
	"github.com/hitless/hitless/internal/transport/quicmux"
)

// QUICIdle is the idle timeout that a relay asks for. Until a dead relay is restarted, a stock client
// notices only by that. This is the shortest whose keep-alives, at half of it, are not needed between 2 s groups.
const QUICIdle = 5 * time.Second

const (
	quicKeepAlive = 2300 * time.Millisecond
	// acceptors is how many goroutines wait for connections. The library refuses
	// a connection when 32 are waiting to be accepted, which a busy relay reaches
	// before one goroutine gets its turn; each waiting goroutine is one more place.
	acceptors = 256
	// udpFactor scales the limits on handshakes, which on UDP count those that the
	// client has given up as well, until they time out.
	udpFactor = 2
	// maxRequests is how many bidirectional streams a client may have open: a session's 256, a track request for each, and some to refuse.
	maxRequests = 576
	// Until it is trusted as a source, a client may have only so many unread bytes and unidirectional streams.
	narrowWindow, narrowStreams = 64 << 10, 32
	// quicCost is what a connection holds with its TLS, its goroutines and a session.
	quicCost = 100 << 10
)

func quicConfig(limits qmux.Limits) *quic.Config {
	return &quic.Config{
		HandshakeIdleTimeout: handshakeTimeout / 2,
		MaxIdleTimeout:       QUICIdle,
		// Windows start large, because a whole group is sent in one burst.
		InitialStreamReceiveWindow:     limits.Stream,
		MaxStreamReceiveWindow:         limits.Stream,
		InitialConnectionReceiveWindow: limits.Session,
		MaxConnectionReceiveWindow:     limits.Session,
		MaxIncomingStreams:             int64(limits.Streams),
		MaxIncomingUniStreams:          int64(limits.Streams),
		KeepAlivePeriod:                quicKeepAlive,
		// WebTransport requires these three.
		EnableDatagrams:                  true,
		EnableStreamResetPartialDelivery: true,
		RequireStreamCreditRelease:       true,
	}
}

// udpServer sorts QUIC connections into raw sessions and WebTransport.
type udpServer struct {
	*Listener
	transports []*quic.Transport // one for each socket
	web        *webtransport.Server
	handshakes atomic.Int64
	// unheard is those of the handshakes that wait for the relay, to read their first packet or for their turn. Past its limit the newest
	// is refused, or a crowd would lose those about to be served. One that waits for its client is a stranger in the ledger.
	unheard    atomic.Int64
	maxUnheard int64
	listening  chan struct{} // closed once the listeners report to follow, or have failed
}

// arrival follows a QUIC connection, in its context, until it has a session.
type arrival struct {
	heard, handshakeOver func()
	account              *ledger.Account
	conn                 *quic.Conn
	hasSession           atomic.Bool
}

type arrivalKey struct{}

func arrivalOf(ctx context.Context) *arrival { return ctx.Value(arrivalKey{}).(*arrival) }

// udpSockets is how many sockets share the port. Each has one goroutine that reads its packets
// and one that starts its connections, and these keep up with what four cores can send.
// It is a power of two, so that the values of a byte divide evenly among them.
func udpSockets() int { return min(1<<bits.Len(uint(runtime.GOMAXPROCS(0)-1)/4), 16) }

// serveUDP returns a server to close even if it fails.
func serveUDP(l *Listener, conns []net.PacketConn) (*udpServer, error) {
	u := &udpServer{Listener: l, maxUnheard: l.cfg.Ledger.Fit(1.0/4, quicCost, udpFactor*maxHandshakes), listening: make(chan struct{})}
	defer close(u.listening)
	var tokenKey quic.TokenGeneratorKey // shared, since a returning client may meet any socket
	_, _ = rand.Read(tokenKey[:])
	parked := new(parkers)
	for i, s := range newSentries(conns, l.cfg.RestartSecret, doorman{turnAway: l.cfg.TurnAway, reason: l.refusalText, parkers: parked}) {
		u.transports = append(u.transports, &quic.Transport{
			Conn: s.guard(conns[i]), StatelessResetKey: &s.key, TokenGeneratorKey: &tokenKey,
			ConnectionIDGenerator: s.connectionIDs,
			ConnContext:           u.arrive,
			// Under load a client proves its address first, so that forged packets
			// cannot use up the handshakes.
			VerifySourceAddress: func(net.Addr) bool { return u.handshakes.Load() > u.maxUnheard/4 },
		})
	}
	u.web = &webtransport.Server{
		H3:                   &http3.Server{Handler: http.HandlerFunc(u.upgrade), MaxHeaderBytes: 16 << 10},
		ApplicationProtocols: served,
		CheckOrigin:          func(*http.Request) bool { return true }, // as for WebSocket
	}
	conf := l.cfg.TLS.Clone()
	conf.NextProtos = append(slices.Clone(served), http3.NextProtoH3)
	conf.GetConfigForClient = func(hello *tls.ClientHelloInfo) (_ *tls.Config, err error) {
		crowded := u.unheard.Add(1) > u.maxUnheard*policies[purposeOf(hello.SupportedProtos)].maxWaiting/maxHandshakes
		defer u.unheard.Add(-1)
		arrivalOf(hello.Context()).account.Aside(func() { err = l.screen(hello, crowded) })
		return nil, err
	}
	limits := quicConfig(relayLimits)
	limits.MaxIncomingStreams = maxRequests
	if l.cfg.Ledger != nil {
		limits.InitialConnectionReceiveWindow, limits.MaxConnectionReceiveWindow, limits.MaxIncomingUniStreams = narrowWindow, narrowWindow, narrowStreams
	}
	parked.configure(limits)
	for _, t := range u.transports {
		// Early, so that HTTP/3's settings, which a WebTransport client waits for, go with
		// the handshake. No 0-RTT is allowed, so nothing is read before it is complete.
		listener, err := t.ListenEarly(conf, limits)
		if err != nil {
			return u, err
		}
		quicmux.OnConn(listener, u.follow)
		for range acceptors / len(conns) {
			go u.accept(listener)
		}
	}
	return u, nil
}

func (u *udpServer) accept(listener *quic.EarlyListener) {
	for {
		conn, err := listener.Accept(context.Background())
		if err != nil {
			return
		}
		go u.serve(conn)
	}
}

func (u *udpServer) arrive(ctx context.Context, _ *quic.ClientInfo) (context.Context, error) {
	<-u.listening
	if u.unheard.Load() >= u.maxUnheard {
		u.cfg.OnRefusal()
		return nil, errors.New("too many handshakes in progress")
	}
	u.handshakes.Add(1)
	u.unheard.Add(1)
	a := &arrival{heard: sync.OnceFunc(func() { u.unheard.Add(-1) }), handshakeOver: sync.OnceFunc(func() { u.handshakes.Add(-1) })}
	context.AfterFunc(ctx, func() { a.heard(); a.handshakeOver() })
	return context.WithValue(ctx, arrivalKey{}, a), nil
}

// follow gives a connection an account from its first packet on.
func (u *udpServer) follow(conn *quic.Conn) {
	a := arrivalOf(conn.Context())
	quicmux.CountPackets(conn, func() *ledger.Account {
		a.account = u.cfg.Ledger.Open(quicCost, func() { _ = conn.CloseWithError(quic.ApplicationErrorCode(http3.ErrCodeExcessiveLoad), "") })
		context.AfterFunc(conn.Context(), a.account.Close)
		quicmux.Count(conn, a.account)
		a.heard()
		return a.account
	})
}

func (u *udpServer) serve(conn *quic.Conn) {
	a := arrivalOf(conn.Context())
	alpn := conn.ConnectionState().TLS.NegotiatedProtocol
	if alpn == http3.NextProtoH3 {
		a.conn = conn
		go u.serveWeb(a)
	}
	select {
	case <-conn.Context().Done():
	case <-conn.HandshakeComplete():
		a.handshakeOver()
		if alpn != http3.NextProtoH3 {
			u.admit(quicmux.Raw(conn, mux.Info{Over: QUIC, Speaks: alpn, Held: a.account}, gatherFor))
		}
	}
}

func (u *udpServer) serveWeb(a *arrival) {
	conn := a.conn
	// Keep-alives would hold a connection that never asks for a session for ever.
	limit := time.AfterFunc(handshakeTimeout, func() {
		if !a.hasSession.Load() {
			_ = conn.CloseWithError(quicmux.H3NoError, "no WebTransport session")
		}
	})
	defer limit.Stop()
	_ = u.web.ServeQUICConn(conn)
}

func (u *udpServer) upgrade(w http.ResponseWriter, r *http.Request) {
	// A browser that is let in and then closed has given up its WebSocket attempt by then. One that is refused has not.
	if !offersLite(r.Header) {
		u.complain("WebTransport refused", r.RemoteAddr, errors.New("no protocol in common"))
		http.Error(w, "HTTP/3 is served here only for WebTransport, with "+strings.Join(served, " or "), http.StatusBadRequest)
		return
	}
	wt, err := u.web.Upgrade(w, r)
	if err != nil {
		u.complain("WebTransport refused", r.RemoteAddr, err)
		http.Error(w, "HTTP/3 is served here only for WebTransport", http.StatusBadRequest)
		return
	}
	a := arrivalOf(r.Context())
	protocol := wt.SessionState().ApplicationProtocol
	a.hasSession.Store(true)
	u.admit(quicmux.Web(a.conn, wt, w.(http3.HTTPStreamer).HTTPStream(), mux.Info{Over: WebTransport, Speaks: protocol, Request: r.URL, Held: a.account}))
}

// offersLite reports whether a WebTransport request names a protocol that is served. Firefox names none before version 155.
func offersLite(h http.Header) bool {
	offered, _ := httpsfv.UnmarshalList(h.Values("WT-Available-Protocols"))
	return slices.ContainsFunc(offered, func(m httpsfv.Member) bool {
		item, _ := m.(httpsfv.Item)
		name, _ := item.Value.(string)
		return slices.Contains(served, name)
	})
}

func (u *udpServer) close() error {
	err := u.web.Close()
	for _, t := range u.transports {
		err = errors.Join(err, t.Close(), t.Conn.Close())
	}
	return err
}
