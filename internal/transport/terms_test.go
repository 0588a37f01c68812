package transport_test

import (
	"context"
	"crypto/tls"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/qlog"
	"github.com/quic-go/quic-go/qlogwriter"

	"github.com/hitless/hitless/internal/transport"
)

// ackDelay is a trace that keeps the server's max_ack_delay.
type ackDelay struct{ atomic.Int64 }

func (d *ackDelay) AddProducer() qlogwriter.Recorder { return d }
func (*ackDelay) SupportsSchemas(string) bool        { return false }
func (*ackDelay) Close() error                       { return nil }

func (d *ackDelay) RecordEvent(e qlogwriter.Event) {
	if p, ok := e.(qlog.ParametersSet); ok && p.Initiator == qlog.InitiatorRemote {
		d.Store(int64(p.MaxAckDelay))
	}
}

func TestTheLargerTheCrowdTheLongerItsClientsWaitBeforeTheyProbe(t *testing.T) {
	for crowd, want := range map[uint64]time.Duration{10: 25 * time.Millisecond, 2000: 100 * time.Millisecond, 25_000: 250 * time.Millisecond} {
		l, _ := listen(t, transport.Config{Dev: true, Crowd: func() uint64 { return crowd }})
		var told ackDelay
		conn, err := quic.DialAddr(t.Context(), l.Addr().String(), &tls.Config{InsecureSkipVerify: true, NextProtos: []string{transport.Lite05}},
			&quic.Config{Tracer: func(context.Context, bool, quic.ConnectionID) qlogwriter.Trace { return &told }})
		if err != nil {
			t.Fatal(err)
		}
		if _ = conn.CloseWithError(0, ""); time.Duration(told.Load()) != want {
			t.Errorf("among %d viewers max_ack_delay is %v, want %v", crowd, time.Duration(told.Load()), want)
		}
	}
}
