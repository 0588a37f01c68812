package quicmux

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go"
)

// slowestLine is the rate, in bytes a second, that a line is trusted to keep however it worsens.
const slowestLine = 8 << 10

// finUrgency is just ahead of the default for a stream, which is 3.
const finUrgency = 2

// maxBatch is how many FINs may be on their way in batches. They fit one packet beside its
// acknowledgement, and do so again as repairs, where their urgency puts them first.
const maxBatch = 48

// finisher follows the streams of one connection that are in a series, until the peer has
// all of each or it is reset, and sends their FINs in turn. Nothing announces which stream an
// acknowledgement was for, so whoever waits for one looks again every so often.
type finisher struct {
	session  *session
	batchDue atomic.Bool // several FINs wait for beforePacket

	mu      sync.Mutex
	entries []*entry // by series, and then oldest first
	owed    int      // by all of them
	looked  time.Time
	timer   *time.Timer
	alarm   time.Time // when that is set for: while a FIN waits, or for the first deadline
}

// entry is a stream in a series.
type entry struct {
	series   uint64
	str      *quic.SendStream
	ends     ender
	loan     *loan
	owed     int       // at most this many bytes are not acknowledged
	deadline time.Time // for that, once it is no longer being written
	stage    stage
	batched  bool
}

// ender ends a stream in the way of the library that opened it.
type ender interface {
	sendFin()
	expire()
}

type stage uint8

const (
	writing stage = iota
	waiting       // for its turn to finish
	closed
	over
)

// join enters a stream that has not been written to.
func (f *finisher) join(series uint64, str *quic.SendStream, ends ender) *entry {
	e := &entry{series: series, str: str, ends: ends}
	f.mu.Lock()
	defer f.mu.Unlock()
	i := len(f.entries)
	for i > 0 && f.entries[i-1].series > series {
		i--
	}
	f.entries = slices.Insert(f.entries, i, e)
	return e
}

// lend gives e's stream room for a small group, unless it has that.
func (f *finisher) lend(e *entry) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if e.loan == nil {
		e.loan = lend(e.str)
	}
}

// look brings every entry up to date, unless that was only just done.
func (f *finisher) look() {
	if now := time.Now(); now.Sub(f.looked) >= time.Millisecond {
		f.looked, f.entries = now, slices.DeleteFunc(f.entries, f.update)
	}
}

// update reports whether e is over.
func (f *finisher) update(e *entry) bool {
	if e.stage == over {
		return true
	}
	owed, done := peek(e.str)
	f.owed, e.owed = f.owed+owed-e.owed, owed
	if e.loan != nil && owed == 0 && e.loan.recall(e.str) {
		e.loan = nil
	}
	if !done {
		return false
	}
	if e.stage == waiting {
		e.ends.sendFin() // the peer stopped it, and the library keeps it until then
	}
	e.stage, e.loan = over, nil
	return true
}

// behind returns how many bytes the peer lacks: of e, and of all series.
func (f *finisher) behind(e *entry) (own, all int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.look()
	f.update(e)
	return e.owed, f.owed
}

// pause is how long to wait before looking again.
func (f *finisher) pause(waited time.Duration) time.Duration {
	return min(max(max(f.session.conn.ConnectionStats().SmoothedRTT, waited)/8, 2*time.Millisecond), 25*time.Millisecond)
}

// close has e finished in its turn, and reset if the peer lacks any of it at the deadline.
func (f *finisher) close(e *entry, deadline time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if e.stage == over {
		e.ends.sendFin() // as in update
		return
	}
	e.stage, e.deadline = waiting, deadline
	f.look()
	f.update(e)
	f.settle(0)
}

func (f *finisher) poll() {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	f.alarm, f.entries = time.Time{}, slices.DeleteFunc(f.entries, func(e *entry) bool {
		if !f.update(e) && !e.deadline.IsZero() && !now.Before(e.deadline) {
			e.deadline = time.Time{}
			e.ends.expire()
		}
		return f.update(e)
	})
	if f.session.conn.Context().Err() == nil {
		f.settle(0)
	}
}

// allAcked lets go of the streams, and of their timer, once the peer has all that was sent.
func (f *finisher) allAcked() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.entries = slices.DeleteFunc(f.entries, f.update)
	f.settle(0)
}

// beforePacket runs on the connection's goroutine when that may send, and sets a batch of FINs if they will
// all be in the next packet. After a packet the library may first stop to read, and so find a loss.
func (f *finisher) beforePacket(afterPacket bool) {
	switch {
	case !f.batchDue.Load():
		return
	case afterPacket:
		wake(f.session.conn)
		return
	case crowded(f.session.conn):
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.batchDue.Store(false)
	f.entries = slices.DeleteFunc(f.entries, f.update)
	room := maxBatch
	for _, e := range f.entries {
		if e.batched {
			room--
		}
	}
	f.settle(max(room, 1))
}

// settle lets the FINs go whose turn it is, and sets the timer. Room is how many the next
// packet will take together, or 0 if that is not known.
func (f *finisher) settle(room int) {
	var alarm time.Time
	sooner := func(t time.Time) {
		if !t.IsZero() && (alarm.IsZero() || t.Before(alarm)) {
			alarm = t
		}
	}
	for rest := f.entries; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].series == rest[0].series {
			n++
		}
		if f.advance(rest[:n], &room) {
			sooner(time.Now().Add(f.pause(0)))
			sooner(f.alarm)
		}
		rest = rest[n:]
	}
	for _, e := range f.entries {
		sooner(e.deadline)
	}
	switch {
	case alarm.Equal(f.alarm):
	case alarm.IsZero():
		f.timer.Stop()
	case f.timer == nil:
		f.timer = time.AfterFunc(time.Until(alarm), f.poll)
	default:
		f.timer.Reset(time.Until(alarm))
	}
	f.alarm = alarm
}

// advance lets a series' next FIN go, and reports whether any still waits. Streams that lack
// nothing else end in one packet, so a round trip passes many short ones and not just one.
func (f *finisher) advance(queue []*entry, room *int) bool {
	n := 0
	for n < len(queue) && queue[n].stage == waiting && (n == 0 || queue[0].owed+queue[n].owed == 0) {
		n++
	}
	switch {
	case n <= 1:
	case *room > 0:
		if n = min(n, *room); n > 1 {
			*room = max(*room-n, 1)
			for _, e := range queue[:n] {
				e.batched = true
				e.str.SetPriority(finUrgency, true)
			}
		}
	case f.session.hasController():
		f.batchDue.Store(true)
		wake(f.session.conn)
		return true
	default:
		n = 1
	}
	for _, e := range queue[:n] {
		e.stage = closed
		e.ends.sendFin()
	}
	return slices.ContainsFunc(queue[n:], func(e *entry) bool { return e.stage == waiting })
}
