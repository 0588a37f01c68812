package socket

import (
	"context"
	"errors"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// ListenSteered binds n UDP sockets to addr. The kernel gives the last one the first packets of QUIC clients, which it tells by
// a destination connection ID of 8 bytes or more. So no crowd of those can fill the buffers of the rest. Any other packet goes to the
// socket whose index is the byte at idOffset of that ID, modulo n-1, which stays the same when a client's address changes.
func ListenSteered(addr string, n, idOffset int) (conns []*net.UDPConn, err error) {
	lc := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		return setOption(raw, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) })
	}}
	defer func() {
		if err != nil {
			for _, conn := range conns {
				_ = conn.Close()
			}
		}
	}()
	// A plain bind fails if the port is taken, even by another program that shares its own.
	probe, err := net.ListenPacket("udp", addr)
	if err != nil {
		return nil, err
	}
	if n == 1 {
		return []*net.UDPConn{probe.(*net.UDPConn)}, nil
	}
	_ = probe.Close()
	for range n {
		conn, err := lc.ListenPacket(context.Background(), "udp", addr)
		if err != nil {
			return conns, err
		}
		conns = append(conns, conn.(*net.UDPConn))
	}
	const longHeader, idInShort, idInLong, leastFirstID = 0x80, 1, 6, 8 // RFC 8999, section 5, and RFC 9000, section 7.2
	const loadByte = unix.BPF_LD | unix.BPF_B | unix.BPF_ABS
	steer := []unix.SockFilter{
		{Code: loadByte},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: longHeader, Jt: 2},
		{Code: loadByte, K: uint32(idInShort + idOffset)},
		{Code: unix.BPF_JMP | unix.BPF_JA, K: 4},
		{Code: loadByte, K: idInLong - 1},
		{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: leastFirstID, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: uint32(n - 1)},
		{Code: loadByte, K: uint32(idInLong + idOffset)},
		{Code: unix.BPF_ALU | unix.BPF_MOD | unix.BPF_K, K: uint32(n - 1)},
		{Code: unix.BPF_RET | unix.BPF_A},
	}
	raw, _ := conns[0].SyscallConn()
	return conns, setOption(raw, func(fd int) error {
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &unix.SockFprog{Len: uint16(len(steer)), Filter: &steer[0]})
	})
}

func setOption(raw syscall.RawConn, set func(fd int) error) (err error) {
	closed := raw.Control(func(fd uintptr) { err = os.NewSyscallError("setsockopt", set(int(fd))) })
	return errors.Join(closed, err)
}
