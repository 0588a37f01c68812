package transport

import (
	"bytes"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"hash"
	"net"

	"github.com/quic-go/quic-go"
	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
	"golang.org/x/time/rate"

	"github.com/hitless/hitless/internal/transport/socket"
)

const (
	// A connection ID is the mark of one life of a listener, and then random bytes,
	// the first of which picks the socket.
	markSize, idSize = 2, 8
	// These bits of its first byte mark a packet of an established connection.
	headerForm, shortHeader = 0xc0, 0x40
	// The sizes of a stateless reset (RFC 9000, section 10.3).
	tokenSize, leastReset, mostReset = 16, 21, 43
	// resetRate is how many are sent a second. It tells a full relay's viewers in one round
	// of their keep-alives, and keeps a flood of junk from slowing the sockets' readers.
	resetRate = 25_000
)

// sentry sees a socket's packets before quic-go does, and tells the clients of a listener's earlier life that their
// connections are gone. A crash sends nothing on UDP, so they would wait for a timeout.
//
// quic-go answers only packets of over 42 bytes, and a viewer that hears nothing sends only
// keep-alives, which are smaller. So packets for another life are answered here.
type sentry struct {
	connectionIDs
	key    quic.StatelessResetKey
	tokens hash.Hash // as quic-go derives those that it gives to clients
	limit  *rate.Limiter

	doorman doorman
}

// newSentries keys resets by the sockets' address too: a process that is started beside
// another with the same secret must not hand out the tokens of the other's connections.
func newSentries(conns []net.PacketConn, secret []byte, door doorman) (all []*sentry) {
	shared := sentry{limit: rate.NewLimiter(resetRate, resetRate)}
	_, _ = rand.Read(shared.mark[:])
	if secret == nil {
		secret = []byte(rand.Text())
	}
	derive := hmac.New(sha256.New, secret)
	derive.Write([]byte(conns[0].LocalAddr().String()))
	shared.key = quic.StatelessResetKey(derive.Sum(nil))
	for i := range conns {
		r := shared
		r.index, r.sockets = byte(i), byte(len(conns))
		r.tokens = hmac.New(sha256.New, r.key[:])
		r.doorman = door
		r.doorman.opens = rate.NewLimiter(openRate, openRate/10)
		all = append(all, &r)
	}
	return all
}

// connectionIDs makes the connection IDs that lead to one socket of several.
type connectionIDs struct {
	mark           [markSize]byte
	index, sockets byte
}

func (connectionIDs) ConnectionIDLen() int { return idSize }

func (c connectionIDs) GenerateConnectionID() (quic.ConnectionID, error) {
	var id [idSize]byte
	_, _ = rand.Read(id[copy(id[:], c.mark[:]):])
	id[markSize] += c.index - id[markSize]%c.sockets
	return quic.ConnectionIDFromBytes(id[:]), nil
}

// screen reports whether quic-go may see a packet, and returns any answer to it.
func (s *sentry) screen(p []byte, from net.Addr) (pass bool, answer []byte) {
	if refused, answer := s.refuseEarly(p, from); refused {
		return false, answer
	}
	switch {
	case len(p) <= leastReset || p[0]&headerForm != shortHeader:
		return true, nil
	case !bytes.HasPrefix(p[1:], s.mark[:]):
		return false, s.reset(p)
	}
	// If a network card has joined it to another socket's packets, quic-go would reset a live connection.
	return p[1+markSize]%s.sockets == s.index, nil
}

// reset answers p with a shorter packet, so it neither amplifies nor loops.
func (s *sentry) reset(p []byte) []byte {
	if !s.limit.Allow() {
		return nil
	}
	reset := make([]byte, min(len(p)-1, mostReset))
	_, _ = rand.Read(reset)
	reset[0] = reset[0]&^headerForm | shortHeader
	s.tokens.Reset()
	s.tokens.Write(p[1:][:idSize])
	copy(reset[len(reset)-tokenSize:], s.tokens.Sum(nil))
	return reset
}

// guard returns conn with s before it.
func (s *sentry) guard(conn net.PacketConn) net.PacketConn {
	if udp, ok := conn.(*net.UDPConn); ok {
		return &guardedSocket{socket.NewUDP(udp), s}
	}
	return &guardedConn{conn, s}
}

// guardedSocket is one of the kernel's, which quic-go reads in batches.
type guardedSocket struct {
	*socket.UDP
	*sentry
}

// ReadBatch gives a packet that may not pass as an empty one.
func (g *guardedSocket) ReadBatch(batch []ipv4.Message, flags int) (int, error) {
	n, err := g.UDP.ReadBatch(batch, flags)
	for i := range max(n, 0) {
		m := &batch[i]
		pass, answer := g.screen(m.Buffers[0][:m.N], m.Addr)
		if !pass {
			m.N = 0
		}
		if answer != nil {
			_, _, _ = g.WriteMsgUDP(answer, replySource(m.OOB[:m.NN]), m.Addr.(*net.UDPAddr))
		}
	}
	return n, err
}

// guardedConn is any other net.PacketConn.
type guardedConn struct {
	net.PacketConn
	*sentry
}

func (g *guardedConn) ReadFrom(p []byte) (int, net.Addr, error) {
	for {
		n, from, err := g.PacketConn.ReadFrom(p)
		if err != nil {
			return 0, nil, err
		}
		pass, answer := g.screen(p[:n], from)
		if pass {
			return n, from, nil
		}
		if answer != nil {
			_, _ = g.WriteTo(answer, from)
		}
	}
}

// replySource makes a reply leave from the address that a packet came to, which on a
// socket that is bound to all of a machine's need not be the kernel's choice.
func replySource(received []byte) []byte {
	if v4 := new(ipv4.ControlMessage); v4.Parse(received) == nil && v4.Dst != nil {
		return (&ipv4.ControlMessage{Src: v4.Dst}).Marshal()
	}
	if v6 := new(ipv6.ControlMessage); v6.Parse(received) == nil && v6.Dst != nil {
		return (&ipv6.ControlMessage{Src: v6.Dst}).Marshal()
	}
	return nil
}
