package quicmux

import (
	"slices"
	"sync"
	"time"

	"github.com/quic-go/quic-go"
)

// slowestLine is the rate, in bytes a second, that a line is trusted to keep however it worsens.
const slowestLine = 8 << 10

// lanes follows the streams of one connection that are in a lane, until the peer has
// all of each or it is reset, and sends their FINs in turn. Nothing announces an
// acknowledgement, so whoever waits for one looks again every so often.
type lanes struct {
	conn *quic.Conn

	mu     sync.Mutex
	queues map[uint64][]*entry // oldest first
	owed   int                 // by all entries
	looked time.Time
	timer  *time.Timer // set while a FIN waits
}

// entry is a stream in a lane.
type entry struct {
	lane   uint64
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
func (l *lanes) join(lane uint64, str writer) *entry {
	e := &entry{lane: lane, str: underlying(str), finish: str.Close}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.queues == nil {
		l.queues = make(map[uint64][]*entry, 1)
	}
	l.queues[lane] = append(l.queues[lane], e)
	return e
}

// look brings every entry up to date, unless that was only just done.
func (l *lanes) look() {
	now := time.Now()
	if now.Sub(l.looked) < time.Millisecond {
		return
	}
	l.looked = now
	for lane, queue := range l.queues {
		if l.queues[lane] = slices.DeleteFunc(queue, l.update); len(l.queues[lane]) == 0 {
			delete(l.queues, lane)
		}
	}
}

// update reports whether e is over.
func (l *lanes) update(e *entry) bool {
	owed, done := peek(e.str)
	l.owed, e.owed = l.owed+owed-e.owed, owed
	if done {
		if e.stage == waiting {
			_ = e.finish() // the peer stopped it, and the library keeps it until then
		}
		e.stage = over
	}
	return done
}

// behind returns how many bytes the peer lacks: of e, and of all lanes.
func (l *lanes) behind(e *entry) (own, all int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.look()
	l.update(e)
	return e.owed, l.owed
}

// pause is how long to wait before looking again.
func (l *lanes) pause(waited time.Duration) time.Duration {
	return min(max(max(l.conn.ConnectionStats().SmoothedRTT, waited)/8, 2*time.Millisecond), 25*time.Millisecond)
}

// close has e finished in its turn.
func (l *lanes) close(e *entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	e.stage = waiting
	if l.look(); !l.update(e) && l.advance(l.queues[e.lane]) && l.timer == nil {
		l.timer = time.AfterFunc(l.pause(0), l.poll)
	}
}

func (l *lanes) poll() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.look()
	more := false
	for _, queue := range l.queues {
		more = l.advance(queue) || more
	}
	if more && l.conn.Context().Err() == nil {
		l.timer.Reset(l.pause(0))
	} else {
		l.timer = nil
	}
}

// advance lets a lane's next FIN go, and reports whether any still waits. Streams that lack
// nothing else end in one packet, so a round trip passes many short ones and not just one.
func (l *lanes) advance(queue []*entry) bool {
	n := 0
	for n < len(queue) && queue[n].stage == waiting && (n == 0 || queue[0].owed+queue[n].owed == 0) {
		n++
	}
	if n > 1 {
		defer holdPackets(l.conn)()
	}
	for _, e := range queue[:n] {
		e.stage = closed
		_ = e.finish() // it fails only on a stream that has been reset
	}
	return slices.ContainsFunc(queue[n:], func(e *entry) bool { return e.stage == waiting })
}

// expire reports whether the peer still lacks some of e, whose time is up.
func (l *lanes) expire(e *entry) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.look()
	return !l.update(e)
}
