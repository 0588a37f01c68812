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

// resetter is a socket that tells the clients of a listener's earlier life that their
// connections are gone. A crash sends nothing on UDP, so they would wait for a timeout.
//
// quic-go answers only packets of over 42 bytes, and a viewer that hears nothing sends only
// keep-alives, which are smaller. So packets for another life are answered here.
type resetter struct {
	*socket.UDP
	connectionIDs
	key    quic.StatelessResetKey
	tokens hash.Hash // as quic-go derives those that it gives to clients
	limit  *rate.Limiter

	doorman doorman
}

// newResetters keys resets by the sockets' address too: a process that is started beside
// another with the same secret must not hand out the tokens of the other's connections.
func newResetters(conns []*net.UDPConn, secret []byte, door doorman) (all []*resetter) {
	shared := resetter{limit: rate.NewLimiter(resetRate, resetRate)}
	_, _ = rand.Read(shared.mark[:])
	if secret == nil {
		secret = []byte(rand.Text())
	}
	derive := hmac.New(sha256.New, secret)
	derive.Write([]byte(conns[0].LocalAddr().String()))
	shared.key = quic.StatelessResetKey(derive.Sum(nil))
	for i, conn := range conns {
		r := shared
		r.index, r.sockets = byte(i), byte(len(conns))
		r.UDP, r.tokens = socket.NewUDP(conn), hmac.New(sha256.New, r.key[:])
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

// ReadBatch is how quic-go reads. It gets a packet for another life or socket, or one that has been refused, as an empty one.
func (r *resetter) ReadBatch(batch []ipv4.Message, flags int) (int, error) {
	n, err := r.UDP.ReadBatch(batch, flags)
	for i := range max(n, 0) {
		m := &batch[i]
		switch p := m.Buffers[0][:m.N]; {
		case r.refuseEarly(p, m):
			m.N = 0
		case len(p) <= leastReset || p[0]&headerForm != shortHeader:
		case !bytes.HasPrefix(p[1:], r.mark[:]):
			m.N = 0
			r.reset(p, m)
		case p[1+markSize]%r.sockets != r.index:
			m.N = 0 // a network card joined it to another's, and quic-go would reset a live connection
		}
	}
	return n, err
}

// reset answers packet p of m with a shorter one, so it neither amplifies nor loops.
func (r *resetter) reset(p []byte, m *ipv4.Message) {
	if !r.limit.Allow() {
		return
	}
	reset := make([]byte, min(len(p)-1, mostReset))
	_, _ = rand.Read(reset)
	reset[0] = reset[0]&^headerForm | shortHeader
	r.tokens.Reset()
	r.tokens.Write(p[1:][:idSize])
	copy(reset[len(reset)-tokenSize:], r.tokens.Sum(nil))
	_, _, _ = r.WriteMsgUDP(reset, replySource(m.OOB[:m.NN]), m.Addr.(*net.UDPAddr))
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
