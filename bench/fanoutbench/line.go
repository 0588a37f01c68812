//go:build linux

package main

import (
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/net/ipv4"

	"github.com/hitless/hitless/internal/transport/socket"
)

// perAck is a little under Chromium's 9 packets for each acknowledgement. Left alone on loopback, quic-go makes it 20 to 30.
const perAck = 8

// lineSpec describes each viewer's line.
type lineSpec struct {
	Bitrate float64
	RTT     time.Duration
	Loss    float64 // each way
}

// lineTotals count the datagrams of all of a process's lines.
var lineTotals struct{ received, sent atomic.Int64 }

// line is the socket of one viewer on QUIC, who acknowledges as a browser does at the end of a home's line.
// The kernel's buffer is the line's queue, and all of the delay is on the way back.
type line struct {
	*socket.UDP
	lineSpec
	free     time.Time // when the packets so far have passed
	owesAck  bool
	answered chan struct{}
	back     chan delayed
}

type delayed struct {
	bytes, control []byte
	to             *net.UDPAddr
	due            time.Time
}

func (spec lineSpec) open() (*line, error) {
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return nil, err
	}
	l := &line{UDP: socket.NewUDP(conn), lineSpec: spec, answered: make(chan struct{}, 1), back: make(chan delayed, 256)}
	l.EnableGRO()
	go func() {
		for d := range l.back {
			sleepUntil(d.due)
			_, _, _ = l.UDP.WriteMsgUDP(d.bytes, d.control, d.to)
		}
	}()
	return l, nil
}

func (l *line) ReadBatch(batch []ipv4.Message, flags int) (int, error) {
	if l.owesAck { // or a busy load would answer several batches at once
		select {
		case <-l.answered:
		case <-time.After(5 * time.Millisecond):
		}
	}
	n, err := l.UDP.ReadBatch(batch[:min(len(batch), perAck)], flags)
	const timerSlack = 2 * time.Millisecond
	if earliest := time.Now().Add(-timerSlack); l.free.Before(earliest) {
		l.free = earliest
	}
	for i, m := range batch[:n] {
		if rand.Float64() < l.Loss {
			batch[i].N = 0
		}
		l.free = l.free.Add(time.Duration(8 * float64(m.N) / l.Bitrate * float64(time.Second)))
	}
	sleepUntil(l.free)
	if len(l.answered) > 0 {
		<-l.answered
	}
	l.owesAck = n > 1
	lineTotals.received.Add(int64(n))
	return n, err
}

func (l *line) WriteMsgUDP(b, oob []byte, to *net.UDPAddr) (n, oobn int, err error) {
	if rand.Float64() >= l.Loss {
		l.back <- delayed{slices.Clone(b), slices.Clone(oob), to, time.Now().Add(l.RTT)}
	}
	select {
	case l.answered <- struct{}{}:
	default:
	}
	lineTotals.sent.Add(1)
	return len(b), len(oob), nil
}
