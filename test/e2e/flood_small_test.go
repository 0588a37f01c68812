package e2e

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/qlog"
	"github.com/quic-go/quic-go/qlogwriter"
	"github.com/quic-go/quic-go/quicvarint"
	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/transport"
)

// This file has the hogs that work below streams and requests, with many small frames or a few packets.

// crumbHog sends no setup, and fills its window with QUIC frames of one size.
func (o *operated) crumbHog(size int) hog { return o.tracedCrumbHog(size, nil) }

const crumbWindow = 64 << 10

func (o *operated) tracedCrumbHog(size int, trace qlogwriter.Trace) hog {
	const streams = 32
	tracer := func(context.Context, bool, quic.ConnectionID) qlogwriter.Trace { return trace }
	conf := o.tlsFor(transport.Lite05)
	return func(ctx context.Context) error {
		conn, err := quic.DialAddr(ctx, o.Relay("a").Addr, conf, &quic.Config{KeepAlivePeriod: time.Second, Tracer: tracer})
		if err != nil {
			return err
		}
		stop := context.AfterFunc(ctx, func() { _ = conn.CloseWithError(0, "") })
		context.AfterFunc(conn.Context(), func() { stop() })
		var writers sync.WaitGroup
		defer writers.Wait()
		for range streams {
			s, err := conn.OpenUniStream()
			if err != nil {
				return nil
			}
			writers.Go(func() {
				for rest := bytes.Repeat([]byte{lite.StreamGroup}, crumbWindow/streams); len(rest) > 0 && conn.Context().Err() == nil; {
					n, _ := s.WriteWithLimit(rest, func(int) int { return size })
					rest = rest[n:]
				}
			})
		}
		return nil
	}
}

// receipts is a trace that counts the bytes of streams that the peer has acknowledged.
type receipts struct {
	sent  map[qlog.PacketNumber][]qlog.Frame
	acked map[[2]int64]bool // by stream and offset
	count atomic.Int64
	over  atomic.Bool
}

func newReceipts() *receipts {
	return &receipts{sent: map[qlog.PacketNumber][]qlog.Frame{}, acked: map[[2]int64]bool{}}
}

func (r *receipts) AddProducer() qlogwriter.Recorder { return r }
func (*receipts) SupportsSchemas(string) bool        { return false }
func (r *receipts) Close() error                     { r.over.Store(true); return nil }

func (r *receipts) RecordEvent(e qlogwriter.Event) {
	if p, ok := e.(qlog.PacketSent); ok && p.Header.PacketType == qlog.PacketType1RTT {
		r.sent[p.Header.PacketNumber] = p.Frames
	}
	if p, ok := e.(qlog.PacketReceived); ok && p.Header.PacketType == qlog.PacketType1RTT {
		for _, f := range p.Frames {
			if ack, ok := f.Frame.(*qlog.AckFrame); ok {
				r.take(ack)
			}
		}
	}
}

func (r *receipts) take(ack *qlog.AckFrame) {
	for number, frames := range r.sent {
		if !ack.AcksPacket(number) {
			continue
		}
		delete(r.sent, number)
		for _, f := range frames {
			if data, ok := f.Frame.(*qlog.StreamFrame); ok {
				for i := range data.Length {
					r.acked[[2]int64{int64(data.StreamID), data.Offset + i}] = true
				}
			}
		}
	}
	r.count.Store(int64(len(r.acked)))
}

// halfHelloHog proves its address if it is asked to, and sends only the first packet of a QUIC hello.
func (o *operated) halfHelloHog() hog {
	conf := o.tlsFor(transport.Lite05)
	addr, err := net.ResolveUDPAddr("udp", o.Relay("a").Addr)
	o.check(err)
	return func(ctx context.Context) error {
		socket, err := net.ListenPacket("udp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		defer socket.Close()
		ctx, answered := context.WithTimeout(ctx, time.Second)
		defer answered()
		_, _ = quic.Dial(ctx, &onePacket{PacketConn: socket, answered: answered}, addr, conf, nil)
		return nil
	}
}

// onePacket sends one packet, and one more after a Retry.
type onePacket struct {
	net.PacketConn
	spent    atomic.Bool
	answered func()
}

func (c *onePacket) WriteTo(p []byte, to net.Addr) (int, error) {
	if c.spent.Swap(true) {
		return len(p), nil
	}
	return c.PacketConn.WriteTo(p, to)
}

func (c *onePacket) ReadFrom(p []byte) (int, net.Addr, error) {
	const retry = 0xf0
	n, from, err := c.PacketConn.ReadFrom(p)
	if n > 0 && p[0]&retry == retry {
		c.spent.Store(false)
	} else {
		c.answered()
	}
	return n, from, err
}

// deafHog sends some bytes on TLS and reads nothing, with the least room in either kernel for answers.
func (o *operated) deafHog(send []byte, alpn string) hog {
	d := tls.Dialer{Config: o.tlsFor(alpn), NetDialer: &net.Dialer{Control: func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF, 4<<10)
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, 1000)
		})
	}}}
	return func(ctx context.Context) error {
		conn, err := d.DialContext(ctx, "tcp", o.Relay("a").Addr)
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { _ = conn.(*tls.Conn).NetConn().Close() })
		_, err = conn.Write(send)
		return err
	}
}

// qmuxPings is a viewer's setup and so many thousand pings.
func qmuxPings(thousands int) []byte {
	const parameters, ping, wholeStream, firstUni = 0x3f5153300d0a0d0a, 0x348c67529ef8c7bd, 0x09, 2
	record := func(frames []byte) []byte { return append(quicvarint.Append(nil, uint64(len(frames))), frames...) }
	return slices.Concat(
		record(append(quicvarint.Append(nil, parameters), 0)),
		record(lite.Setup{Path: "/"}.Append([]byte{wholeStream, firstUni})),
		bytes.Repeat(record(bytes.Repeat(append(quicvarint.Append(nil, ping), 0), 1000)), thousands))
}

// http2Pings is so many thousand pings, and a request that is cancelled at once, which leaves the connection idle.
func http2Pings(thousands int) []byte {
	out := bytes.NewBufferString(http2.ClientPreface)
	f := http2.NewFramer(out, nil)
	_ = f.WriteSettings()
	_ = f.WriteSettingsAck()
	for range 1000 * thousands {
		_ = f.WritePing(false, [8]byte{})
	}
	getRoot := []byte{0x82, 0x87, 0x84} // from HPACK's static table
	_ = f.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: getRoot, EndStream: true, EndHeaders: true})
	_ = f.WriteRSTStream(1, http2.ErrCodeCancel)
	return out.Bytes()
}
