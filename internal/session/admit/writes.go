package admit

import (
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/core/egress"
	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/machine/latch"
	"github.com/hitless/hitless/internal/transport"
)

// journal has the writes that have begun or returned since the Room was last looked at. Whoever looks next replays it first,
// so the Room learns of each in order, and no write waits for the Meter's lock unless it is a probe.
type journal struct {
	pending atomic.Bool

	mu      latch.Latch
	entries []writeEntry
	sampler egress.Sampler

	spare []writeEntry // guarded by Meter.mu
}

type writeEntry struct {
	room.Write
	prepaid        int
	offered, opens bool
	returned       time.Time // zero for its beginning
}

// Send takes a write of size bytes that is about to begin, of which prepaid are booked already.
// It may be of the viewer's first group.
func (m *Meter) Send(session transport.Session, size, prepaid int, kind WriteKind, first bool) room.Write {
	transport.AccountOf(session).Wrote(size)
	e := writeEntry{Write: room.Write{Bits: 8 * float64(size)}, prepaid: prepaid, offered: size >= leastProbe, opens: kind == OpeningWrite}
	if e.Work = kind.work(e.Bits, weight(session.Kind())); !e.opens {
		e.Bits += 8 * float64(extraHeaders(size))
	}
	if m.writes.begin(&e) {
		return e.Write
	}
	var probe egress.Probe
	m.ForSend(func(r *room.Room, now time.Time) {
		e.Began = now
		probe = m.begin(r, &e, true)
	})
	probe.First = first
	m.watch(session, probe, size)
	return e.Write
}

// begin notes a write's beginning, unless it is to be a probe.
func (j *journal) begin(e *writeEntry) (noted bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if e.Began = time.Now(); e.offered && j.sampler.Pick(e.Began) {
		return false
	}
	j.add(e)
	return true
}

// ProbePlayer may watch a write to an HLS player that has just had its turn. first says that its connection is new.
// Players can't disprove a rate that was set: a rush of them overruns the pace with its playlists and handshakes.
func (g *Gate) ProbePlayer(path transport.Path, size int, first bool) {
	if m := g.Meter; g.egress == 0 && size >= leastProbe && m.writes.pick() {
		var probe egress.Probe
		m.Locked(func(r *room.Room, now time.Time) { probe = r.Latest(now) })
		probe.First = first
		m.watch(path, probe, size)
	}
}

func (j *journal) pick() bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.sampler.Pick(time.Now())
}

func (j *journal) add(e *writeEntry) {
	j.entries = append(j.entries, *e)
	j.pending.Store(true)
}

// Done takes a write that has returned. One that failed may have done none of its work.
func (m *Meter) Done(w room.Write, err error) {
	if err != nil {
		w.Work = 0
	}
	m.writes.mu.Lock()
	defer m.writes.mu.Unlock()
	m.writes.add(&writeEntry{Write: w, returned: time.Now()})
}

// replay gives the journal to the Room. The caller holds m.mu.
func (m *Meter) replay() {
	j := &m.writes
	if !j.pending.Load() {
		return
	}
	j.mu.Lock()
	entries := j.entries
	j.entries = j.spare[:0]
	j.pending.Store(false)
	j.mu.Unlock()
	for i := range entries {
		if e := &entries[i]; e.returned.IsZero() {
			m.begin(m.room, e, false)
		} else {
			m.room.Done(e.Write, e.returned)
		}
	}
	j.spare = entries
}

func (m *Meter) begin(r *room.Room, e *writeEntry, watched bool) egress.Probe {
	r.Book(r.Padded(e.Bits)-8*float64(e.prepaid), e.Began)
	probe := r.Send(e.Write, watched)
	if spacing := int64(r.SignSpacing()); e.opens && spacing != m.signSpacing.Load() { // every core reads it
		m.signSpacing.Store(spacing)
	}
	return probe
}
