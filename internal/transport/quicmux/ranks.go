package quicmux

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/qlog"
	"github.com/quic-go/quic-go/qlogwriter"
)

// RankFinishes is a quic.Config's Tracer that gives a connection's streams their FinishRank. Readers can't tell
// the order, since one that waits for a core ends after its successors. It is for checks, since it traces every packet.
// A rank can be asked for once.
func RankFinishes(context.Context, bool, quic.ConnectionID) qlogwriter.Trace {
	return &ranks{streams: map[quic.StreamID]*arrival{}}
}

// ranks notes which packet made each stream whole.
type ranks struct {
	packets uint64 // on the connection's goroutine

	mu      sync.Mutex
	streams map[quic.StreamID]*arrival
}

// arrival is what has come of a stream.
type arrival struct {
	ahead []qlog.StreamFrame // that lie behind a gap
	upTo  int64
	rank  uint64
	whole chan struct{} // closed once it has a rank
}

func (r *ranks) AddProducer() qlogwriter.Recorder { return r }
func (*ranks) SupportsSchemas(string) bool        { return false }
func (*ranks) Close() error                       { return nil }

func (r *ranks) RecordEvent(e qlogwriter.Event) {
	packet, ok := e.(qlog.PacketReceived)
	if !ok {
		return
	}
	r.packets++
	for _, f := range packet.Frames {
		if f, ok := f.Frame.(*qlog.StreamFrame); ok {
			r.of(f.StreamID).add(*f, r.packets)
		}
	}
}

func (r *ranks) of(id quic.StreamID) *arrival {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.streams[id] == nil {
		r.streams[id] = &arrival{whole: make(chan struct{})}
	}
	return r.streams[id]
}

func (r *ranks) forget(id quic.StreamID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.streams, id)
}

func (a *arrival) add(f qlog.StreamFrame, packet uint64) {
	a.ahead = append(a.ahead, f)
	slices.SortFunc(a.ahead, func(a, b qlog.StreamFrame) int { return cmp.Compare(a.Offset, b.Offset) })
	for ; len(a.ahead) > 0 && a.ahead[0].Offset <= a.upTo; a.ahead = a.ahead[1:] {
		a.upTo = max(a.upTo, a.ahead[0].Offset+a.ahead[0].Length)
		if a.ahead[0].Fin && a.rank == 0 {
			a.rank = packet
			close(a.whole)
		}
	}
}

// finishRank returns the rank of a stream that has been read to its end, or 0 if the connection keeps none.
func (s *session) finishRank(id quic.StreamID) uint64 {
	r, ok := s.conn.QlogTrace().(*ranks)
	if !ok {
		return 0
	}
	// The library traces a packet after it has woken the readers.
	a := r.of(id)
	select {
	case <-a.whole:
	case <-s.conn.Context().Done():
	}
	r.forget(id)
	return a.rank
}
