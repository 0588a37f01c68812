package admit

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/core/egress"
	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/cores"
	"github.com/hitless/hitless/internal/transport"
)

const (
	// What a client's arrival costs a fast core, with and without its handshake.
	joinCost, refusalCost = time.Millisecond, 50 * time.Microsecond

	// Smaller sends are a lone packet on any path, and so are no probes.
	leastProbe = 3000
	// lossWait is how long a connection takes to find that a last packet was lost.
	lossWait = 300 * time.Millisecond
	// Probes are then looked at together, every lossGrain, which saves waking idle cores.
	lossGrain = 20 * time.Millisecond
	// usualLoss is the share of a send's packets that a poor line may lose by itself.
	usualLoss = 0.05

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

// Meter runs a relay's room.Room: it has the lock, the clock and the measurements.
type Meter struct {
	arrivals    atomic.Int64 // the CPU time that they are taken to have cost
	begun       atomic.Int64 // bytes of writes
	signSpacing atomic.Int64
	signs       atomic.Int64 // that are not booked yet

	others sync.Mutex // see Locked
	mu     sync.Mutex
	room   *room.Room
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
	f(m.room, time.Now())
}

func (m *Meter) left(mover bool) (left float64) {
	m.Locked(func(r *room.Room, now time.Time) { left = r.Left(mover, now) })
	return left
}

// Begun returns the bytes of all the writes that have begun.
func (m *Meter) Begun() int64 { return m.begun.Load() }

// arrived takes the cost of a handshake or a refusal.
func (m *Meter) arrived(cost time.Duration) { m.arrivals.Add(int64(cost)) }

// read gives the Room its readings, until ctx ends. The process had used spent at the start.
func (m *Meter) read(ctx context.Context, spent time.Duration, cfg Config) {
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
		spent = cfg.CPU() - time.Duration(m.arrivals.Load())
		if cfg.Forwarded != nil {
			sent = cfg.Forwarded() // it falls when a link goes
		}
		reading := room.Reading{CPU: spent - spentBefore, Forwarded: 8 * float64(sent-min(sentBefore, sent))}
		if cfg.Stolen != nil {
			reading.Stolen = cfg.Stolen()
		}
		m.Locked(func(r *room.Room, now time.Time) { r.Read(reading, now) })
	}
}

// Send takes a write of size bytes that is about to begin, of which prepaid are booked already.
// It may be of the viewer's first group.
func (m *Meter) Send(session transport.Session, size, prepaid int, kind WriteKind, first bool) room.Write {
	m.begun.Add(int64(size))
	transport.AccountOf(session).Wrote(size)
	w := room.Write{Bits: 8 * float64(size)}
	opens := kind == OpeningWrite
	if w.Work = kind.work(w.Bits, weight(session.Kind())); !opens {
		w.Bits += 8 * float64(extraHeaders(size))
	}
	var probe egress.Probe
	var wanted bool
	m.ForSend(func(r *room.Room, now time.Time) {
		w.Began = now
		r.Book(r.Padded(w.Bits)-8*float64(prepaid), now)
		if probe, wanted = r.Send(w, size >= leastProbe); opens {
			m.signSpacing.Store(int64(r.SignSpacing()))
		}
	})
	if wanted {
		probe.First = first
		m.watch(session, probe, size)
	}
	return w
}

// Done takes a write that has returned. One that failed may have done none of its work.
func (m *Meter) Done(w room.Write, err error) {
	if err != nil {
		w.Work = 0
	}
	m.ForSend(func(r *room.Room, now time.Time) { r.Done(w, now) })
}

// watch finds out whether a write that is about to begin meets a queue, or loses packets.
// It times only the first acknowledgement, which a slow line delays no more than a fast one.
func (m *Meter) watch(session transport.Session, probe egress.Probe, size int) {
	before, began := session.Progress(), time.Now()
	allowed := before.MinRTT + before.MinRTT/8 + egress.QueueAllowance
	time.AfterFunc(allowed, func() {
		switch after := session.Progress(); {
		case after.Sent == before.Sent: // the viewer isn't reading
			return
		case session.Kind().OverQUIC(): // its answers wait for the cores at both ends
		case size <= before.Segment: // the answer to a lone packet may wait until the viewer reads it
		case after.Answered == before.Answered:
			probe.Late = true
		default:
			probe.Timely = time.Since(began) < allowed+egress.QueueAllowance/2 // unless this timer was late
		}
		if probe.Late || probe.Timely {
			m.Locked(func(r *room.Room, now time.Time) { r.Answered(probe, now) })
		}
		time.AfterFunc(cores.Coarse(2*before.MinRTT+lossWait, lossGrain), func() {
			after := session.Progress()
			if after.Answered == before.Answered { // the viewer has gone
				return
			}
			probe.Lost = float64(after.Lost)-float64(before.Lost) > usualLoss*float64(after.Sent-before.Sent)
			m.Locked(func(r *room.Room, now time.Time) { r.Observe(probe, now) })
		})
	})
}
