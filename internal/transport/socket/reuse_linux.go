package socket

import (
	"context"
	"errors"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// ListenSteered binds n UDP sockets to addr. The kernel gives each QUIC packet to the one
// whose index is the byte at idOffset of its destination connection ID, modulo n. Unlike
// the kernel's own choice, that stays the same when a client's address changes.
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
	const longHeader, idInShort, idInLong = 0x80, 1, 6 // RFC 8999, section 5
	const loadByte = unix.BPF_LD | unix.BPF_B | unix.BPF_ABS
	steer := []unix.SockFilter{
		{Code: loadByte},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: longHeader, Jt: 2},
		{Code: loadByte, K: uint32(idInShort + idOffset)},
		{Code: unix.BPF_JMP | unix.BPF_JA, K: 1},
		{Code: loadByte, K: uint32(idInLong + idOffset)},
		{Code: unix.BPF_ALU | unix.BPF_MOD | unix.BPF_K, K: uint32(n)},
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
