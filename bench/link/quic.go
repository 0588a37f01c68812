package main

import (
	"context"
	"io"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/format/wire"
	"github.com/hitless/hitless/internal/transport"
)

// Flow control is kept out of the way, so that loss recovery and congestion control are what is measured.
var quicConfig = &quic.Config{
	MaxIncomingUniStreams:          1 << 16,
	InitialStreamReceiveWindow:     8 << 20,
	MaxStreamReceiveWindow:         8 << 20,
	InitialConnectionReceiveWindow: 256 << 20,
	MaxConnectionReceiveWindow:     256 << 20,
	KeepAlivePeriod:                time.Second,
	MaxIdleTimeout:                 3 * time.Second,
}

// A quicCarrier gives each feed a stream, and requests one more.
type quicCarrier struct {
	conn    *quic.Conn
	streams map[wire.FeedID]chan []byte
	pending map[wire.FeedID][]byte
}

// startQUIC passes what arrives on any stream to the function that handle returns.
func startQUIC(conn *quic.Conn, handle func(carrier) func([]wire.Message)) carrier {
	c := &quicCarrier{conn: conn, streams: map[wire.FeedID]chan []byte{}, pending: map[wire.FeedID][]byte{}}
	receive := handle(c)
	go func() {
		for {
			stream, err := conn.AcceptUniStream(conn.Context())
			if err != nil {
				return
			}
			go readStream(stream, receive)
		}
	}()
	return c
}

func readStream(stream io.Reader, receive func([]wire.Message)) {
	r := wire.NewReader(stream, func() time.Time { return epoch })
	for batch, err := r.Read(); err == nil; batch, err = r.Read() {
		receive(batch)
	}
}

func (c *quicCarrier) send(m wire.Message) {
	var id wire.FeedID
	switch m := m.(type) {
	case wire.Begin:
		id = m.ID
	case wire.Frame:
		id = m.ID
	case wire.End:
		id = m.ID
	}
	c.pending[id] = wire.Append(c.pending[id], m, epoch)
}

func (c *quicCarrier) flush() {
	for id, data := range c.pending {
		if c.streams[id] == nil {
			c.streams[id] = make(chan []byte, 64)
			go c.write(c.streams[id])
		}
		select {
		case c.streams[id] <- data:
			delete(c.pending, id)
		default: // it goes with the next flush
		}
	}
}

func (c *quicCarrier) write(queue chan []byte) {
	stream, err := c.conn.OpenUniStreamSync(c.conn.Context())
	for err == nil {
		select {
		case data := <-queue:
			for len(queue) > 0 {
				data = append(data, <-queue...)
			}
			_, err = stream.Write(data)
		case <-c.conn.Context().Done():
			return
		}
	}
}

func serveQUIC(ctx context.Context, addr string) error {
	listener, err := quic.ListenAddr(addr, serverTLS(), quicConfig)
	if err != nil {
		return err
	}
	for {
		conn, err := listener.Accept(ctx)
		if err != nil {
			return err
		}
		startQUIC(conn, func(c carrier) func([]wire.Message) { return startSource(conn.Context(), c).request })
	}
}

func dialQUIC(ctx context.Context, addr string, s *sink) (carrier, error) {
	config := auth.Dev("sink").PeerClientTLS()
	config.NextProtos = []string{transport.MeshALPN}
	conn, err := quic.DialAddr(ctx, addr, config, quicConfig)
	if err != nil {
		return nil, err
	}
	return startQUIC(conn, func(carrier) func([]wire.Message) { return s.receive }), nil
}
