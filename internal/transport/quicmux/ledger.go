package quicmux

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/qlog"
	"github.com/quic-go/quic-go/qlogwriter"
)

// slowestLine is the rate, in bytes a second, that a line is trusted to keep however it worsens.
const slowestLine = 8 << 10

// Trace is the quic.Config.Tracer of a connection whose streams join lanes. The
// library tells of acknowledgements in no other way.
func Trace(context.Context, bool, quic.ConnectionID) qlogwriter.Trace {
	return &ledger{entries: map[quic.StreamID]*entry{}, lanes: map[uint64][]*entry{}}
}

// ledger follows the streams of one connection that are in a lane, until the peer
// has all of each or it is reset, and sends their FINs in turn.
type ledger struct {
	mu      sync.Mutex
	entries map[quic.StreamID]*entry
	lanes   map[uint64][]*entry // oldest first
	flying  []piece             // by packet number
	owed    int64               // by all entries
}

// entry is a stream in a ledger. Its FIN counts as one more byte.
type entry struct {
	id     quic.StreamID
	lane   uint64
	finish func() error // sends the FIN

	written, sent, unacked int64
	stage                  stage

	expiry    *time.Timer
	confirmed chan struct{} // set while a writer waits; closed when the bytes will arrive by confirmBy
	confirmBy time.Time
}

type stage uint8

const (
	writing stage = iota
	waiting       // for its turn to finish
	closed        // the library has been told to send the FIN
	finSent
	gone // from the ledger
)

// piece is a run of a stream's bytes, and the packet that carried it last.
type piece struct {
	packet   qlog.PacketNumber
	entry    *entry
	from, to int64
}

// owed is how many bytes the peer has not acknowledged. WebTransport's few bytes of
// header are not in written, so as many at the end may be missed: they go with the FIN.
func (e *entry) owed() int64 { return max(e.written-e.sent, 0) + e.unacked }

func (l *ledger) AddProducer() qlogwriter.Recorder { return l }
func (l *ledger) Close() error                     { return nil }

// RecordEvent runs on the connection's own goroutine, which makes no packet
// meanwhile. So the FINs that one acknowledgement lets go share the next packet.
func (l *ledger) RecordEvent(event qlogwriter.Event) {
	switch p := event.(type) {
	case qlog.PacketSent:
		l.record(&p.Header, p.Frames, true)
	case qlog.PacketReceived:
		l.record(&p.Header, p.Frames, false)
	}
}

func (l *ledger) record(header *qlog.PacketHeader, frames []qlog.Frame, sent bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if header.PacketType != qlog.PacketType1RTT || len(l.entries) == 0 {
		return
	}
	for _, frame := range frames {
		switch f := frame.Frame.(type) {
		case *qlog.StreamFrame:
			if e := l.entries[f.StreamID]; sent && e != nil {
				l.send(e, header.PacketNumber, f)
			}
		case *qlog.ResetStreamFrame:
			if e := l.entries[f.StreamID]; sent && e != nil {
				l.forget(e)
				l.advance(e.lane)
			}
		case *qlog.AckFrame:
			if !sent {
				l.acknowledge(f)
			}
		}
	}
}

func (l *ledger) send(e *entry, packet qlog.PacketNumber, f *qlog.StreamFrame) {
	l.owed -= e.owed()
	p := piece{packet, e, f.Offset, f.Offset + f.Length}
	if f.Fin {
		p.to++
		e.stage = finSent
	}
	if p.from < e.sent {
		// The library sends a lost frame again from its start, in one part or several.
		if i := slices.IndexFunc(l.flying, func(old piece) bool { return old.entry == e && old.from == p.from }); i >= 0 {
			old := &l.flying[i]
			old.from = min(p.to, old.to)
			e.unacked -= old.from - p.from
			if old.from == old.to {
				l.flying = slices.Delete(l.flying, i, i+1)
			}
		}
	}
	l.flying = append(l.flying, p)
	e.sent, e.unacked = max(e.sent, p.to), e.unacked+p.to-p.from
	l.owed += e.owed()
}

