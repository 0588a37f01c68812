package server_test

import (
	"encoding/binary"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/transport/mux"
)

// port is the relay's socket. Its loop can be kept waiting, as for a core.
type port struct {
	net.PacketConn
	busyUntil atomic.Pointer[time.Time]
}

func (p *port) ReadFrom(b []byte) (int, net.Addr, error) {
	n, from, err := p.PacketConn.ReadFrom(b)
	if until := p.busyUntil.Load(); until != nil {
		time.Sleep(time.Until(*until))
	}
	return n, from, err
}

func (l *line) write(seq, size int) (took time.Duration) {
	began := time.Now()
	must(0, must(l.relay.OpenUni(l.Context())).WriteFrames(append(binary.BigEndian.AppendUint16(nil, uint16(seq)), make([]byte, size)...), nil, true))
	return time.Since(began)
}

// onKnownLine has one of 25 Mbit/s, whose rate the relay has found.
func onKnownLine(t *testing.T, f func(*line)) {
	onLine(t, 0, func(l *line) {
		l.set(0, 25_000_000/8)
		for seq := range 3 {
			l.write(seq, 1_500_000)
			time.Sleep(time.Second)
		}
		f(l)
	})
}

func TestAWriteWaitsOnlyIfItHasMoreThanOneBurstLeft(t *testing.T) {
	onKnownLine(t, func(l *line) {
		if took := l.write(10, 100_000); took > 0 {
			l.Errorf("two bursts took %v", took)
		}
		if time.Sleep(time.Second); l.arrival(10).IsZero() {
			l.Error("they did not arrive")
		}
		if took := l.write(11, 750_000); took < 150*ms {
			l.Errorf("a whole group took %v", took)
		}
	})
}

func TestOnABusyCoreABurstThatIsDueGoesBeforeALaterWrite(t *testing.T) {
	onKnownLine(t, func(l *line) {
		later := make(chan time.Time)
		other := l.another(func(s mux.RecvStream) {
			_, _ = io.ReadAll(s)
			later <- time.Now()
		})
		time.Sleep(time.Second)
		l.port.busyUntil.Store(new(time.Now().Add(time.Second)))
		go l.write(10, 100_000)
		time.Sleep(50 * ms)
		must(0, must(other.OpenUni(l.Context())).WriteFrames(make([]byte, 5000), nil, true))
		if second := <-later; l.arrival(10).IsZero() || l.arrival(10).After(second) {
			l.Error("the later write came first")
		}
		time.Sleep(time.Second)
	})
}
