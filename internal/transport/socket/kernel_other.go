//go:build !linux

package socket

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/net/ipv4"

	"github.com/hitless/hitless/internal/transport/mux"
)

// Elsewhere than on Linux every write goes through Drain, and the kernel's own
// send buffer is the only limit on unsent data.
type kernel struct {
	opaque
	raw syscall.RawConn
}

// Info is what TCP says of a connection.
type Info struct{}

func newKernel(raw syscall.RawConn) *kernel { return &kernel{raw: raw} }

func (c *Conn) fill() error { return c.fillBlocking() }

// Rest returns at once.
func (*Conn) Rest(time.Time) {}

// RTT is the kernel's smoothed round-trip time, or 0.
func (*Conn) RTT() time.Duration { return 0 }

// SplitsDatagrams is true only on Linux.
const SplitsDatagrams = false

// UDP is a socket for quic-go.
type UDP struct {
	*net.UDPConn
	batches *ipv4.PacketConn
}

// NewUDP wraps c.
func NewUDP(c *net.UDPConn) *UDP { return &UDP{c, ipv4.NewPacketConn(c)} }

// ReadBatch is how quic-go reads.
func (u *UDP) ReadBatch(batch []ipv4.Message, flags int) (int, error) {
	return u.batches.ReadBatch(batch, flags)
}

// EnableGRO does nothing.
func (*UDP) EnableGRO() {}

// Reach cannot tell.
func (c *Conn) Reach() Reach { return Reach{Sent: c.Written(), Acked: c.Written()} }

// Progress reads the kernel's counters.
func (*Conn) Progress() mux.Progress { return mux.Progress{} }

// PreferBBR does nothing: a socket cannot choose here.
func PreferBBR(uintptr) {}

// CheckBBR has nothing to advise.
func CheckBBR() error { return nil }

// ListenSteered binds one socket, since only Linux can steer packets among several.
func ListenSteered(addr string, _, _ int) ([]*net.UDPConn, error) {
	conn, err := net.ListenPacket("udp", addr)
	if err != nil {
		return nil, err
	}
	return []*net.UDPConn{conn.(*net.UDPConn)}, nil
}

// DelayAcks does nothing.
func DelayAcks(uintptr) {}

// Quiet is not known.
func (*Conn) Quiet() time.Duration { return 0 }
