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

// finisher follows the streams of one connection that are in a series, until the peer has
// all of each or it is reset, and sends their FINs in turn. Nothing announces an
// acknowledgement, so whoever waits for one looks again every so often.
type finisher struct {
	session  *session
	batchDue atomic.Bool // several FINs wait for betweenPackets

	mu     sync.Mutex
	queues map[uint64][]*entry // oldest first
	owed   int                 // by all entries
	looked time.Time
	timer  *time.Timer // set while a FIN waits
}

// entry is a stream in a series.
type entry struct {
	series uint64
	str    *quic.SendStream
	finish func() error // sends the FIN
	owed   int          // at most this many bytes are not acknowledged
	stage  stage
}

type stage uint8

const (
	writing stage = iota
	waiting       // for its turn to finish
	closed
	over
)

// join enters a stream that has not been written to.
func (f *finisher) join(series uint64, str *quic.SendStream, finish func() error) *entry {
	e := &entry{series: series, str: str, finish: finish}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.queues == nil {
		f.queues = make(map[uint64][]*entry, 1)
	}
	f.queues[series] = append(f.queues[series], e)
	return e
}

// look brings every entry up to date, unless that was only just done.
func (f *finisher) look() {
	now := time.Now()
	if now.Sub(f.looked) < time.Millisecond {
		return
	}
	f.looked = now
	for series, queue := range f.queues {
		if f.queues[series] = slices.DeleteFunc(queue, f.update); len(f.queues[series]) == 0 {
			delete(f.queues, series)
		}
	}
}

// update reports whether e is over.
func (f *finisher) update(e *entry) bool {
	owed, done := peek(e.str)
	f.owed, e.owed = f.owed+owed-e.owed, owed
	if done {
		if e.stage == waiting {
			_ = e.finish() // the peer stopped it, and the library keeps it until then
		}
		e.stage = over
	}
	return done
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

// close has e finished in its turn.
func (f *finisher) close(e *entry) {
	f.mu.Lock()
	defer f.mu.Unlock()
	e.stage = waiting
	if f.look(); !f.update(e) && f.advance(f.queues[e.series], false) && f.timer == nil {
		f.timer = time.AfterFunc(f.pause(0), f.poll)
	}
}

func (f *finisher) poll() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.look()
	more := false
	for _, queue := range f.queues {
		more = f.advance(queue, false) || more
	}
	if more && f.session.conn.Context().Err() == nil {
		f.timer.Reset(f.pause(0))
	} else {
		f.timer = nil
	}
}

// betweenPackets runs on the connection's goroutine, so the FINs that it sets share the next packet.
func (f *finisher) betweenPackets() {
	if !f.batchDue.Load() {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.batchDue.Store(false)
	for _, queue := range f.queues {
		f.advance(queue, true)
	}
}

// advance lets a series' next FIN go, and reports whether any still waits. Streams that lack
// nothing else end in one packet, so a round trip passes many short ones and not just one.
func (f *finisher) advance(queue []*entry, betweenPackets bool) bool {
	n := 0
	for n < len(queue) && queue[n].stage == waiting && (n == 0 || queue[0].owed+queue[n].owed == 0) {
		n++
	}
	switch {
	case n <= 1 || betweenPackets:
	case f.session.hasController():
		f.batchDue.Store(true)
		for _, e := range queue[:n] {
			e.str.SetPriority(finUrgency, true) // which also wakes that goroutine
		}
		return true
	default:
		n = 1
	}
	for _, e := range queue[:n] {
		e.stage = closed
		_ = e.finish() // it fails only on a stream that has been reset
	}
	return slices.ContainsFunc(queue[n:], func(e *entry) bool { return e.stage == waiting })
}

// expire reports whether the peer still lacks some of e, whose time is up.
func (f *finisher) expire(e *entry) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.look()
	return !f.update(e)
}
