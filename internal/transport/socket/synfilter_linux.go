package socket

import (
	"encoding/binary"
	"math"
	"net/netip"

	"golang.org/x/sys/unix"
)

func filterSYNs(fd uintptr, share float64, exempt []netip.Addr) {
	if share >= 1 {
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) // it fails only if there is none
		return
	}
	const (
		flags, synAndAck, syn = 13, 0x12, 0x02         // in the TCP header
		header, random        = 0xfff00000, 0xfffff038 // SKF_NET_OFF, and SKF_AD_OFF + SKF_AD_RANDOM
		endOfV4, endOfV6      = 12, 20                 // where the source address has its last four bytes, which are enough to tell
		loadByte, loadWord    = unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, unix.BPF_LD | unix.BPF_W | unix.BPF_ABS
		and, equal            = unix.BPF_ALU | unix.BPF_AND | unix.BPF_K, unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
	)
	pass, drop := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32}, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}
	program := []unix.SockFilter{
		{Code: loadByte, K: flags}, {Code: and, K: synAndAck}, {Code: equal, K: syn, Jt: 1}, pass,
		{Code: loadWord, K: random}, {Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: uint32(share * math.MaxUint32), Jt: 1}, pass,
		{Code: loadByte, K: header}, {Code: and, K: 0xf0}, {Code: equal, K: 0x40, Jf: 2},
		{Code: loadWord, K: header + endOfV4}, {Code: unix.BPF_JMP | unix.BPF_JA, K: 1},
		{Code: loadWord, K: header + endOfV6},
	}
	for _, a := range exempt {
		whole := a.As16()
		program = append(program, unix.SockFilter{Code: equal, K: binary.BigEndian.Uint32(whole[12:]), Jf: 1}, pass)
	}
	program = append(program, drop)
	// A kernel that refuses it only leaves every SYN answered.
	_ = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
}
