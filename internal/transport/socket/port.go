package socket

import (
	"net"
	"net/netip"
	"slices"
	"time"
)

// maxDatagram is the most that a Port receives in one datagram. Any more is cut off.
const maxDatagram = 1536

// Datagram is what a Port receives or sends.
type Datagram struct {
	Bytes  []byte
	Remote netip.AddrPort
	// Local is set only if the socket is bound to all of the machine's addresses. An answer must leave from it.
	Local netip.Addr
	ECN   uint8
}

// Port is a server's UDP socket.
type Port interface {
	// Receive returns the datagrams that have come, and whether more may be waiting. They last until its next call.
	// If there are none it waits, until the deadline. On a busy socket it may be 2 ms late for either.
	Receive() (in []Datagram, more bool, err error)
	SetReadDeadline(t time.Time) error
	// Send sends d's bytes as datagrams of one size, but for the last. What cannot be sent is lost. Any number of goroutines may call it.
	Send(d Datagram, size int)
	// Close makes Receive fail with net.ErrClosed.
	Close() error
}

// plainPort makes do with any net.PacketConn.
type plainPort struct {
	net.PacketConn
	in     [1]Datagram
	buffer [maxDatagram]byte
}

func (p *plainPort) Receive() ([]Datagram, bool, error) {
	n, from, err := p.ReadFrom(p.buffer[:])
	if err != nil {
		return nil, false, err
	}
	p.in[0] = Datagram{Bytes: p.buffer[:n], Remote: from.(*net.UDPAddr).AddrPort()}
	return p.in[:], false, nil
}

func (p *plainPort) Send(d Datagram, size int) {
	to := net.UDPAddrFromAddrPort(d.Remote)
	for datagram := range slices.Chunk(d.Bytes, size) {
		_, _ = p.WriteTo(datagram, to)
	}
}
