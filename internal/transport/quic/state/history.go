package state

import (
	"slices"
	"sync"
	"time"
)

// record is one frame that has to be acknowledged. It has no pointer for the collector to follow.
type record struct {
	number int64 // of its packet
	sentAt time.Duration
	// Stream is also a connection ID's sequence number.
	stream, offset int64
	length         uint16
	size           uint16 // of the packet, in its last record only
	more           uint8  // how many packets follow that are just like it, with the next bytes of its stream
	kind           uint8  // the frame's type
	fin            bool
	marked         bool // for ECN
	repair         bool // its bytes had been sent before
	repeated       bool // in a probe, so its loss calls for nothing more
}

// skip moves a record on to a later packet of its run.
func (r *record) skip(packets int64) {
	r.number += packets
	r.offset += packets * int64(r.length)
	r.more -= uint8(packets)
}

func (r *record) packets() int64 { return 1 + int64(r.more) }

// end is the offset that follows the bytes of all its packets.
func (r *record) end() int64 { return r.offset + r.packets()*int64(r.length) }

// history is the records in flight, oldest first. An idle connection holds no room for any.
type history struct {
	records []record
	first   int
}

// pooledRecords is room for a group of video.
const pooledRecords = 48

var recordPool = sync.Pool{New: func() any { return new([pooledRecords]record) }}

func (h *history) live() []record { return h.records[h.first:] }

func (h *history) empty() bool { return h.first == len(h.records) }

// excess returns how many bytes the records hold, with the congestion control's, beyond those of any connection.
func (h *history) excess() int64 {
	const usual, each = 4 * pooledRecords, 112
	return int64(max(cap(h.records)-usual, 0)) * each
}

// awaitsAck is false if only a probe of the path's size is in flight. That may well be lost, and the next packet will tell.
func (h *history) awaitsAck() bool {
	return slices.ContainsFunc(h.live(), func(r record) bool { return r.kind != mtuProbe })
}

func (h *history) add(r record) {
	if len(h.records) == cap(h.records) {
		h.makeRoom()
	}
	h.records = append(h.records, r)
}

// split leaves at most so many packets in a live record, and returns it. Any others follow in a new one.
func (h *history) split(i int, packets int64) *record {
	if packets < h.live()[i].packets() {
		h.add(record{})
		live := h.live()
		copy(live[i+1:], live[i:])
		live[i+1].skip(packets)
		live[i].more = uint8(packets - 1)
	}
	return &h.live()[i]
}

func (h *history) makeRoom() {
	const few = 8 // enough for a thin group, which a crowd has in flight all at once
	old, live := h.records, h.live()
	switch {
	case len(live) < cap(old)/2:
		h.records, h.first = old[:copy(old, live)], 0
		return
	case cap(old) == 0:
		h.records = make([]record, 0, few)
	case cap(old) == few:
		h.records = recordPool.Get().(*[pooledRecords]record)[:0]
	default:
		h.records = make([]record, 0, 2*cap(old))
	}
	h.records, h.first = append(h.records, live...), 0
	recycle(old)
}

func recycle(records []record) {
	if cap(records) == pooledRecords {
		recordPool.Put((*[pooledRecords]record)(records[:pooledRecords]))
	}
}

// take removes at most so many packets of the oldest record. It moves no other, however many pieces a run is taken in.
func (h *history) take(packets int64) record {
	r := h.records[h.first]
	if packets < r.packets() {
		r.more = uint8(packets - 1)
		h.records[h.first].skip(packets)
	} else {
		h.first++
	}
	return r
}

// putBack ends some takes, with those of their records that stay in flight.
func (h *history) putBack(kept []record) {
	if short := len(kept) - h.first; short > 0 {
		h.records, h.first = slices.Insert(h.records, 0, kept[:short]...), len(kept)
	}
	h.first -= len(kept)
	if copy(h.live(), kept); h.empty() {
		h.reset()
	}
}

func (h *history) reset() {
	if h.records, h.first = h.records[:0], 0; cap(h.records) >= pooledRecords {
		recycle(h.records)
		h.records = nil
	}
}
