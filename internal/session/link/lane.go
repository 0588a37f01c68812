package link

import (
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
	"github.com/hitless/hitless/internal/transport/socket"
)

// The lanes of a link, by index.
const (
	controlLane = iota
	thinLane
	firstWideLane
)

const (
	defaultLanes = 5 // for media: the thin one and four wide ones

	unknownSilence = time.Duration(math.MaxInt64)
)

// A lane is one connection of a link.
type lane struct {
	conn     *tls.Conn
	reader   *wire.Reader
	clock    *clock         // set before any message with a time in it is read
	early    []wire.Message // read during the handshake, and not yet taken
	caughtUp time.Time      // when the reader last emptied the socket
	readAt   time.Duration  // when it last finished with a read
	sock     *socket.Conn   // under conn, if that is one. It is set after the handshake, which must not read ahead of its clock.

	sent, received atomic.Uint64
	padding        atomic.Uint64 // is counted just before it is sent
	listening      atomic.Bool   // the reader is waiting for the peer, not for the Handler
	counted        uint64        // received, at the last tick
}

func newLane(conn *tls.Conn, c *clock) *lane {
	tune(conn.NetConn())
	n := &lane{conn: conn, clock: c, caughtUp: time.Now()}
	n.reader = wire.NewReader(n, func() time.Time { return n.clock.peerEpoch() })
	return n
}

// peer returns the name in the certificate at the other end.
func (n *lane) peer() (string, error) {
	name := auth.PeerName(n.conn.ConnectionState())
	if name == "" || len(name) > media.MaxName {
		return "", errors.New("the certificate names no relay")
	}
	return name, nil
}

// Read counts what the lane's wire.Reader reads.
func (n *lane) Read(p []byte) (int, error) {
	size, err := n.conn.Read(p)
	n.received.Add(uint64(size))
	return size, err
}

// ReadNow implements wire.Prompt.
func (n *lane) ReadNow(p []byte) (size int, err error) {
	if n.sock != nil {
		size, err = n.sock.ReadNow(n.conn, p)
		n.received.Add(uint64(size))
	}
	return size, err
}

func (n *lane) write(p []byte) error {
	var err error
	if sock, ok := n.conn.NetConn().(*socket.Conn); ok {
		err = sock.Send(n.conn, p)
	} else {
		_, err = n.conn.Write(p)
	}
	if err == nil {
		n.sent.Add(uint64(len(p)))
	}
	return err
}

// say writes messages at once. Only one goroutine may write to a lane.
func (n *lane) say(messages ...wire.Message) error {
	var buf []byte
	for _, m := range messages {
		buf = wire.Append(buf, m, n.clock.epoch)
	}
	return n.write(buf)
}

// read returns the next messages.
func (n *lane) read() ([]wire.Message, error) {
	if batch := n.early; len(batch) > 0 {
		n.early = nil
		return batch, nil
	}
	n.listening.Store(true)
	defer n.listening.Store(false)
	return n.reader.Read()
}

// behind returns wire.ReadMark.Behind for the messages just read.
func (n *lane) behind() time.Duration {
	if sock, ok := n.conn.NetConn().(*socket.Conn); !ok || sock.Emptied() {
		n.caughtUp = time.Now()
	}
	return time.Since(n.caughtUp)
}

// expect reads one message of the handshake.
func expect[M wire.Message](n *lane) (want M, err error) {
	batch, err := n.read()
	if err != nil {
		return want, err
	}
	n.early = batch[1:]
	switch m := batch[0].(type) {
	case wire.Goodbye:
		return want, &closeError{Goodbye: m, remote: true}
	case M:
		return m, nil
	default:
		return want, fmt.Errorf("got %T in place of %T", m, want)
	}
}

// activity returns what has come in since the last call.
func (n *lane) activity() laneActivity {
	before := n.counted
	n.counted = n.received.Load()
	return laneActivity{bytes: n.counted - before, busy: !n.listening.Load()}
}

// closeLanes closes the sockets, with no TLS farewell, which could block. Lanes may be nil.
func closeLanes(lanes ...*lane) {
	for _, n := range lanes {
		if n != nil {
			_ = n.conn.NetConn().Close()
		}
	}
}