func (l *ledger) acknowledge(ack *qlog.AckFrame) {
	touched, largest := make([]uint64, 0, 4), ack.LargestAcked()
	l.flying = slices.DeleteFunc(l.flying, func(p piece) bool {
		if p.packet > largest || !ack.AcksPacket(p.packet) {
			return false
		}
		p.entry.unacked -= p.to - p.from
		l.owed -= p.to - p.from
		if !slices.Contains(touched, p.entry.lane) {
			touched = append(touched, p.entry.lane)
		}
		return true
	})
	for _, lane := range touched {
		l.advance(lane)
	}
}

// advance forgets the streams that the peer has whole, and lets the next FIN go. Streams
// that lack nothing else end together, so a round trip passes many short ones and not just one.
func (l *ledger) advance(lane uint64) {
	for len(l.lanes[lane]) > 0 && l.lanes[lane][0].stage == finSent && l.lanes[lane][0].unacked == 0 {
		l.forget(l.lanes[lane][0])
	}
	free := true
	for i, e := range l.lanes[lane] {
		l.confirm(e)
		if free = free && e.stage == waiting && (i == 0 || e.owed() == 0); free {
			e.stage, free = closed, e.owed() == 0
			_ = e.finish() // it fails only on a stream that is about to be reset
		}
	}
}

// confirm wakes a writer whose bytes have arrived, or will in time even on the slowest line.
func (l *ledger) confirm(e *entry) {
	if e.confirmed != nil && l.safe(e) {
		close(e.confirmed)
		e.confirmed = nil
	}
}

func (l *ledger) safe(e *entry) bool {
	return e.stage == gone || e.owed() == 0 || float64(l.owed) < slowestLine*time.Until(e.confirmBy).Seconds()
}

func (l *ledger) forget(e *entry) {
	e.stage = gone
	l.owed -= e.owed()
	l.confirm(e)
	if e.expiry != nil {
		e.expiry.Stop()
	}
	if e.unacked > 0 {
		l.flying = slices.DeleteFunc(l.flying, func(p piece) bool { return p.entry == e })
	}
	if delete(l.entries, e.id); len(l.entries) == 0 {
		l.flying = nil
	}
	if l.lanes[e.lane] = slices.DeleteFunc(l.lanes[e.lane], func(other *entry) bool { return other == e }); len(l.lanes[e.lane]) == 0 {
		delete(l.lanes, e.lane)
	}
}

// join enters a stream that has not been written to.
func (l *ledger) join(id quic.StreamID, lane uint64, finish func() error) *entry {
	e := &entry{id: id, lane: lane, finish: finish}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.entries[id], l.lanes[lane] = e, append(l.lanes[lane], e)
	return e
}

// write notes bytes that are about to be written, and returns how many are owed with them.
func (l *ledger) write(e *entry, n int) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if e.stage != gone {
		l.owed -= e.owed()
		e.written += int64(n)
		l.owed += e.owed()
	}
	return l.owed
}

func (l *ledger) total() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.owed
}

// await returns a channel that is closed once e's bytes are sure to arrive by a time, or nil if they are now.
func (l *ledger) await(e *entry, by time.Time) <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	if e.confirmBy = by; l.safe(e) {
		return nil
	}
	e.confirmed = make(chan struct{})
	return e.confirmed
}

// close has e finished in its turn, and calls expire if the peer lacks any of it at the deadline.
func (l *ledger) close(e *entry, deadline time.Time, expire func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if e.stage == gone {
		_ = e.finish() // the peer stopped it, and the library keeps it until then
		return
	}
	e.stage = waiting
	l.advance(e.lane)
	if !deadline.IsZero() {
		e.expiry = time.AfterFunc(time.Until(deadline), expire)
	}
}
