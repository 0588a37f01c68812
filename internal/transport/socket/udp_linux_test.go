package socket

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"
)

func listenUDP(t *testing.T, addr string) *UDP {
	t.Helper()
	conn, err := net.ListenPacket("udp", addr)
	if err != nil {
		t.Skip(err) // a machine may have no IPv6
	}
	t.Cleanup(func() { conn.Close() })
	return NewUDP(conn.(*net.UDPConn))
}

// segments asks for a write to be cut into packets of a size.
func segments(size int) []byte {
	control := make([]byte, unix.CmsgSpace(2))
	header := (*unix.Cmsghdr)(unsafe.Pointer(&control[0]))
	header.Level, header.Type = unix.IPPROTO_UDP, unix.UDP_SEGMENT
	header.SetLen(unix.CmsgLen(2))
	binary.NativeEndian.PutUint16(control[unix.CmsgLen(0):], uint16(size))
	return control
}

func TestRunsOfPacketsAreReadOneByOne(t *testing.T) {
	for _, host := range []string{"127.0.0.1:0", "[::1]:0"} {
		to, senders := listenUDP(t, host), []*UDP{listenUDP(t, host), listenUDP(t, host)}
		to.EnableGRO()
		type packet struct {
			data []byte
			from string
		}
		var want []packet
		for i, size := range []int{1, 20_000, 1200, 0, 2400, 30, 1201, 9000, 40, 50} {
			data, from := make([]byte, size), senders[i/2%2]
			_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(data)
			if _, _, err := from.WriteMsgUDP(data, segments(1200), to.LocalAddr().(*net.UDPAddr)); err != nil {
				t.Fatal(err)
			}
			if size == 0 {
				want = append(want, packet{nil, from.LocalAddr().String()})
			}
			for part := range slices.Chunk(data, 1200) {
				want = append(want, packet{part, from.LocalAddr().String()})
			}
		}
		batch := make([]ipv4.Message, 3)
		for i := range batch {
			batch[i].Buffers, batch[i].OOB = [][]byte{make([]byte, 1452)}, make([]byte, 128)
		}
		for len(want) > 0 {
			n, err := to.ReadBatch(batch, 0)
			if err != nil {
				t.Fatal(err)
			}
			for _, m := range batch[:n] {
				if !bytes.Equal(m.Buffers[0][:m.N], want[0].data) || m.Addr.String() != want[0].from {
					t.Fatalf("read %d bytes from %v, want %d from %s", m.N, m.Addr, len(want[0].data), want[0].from)
				}
				want = want[1:]
			}
		}
	}
}

func TestARefusalOfBBRNamesItsRemedy(t *testing.T) {
	for errno, remedy := range map[error]string{unix.ENOENT: "modprobe tcp_bbr", unix.EPERM: "tcp_allowed_congestion_control"} {
		if err := explainBBR(errno); err == nil || !bytes.Contains([]byte(err.Error()), []byte(remedy)) {
			t.Errorf("%v is explained as %v", errno, err)
		}
	}
}
