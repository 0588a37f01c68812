//go:build linux

package main

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"strings"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"

	"github.com/hitless/hitless/internal/transport/quic/packet"
	"github.com/hitless/hitless/internal/transport/quic/state"
	"github.com/hitless/hitless/internal/transport/socket"
)

// A bare packet has QUIC's short header, whose ID is the viewer's port. The server's then have a group's number, an offset and the bytes, and a viewer's its channel.
const (
	bareID, barePlace = 2, 8
	bareData          = state.MaxSize - 1 - bareID - 4 - barePlace - packet.TagSize
)

// bareEnd is either end of such a flow.
type bareEnd struct {
	keys    *packet.Keys
	next    int64
	peer    netip.AddrPort
	channel int
}

func newBareEnd(peer netip.AddrPort) *bareEnd {
	return &bareEnd{keys: packet.NewKeys(tls.TLS_AES_128_GCM_SHA256, make([]byte, 32)), peer: peer}
}

// seal appends a packet to b, which must have room.
func (e *bareEnd) seal(b []byte, id uint16, place uint64, data []byte) []byte {
	p := binary.BigEndian.AppendUint16(packet.AppendShort(b[len(b):], nil, 0), id)
	p = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(p, uint32(e.next)), place)
	p = e.keys.Seal(append(p, data...), 1+bareID, 1+bareID+4, e.next)
	e.next++
	return b[:len(b)+len(p)]
}

func (e *bareEnd) open(datagram []byte) (place uint64, data []byte, ok bool) {
	h, _ := packet.Parse(datagram, bareID)
	u, ok := e.keys.Unmask(&h, 0)
	if ok {
		data, ok = e.keys.Open(&u)
	}
	if !ok {
		return 0, nil, false
	}
	return binary.BigEndian.Uint64(data), data[barePlace:], true
}

// runLimitQUIC is the least that a Go server can do for viewers on QUIC, on one core. It seals packets, sends them 45 to
// a system call, and opens the acknowledgements. It has no source, streams, timers, congestion control or repair.
func runLimitQUIC(j *job) error {
	conn, err := net.ListenPacket("udp", j.URL)
	if err != nil {
		return err
	}
	port, err := socket.NewPort(conn)
	if err != nil {
		return err
	}
	ready, err := net.Listen("tcp", j.URL)
	if err := errors.Join(err, port.SetReadDeadline(time.Now())); err != nil { // so that no read waits
		return err
	}
	defer ready.Close()
	byID := map[uint16]*bareEnd{}
	var viewers []*bareEnd
	hear := func() {
		for more := true; more; {
			var in []socket.Datagram
			in, more, _ = port.Receive()
			for _, d := range in {
				v := byID[d.Remote.Port()]
				if v == nil {
					v = newBareEnd(d.Remote)
					byID[d.Remote.Port()], viewers = v, append(viewers, v)
				}
				channel, _, _ := v.open(d.Bytes)
				v.channel = int(channel)
			}
		}
	}
	const perBatch, hearEvery = state.BatchSize / state.MaxSize * bareData, 16
	buffer := make([]byte, 0, state.BatchSize)
	for seq := currentGroup() + 1; ; seq++ {
		for ; time.Now().Before(j.whole(0, seq)); time.Sleep(10 * time.Millisecond) {
			hear()
		}
		for from, audience := 0, viewers; from < j.groupSize(); from += perBatch {
			for i, v := range audience {
				b, group := buffer, j.group(v.channel, seq)
				for at := from; at < min(from+perBatch, len(group)); at += bareData {
					b = v.seal(b, v.peer.Port(), seq<<32|uint64(at), group[at:min(at+bareData, len(group))])
				}
				if port.Send(socket.Datagram{Bytes: b, Remote: v.peer}, state.MaxSize); i%hearEvery == 0 {
					hear()
				}
			}
		}
	}
}

func (a *audience) joinBareQUIC(channel int) error {
	server, err := netip.ParseAddrPort(strings.TrimPrefix(a.URL, "bare-quic://"))
	if err != nil {
		return err
	}
	l, err := a.Line.open()
	if err != nil {
		return err
	}
	socket.WithFile(l, func(fd uintptr) {
		for _, option := range []int{unix.SO_RCVBUF, unix.SO_RCVBUFFORCE} {
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, option, 2*a.groupSize())
		}
	})
	end, id, out := newBareEnd(server), uint16(l.LocalAddr().(*net.UDPAddr).Port), make([]byte, 0, 64)
	batch := make([]ipv4.Message, perAck)
	for i := range batch {
		batch[i].Buffers = [][]byte{make([]byte, state.MaxSize)}
	}
	go func() {
		for got := 0; ; {
			_, _, _ = l.WriteMsgUDP(end.seal(out, id, uint64(channel), nil), nil, net.UDPAddrFromAddrPort(server))
			n, _ := l.ReadBatch(batch, 0)
			for _, m := range batch[:n] {
				place, data, ok := end.open(m.Buffers[0][:m.N])
				seq, at := place>>32, int(uint32(place))
				if !ok || !bytes.HasPrefix(a.group(channel, seq)[at:], data) {
					a.record(channel, seq, errWrong)
				}
				if at == 0 {
					got = 0
				}
				if got += len(data); got == a.groupSize() {
					a.record(channel, seq, nil)
				}
			}
		}
	}()
	return nil
}
