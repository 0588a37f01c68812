package admit

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/machine"
	"github.com/hitless/hitless/internal/machine/latch"
	"github.com/hitless/hitless/internal/transport"
)

const (
	// The most that a client's arrival is taken to cost, with and without its handshake. A fast core saves doubtful of that.
	joinCost, refusalCost, doubtful = time.Millisecond, 150 * time.Microsecond, 2.0 / 3

	// quicWeight is the work of a bit on QUIC, relative to TLS.
	quicWeight = 2
)

// weight is the work of a bit on a transport, relative to TLS.
func weight(kind transport.Kind) float64 {
	switch kind {
	case transport.TLS:
		return 1
	case transport.WebSocket:
		return 1.5
	case transport.QUIC, transport.WebTransport:
	}
	return quicWeight
}

// extraHeaders is the bytes that each further write of a group takes of the port, beyond the share that the Room
// allows for headers. Its last packet is seldom full, which matters only if it has few.
func extraHeaders(size int) int {
	const few, headers = 8 << 10, 100 // Ethernet, IP, TCP, TLS and the stream's
	if size >= few {
		return 0
	}
	return headers
}

func newMeter(cfg room.Config) *Meter {
	return &Meter{room: room.New(cfg, time.Now()), answers: machine.TimersEvery(answerGrain), losses: machine.TimersEvery(lossGrain)}
}

// Meter runs a relay's room.Room: it has the lock, the clock and the measurements.
type Meter struct {
	arrivals    atomic.Int64 // the CPU time that they may have cost, since the last reading
	signSpacing atomic.Int64
	signs       atomic.Int64 // that are not booked yet

	others sync.Mutex // see Locked
	mu     latch.Latch
	room   *room.Room
	queues queues

	writes journal
	// The probes' two looks.
	answers, losses *machine.Timers
}

// Locked calls f with the Room and the time. Its callers come in thousands, and queue
// apart, so that a send waits for one of them at most.
func (m *Meter) Locked(f func(r *room.Room, now time.Time)) {
	m.others.Lock()
	defer m.others.Unlock()
	m.ForSend(f)
}

// ForSend is Locked for what a group waits for.
func (m *Meter) ForSend(f func(r *room.Room, now time.Time)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.replay()
	f(m.room, time.Now())
}

func (m *Meter) left(mover bool) (left float64) {
	m.Locked(func(r *room.Room, now time.Time) { left = r.Left(mover, now) })
	return left
}

// arrived takes the cost of a handshake or a refusal.
func (m *Meter) arrived(cost time.Duration) { m.arrivals.Add(int64(cost)) }

// read gives the Room its readings, until ctx ends. The process had used spent at the start.
func (g *Gate) read(ctx context.Context, spent time.Duration, cfg Config) {
	ticker := time.NewTicker(room.ReadEvery)
	defer ticker.Stop()
	var sent uint64
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		spentBefore, sentBefore := spent, sent
		spent = cfg.CPU()
		if cfg.Forwarded != nil {
			sent = cfg.Forwarded() // it falls when a link goes
		}
		arrivals := time.Duration(g.Meter.arrivals.Swap(0))
		reading := room.Reading{CPU: spent - spentBefore - arrivals, Doubt: time.Duration(doubtful * float64(arrivals)), Forwarded: bitsBetween(sentBefore, sent)}
		if cfg.Stolen != nil {
			reading.Stolen, reading.Withheld = cfg.Stolen()
		}
		g.takeReading(reading)
	}
}
