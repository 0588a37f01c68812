package client

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"time"

	"github.com/hitless/hitless/internal/machine"
	"github.com/hitless/hitless/internal/transport"
	"github.com/hitless/hitless/internal/transport/names"
)

// Mesh says how to reach a mesh. Only Relays is required.
type Mesh struct {
	// Relays are URLs such as "tls://relay1.example.com:4443". The scheme picks
	// the transport: tls (QMux on TLS), wss or ws (WebSocket), moql (QUIC) or
	// https (WebTransport). Each address of a name counts as a relay. Names are
	// looked up ahead of need, and the last answer is kept while name servers are down.
	Relays []string
	// InOrder prefers relays in the order listed, and such a viewer is never shed to even
	// a site's load. It is off because a random order spreads clients over the list. Turn
	// it on when the first relay is nearer or cheaper than the rest.
	// journal/site.md has the spreading of viewers that it gives up.
	InOrder bool
	// Token is a JWT that grants the channels in use.
	Token string
	// TLS verifies the relays. Nil means the system's roots. Many clients may
	// share one.
	TLS *tls.Config
	// Dial, if set, opens the TCP connections. It is given names as they are, as a
	// proxy needs, so each then counts as one relay.
	Dial func(ctx context.Context, network, addr string) (net.Conn, error)
	// ListenPacket, if set, opens the UDP socket of each QUIC or WebTransport connection.
	ListenPacket func() (net.PacketConn, error)
	// Sockets, if set, carries the QUIC and WebTransport connections, with its own
	// TLS settings. Otherwise each of them has a UDP socket to itself.
	// Viewers on any transport then share timers and goroutines too. That saves open files and a sixth of
	// their CPU, so set it in a process that holds thousands. It is off because one viewer gains
	// nothing, and its timers fire up to 5 ms late. See journal/load-cost.md.
	Sockets *Sockets
	// BeforeDial, if set, runs before each dial, and may wait until ctx ends. It lets a process with thousands of viewers
	// recover from a stall, and is off because it can only delay one viewer. See journal/stalled-load.md.
	BeforeDial func(ctx context.Context)
	// Logger is told of moves between relays and why. Nil means silence.
	Logger *slog.Logger

	clocks    clocks
	ticket    *transport.Ticket // a viewer's
	names     *names.Book       // nil for the system's
	directory *directory
}

// timerGrain is how late the timers of those who share Sockets may fire.
const timerGrain = 5 * time.Millisecond

// shared returns the timers and the goroutines that a client uses.
func (m *Mesh) shared() (*machine.Timers, *machine.Workers) {
	if m.Sockets == nil {
		return new(machine.Timers), nil
	}
	return m.Sockets.dialer.Timers, m.Sockets.dialer.Workers
}

// Sockets is a few UDP sockets, and timers, for many clients of one process to share.
type Sockets struct{ dialer transport.Dialer }

// NewSockets returns n sockets, which open on first use. conf verifies the relays.
func NewSockets(n int, conf *tls.Config) *Sockets { return NewSocketsOn(nil, n, conf) }

// NewSocketsOn is NewSockets on one of the machine's addresses.
func NewSocketsOn(local net.IP, n int, conf *tls.Config) *Sockets {
	return &Sockets{transport.Dialer{
		TLS: conf, SharedSockets: max(n, 1), SharedAddr: local,
		Timers: machine.YieldingTimers(timerGrain), Workers: new(machine.Workers),
	}}
}

// Close closes the sockets, and so the connections on them.
func (s *Sockets) Close() error {
	s.dialer.Workers.Close()
	return s.dialer.Close()
}

// Errors that end a Publisher, a Watcher or a Subscription. Match them with
// [errors.Is]; the error returned adds the relay's reason.
var (
	// ErrClosed follows Close or Abort.
	ErrClosed = errors.New("closed")
	// ErrRefused means that relays reject the token or the request: for a viewer every listed one that
	// it can reach, and for a publisher three, or all if there are fewer. Until a relay has taken a
	// publisher's token, those that cannot be reached do not count.
	ErrRefused = errors.New("refused")
	// ErrReplaced means that a newer publisher took this source's name.
	ErrReplaced = errors.New("replaced by a newer source of the same name")
	// ErrRenumbered follows the Renumbered signal.
	ErrRenumbered = errors.New("the channel's groups are numbered anew; subscribe again")
)
