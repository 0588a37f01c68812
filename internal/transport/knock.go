package transport

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"net"
	"strings"
	"time"

	"github.com/quic-go/quic-go"
)

// A crowd can't afford to dial often, and a QUIC handshake that has no answer ends after some seconds. To repeat it
// would bury a relay that is only swamped. So a viewer knocks: it sends a packet of a version that nobody speaks, which
// any QUIC server answers with no state and no keys. A dial to a relay that is absent then waits for it, as on TCP.

const (
	// firstKnock is late enough that a relay which works hardly gets one.
	firstKnock = 2 * time.Second
	// knockWait is how long each waits for its answer.
	knockWait = time.Second
	// knockVersion is among those reserved to draw a Version Negotiation packet (RFC 9000, section 15).
	knockVersion = 0x0a1a2a3a
)

type knockFirstKey struct{}

// KnockFirst returns a context for a viewer's dial to a relay that has just been silent. On QUIC it begins once a knock
// is answered, since a handshake that has no answer sends eight packets in two seconds.
func KnockFirst(ctx context.Context) context.Context {
	return context.WithValue(ctx, knockFirstKey{}, true)
}

// dialWhenThere calls dial, and once more on the relay's return if that failed while the relay was absent.
func (d *Dialer) dialWhenThere(ctx context.Context, addrs []string, every time.Duration, dial func() (*quic.Conn, error)) (*quic.Conn, error) {
	if ctx.Value(knockFirstKey{}) == nil {
		answered := make(chan bool, 1)
		knock := time.AfterFunc(firstKnock, func() { answered <- d.knock(ctx, addrs) })
		conn, err := dial()
		_, unanswered := errors.AsType[*quic.IdleTimeoutError](err)
		if knock.Stop() || !unanswered || <-answered {
			return conn, err
		}
	}
	for {
		next := time.After(every)
		if d.knock(ctx, addrs) {
			return dial()
		}
		select {
		case <-next: // a knock that could not be sent returns at once
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// knock reports whether any of a relay's addresses answers. The dials of a Dialer share their knocks, which take a socket.
func (d *Dialer) knock(ctx context.Context, addrs []string) bool {
	select {
	case r := <-d.knocks.DoChan(strings.Join(addrs, " "), func() (any, error) { return nil, d.awaitAnswer(addrs) }):
		return r.Err == nil
	case <-ctx.Done():
		return false
	}
}

func (d *Dialer) awaitAnswer(addrs []string) error {
	sock, err := d.openSocket()
	if err != nil {
		return err
	}
	defer sock.Close()
	const leastFirstPacket, longHeader, idAt, idLength = 1200, 0xc0, 6, 8
	packet := make([]byte, leastFirstPacket)
	packet[0], packet[idAt-1] = longHeader, idLength
	binary.BigEndian.PutUint32(packet[1:], knockVersion)
	_, _ = rand.Read(packet[idAt:][:idLength])
	for _, addr := range addrs {
		if to, err := net.ResolveUDPAddr("udp", addr); err == nil {
			_, _ = sock.WriteTo(packet, to) // one that has no route is as good as silent
		}
	}
	_ = sock.SetReadDeadline(time.Now().Add(knockWait))
	_, _, err = sock.ReadFrom(packet)
	return err
}
