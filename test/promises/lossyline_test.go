package promises

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"time"
)

// The worst viewer's line that is promised: a round trip of 80 ms, and 1% loss each way.
const (
	farDelay = 40 * time.Millisecond
	farLoss  = 0.01
	slowByte = frameGap / heavyFrame / 4
)

// newLossyLine passes datagrams to and from a target over such a line, and returns its address.
func (w *world) newLossyLine(target string, seed uint64, perByte time.Duration) string {
	near, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	w.must(err)
	context.AfterFunc(w.ctx, func() { near.Close() })
	var mu sync.Mutex
	random := rand.New(rand.NewPCG(seed, 2))
	up, down := &wire{delay: farDelay, perByte: perByte}, &wire{delay: farDelay, perByte: perByte}
	carry := func(line *wire, packet []byte, deliver func([]byte)) {
		mu.Lock()
		defer mu.Unlock()
		if packet = bytes.Clone(packet); random.Float64() >= farLoss {
			time.AfterFunc(time.Until(line.arrival(len(packet))), func() { deliver(packet) })
		}
	}
	// A write that fails is one more lost packet, and a read fails while the target is down.
	answer := func(far net.Conn, viewer netip.AddrPort) {
		context.AfterFunc(w.ctx, func() { far.Close() })
		for buf := make([]byte, 2048); w.ctx.Err() == nil; {
			if n, err := far.Read(buf); err == nil {
				carry(down, buf[:n], func(p []byte) { _, _ = near.WriteToUDPAddrPort(p, viewer) })
			}
		}
	}
	go func() {
		flows, buf := map[netip.AddrPort]net.Conn{}, make([]byte, 2048)
		for {
			n, viewer, err := near.ReadFromUDPAddrPort(buf)
			if err != nil {
				return
			}
			far := flows[viewer]
			if far == nil {
				if far, err = net.Dial("udp", target); err != nil {
					continue
				}
				flows[viewer] = far
				go answer(far, viewer)
			}
			carry(up, buf[:n], func(p []byte) { _, _ = far.Write(p) })
		}
	}()
	return near.LocalAddr().String()
}
