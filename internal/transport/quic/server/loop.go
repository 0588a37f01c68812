package server

import (
	"container/heap"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/transport/quic/packet"
	"github.com/hitless/hitless/internal/transport/quic/state"
	"github.com/hitless/hitless/internal/transport/socket"
)

const (
	// readFirst is how long timers wait for a socket that has more to read. An acknowledgement in there may call one off.
	readFirst = 4 * time.Millisecond
	// timersAtOnce is how many connections' timers fire between two reads.
	timersAtOnce = 16
	// worthMoving is how much later a connection's deadline must become for its timer to be moved, and not just fire in vain.
	worthMoving = 100 * time.Millisecond
)

// loop reads one socket, and keeps the timers of the connections whose IDs lead to that.
type loop struct {
	server *Server
	index  int
	port   socket.Port
	probes probeBudget

	mu     sync.Mutex
	conns  map[uint64]*Conn // by each of their IDs
	timers timers
	paced  paced
	wakeAt time.Duration // the socket's read deadline, or 0
}

func newLoop(s *Server, port socket.Port, index int) *loop {
	return &loop{server: s, index: index, port: port, probes: newProbeBudget(), conns: map[uint64]*Conn{}}
}

func (l *loop) run() {
	for firedAt := time.Duration(0); ; {
		in, more, err := l.port.Receive()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		l.dispatch(in)
		l.probes.earn(len(in))
		if now := l.server.now(); !more || now-firedAt > readFirst {
			// A socket that never empties leaves the timers as long as it has had itself.
			for firedAt = now; l.fire(firedAt) && more && firedAt-now < readFirst; {
				firedAt = l.server.now()
			}
		}
	}
}

// dispatch lets a connection take all of its datagrams before it answers.
func (l *loop) dispatch(in []socket.Datagram) {
	heard := make([]*Conn, 0, 128) // on the stack
	stale := l.server.inBacklog()
	for i := range in {
		d := &in[i]
		h, ok := packet.Parse(d.Bytes, state.IDSize)
		if !ok {
			continue
		}
		if c := l.server.find(&h); c != nil {
			if c.mu.Lock(); !c.unsettled {
				c.unsettled, c.clock, heard = true, l.server.now(), append(heard, c)
			}
			if c.receive(c.clock, d); stale {
				c.answerOnce()
			}
			c.mu.Unlock()
		} else if stale { // a caller who is still there will repeat itself
			continue
		} else if d.Bytes = l.server.meetStranger(&h, d); d.Bytes != nil {
			d.ECN = 0
			l.port.Send(*d, len(d.Bytes))
		}
	}
	for _, c := range heard {
		c.mu.Lock()
		c.unlock()
	}
}

func key(id []byte) uint64 {
	var b [8]byte
	copy(b[:], id)
	return binary.LittleEndian.Uint64(b[:])
}

// find returns a packet's connection, whichever socket that has come to.
func (s *Server) find(h *packet.Header) *Conn {
	switch {
	case h.Type == packet.OtherVersion:
		return nil
	case len(h.Destination) != state.IDSize:
		return s.door.find(h.Destination)
	}
	l := s.homes[int(h.Destination[0])%len(s.homes)]
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.conns[key(h.Destination)]
}

// newID returns a random connection ID whose first byte leads to this loop.
func (l *loop) newID(c *Conn) (id [state.IDSize]byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for homes := len(l.server.homes); ; {
		_, _ = rand.Read(id[:])
		if id[0] = byte(int(id[0])%(256/homes)*homes + l.index); l.conns[key(id[:])] == nil {
			l.conns[key(id[:])] = c
			return id
		}
	}
}

func (l *loop) retireID(id [state.IDSize]byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.conns, key(id[:]))
}

func (l *loop) list() []*Conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Collect(maps.Values(l.conns))
}

// setTimer has a connection, which is locked, ticked no later than at. 0 is never.
func (l *loop) setTimer(c *Conn, at time.Duration) {
	if at == c.timerAt || c.timerAt != 0 && at > c.timerAt && at < c.timerAt+worthMoving {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	switch c.timerAt = at; {
	case c.timerIndex < 0 && at == 0:
		return
	case at == 0:
		heap.Remove(&l.timers, c.timerIndex)
		return
	case c.timerIndex < 0:
		heap.Push(&l.timers, c)
	default:
		l.timers[c.timerIndex].at = at
		heap.Fix(&l.timers, c.timerIndex)
	}
	if l.wakeAt == 0 || at < l.wakeAt {
		l.wake(at)
	}
}

func (l *loop) wake(at time.Duration) {
	var deadline time.Time
	if l.wakeAt = at; at != 0 {
		deadline = l.server.origin.Add(at)
	}
	_ = l.port.SetReadDeadline(deadline) // it fails only once the socket is closed
}

// fire ticks some of the connections that are due, and reports whether more may be.
func (l *loop) fire(now time.Duration) bool {
	l.sendPaced()
	for range timersAtOnce {
		c := l.nextDue(now)
		if c == nil {
			return false
		}
		c.mu.Lock()
		c.timerAt, now = 0, l.server.now()
		c.state.Tick(now)
		c.unlockAt(now)
	}
	return true
}

func (l *loop) nextDue(now time.Duration) *Conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	var next time.Duration
	if len(l.timers) > 0 {
		if next = l.timers[0].at; next <= now {
			return heap.Pop(&l.timers).(*Conn)
		}
	}
	if at := l.paced.first(); at != 0 && (next == 0 || at < next) {
		next = at
	}
	if l.wakeAt != next && l.wakeAt <= now {
		l.wake(next)
	}
	return nil
}

// timers is a heap, soonest first.
type timers []timer

type timer struct {
	at   time.Duration
	conn *Conn
}

func (t timers) Len() int           { return len(t) }
func (t timers) Less(i, j int) bool { return t[i].at < t[j].at }

func (t timers) Swap(i, j int) {
	t[i], t[j] = t[j], t[i]
	t[i].conn.timerIndex, t[j].conn.timerIndex = i, j
}

func (t *timers) Push(x any) {
	c := x.(*Conn)
	c.timerIndex, *t = len(*t), append(*t, timer{c.timerAt, c})
}

func (t *timers) Pop() any {
	last := len(*t) - 1
	c := (*t)[last].conn
	c.timerIndex, *t = -1, slices.Delete(*t, last, last+1)
	return c
}
