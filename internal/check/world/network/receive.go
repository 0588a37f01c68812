package network

import (
	"cmp"
	"slices"
	"syscall"
	"time"
)

// ackDelay is how long an acknowledgement may wait for an answer to ride on.
const ackDelay = 40 * time.Millisecond

// receiving is the receiver's half of a Conn.
type receiving struct {
	received, offered int64 // as tcpHeader's ack and window
	arrivals          int64
	early             []*segment // in order
	queue             [][]byte
	unread, room      int
	finished          bool
	heardAt           time.Duration

	unanswered int  // bytes since the last acknowledgement
	chatty     bool // it has been answering what it gets, so acknowledgements wait
	delayedAck alarm
}

func (c *Conn) receive(p *packet, now time.Duration) {
	switch {
	case c.host.forgot(&c.used, now):
	case p.reset && c.established:
		c.end(syscall.ECONNRESET)
	case p.reset:
		c.end(syscall.ECONNREFUSED)
	case c.err != nil, c.closed && len(p.data) > 0:
		c.peer = p.sender
		c.abort(syscall.ECONNRESET)
	default:
		if !c.established {
			if c.establish(p, now); c.err != nil {
				return
			}
		}
		switch {
		case p.segment != nil:
			c.store(p.segment, p.stamp, now)
		case p.syn, p.poll:
			c.delayedAck.set(c.n, now+ackDelay)
		}
		c.takeAck(&p.tcpHeader, now)
	}
}

func (c *Conn) store(s *segment, came stamp, now time.Duration) {
	inOrder := s.start == c.received && len(c.early) == 0
	if c.heardAt = now; s.arrival == 0 {
		c.arrivals++
		s.arrival, s.came = c.arrivals, came
		i, _ := slices.BinarySearchFunc(c.early, s, func(a, b *segment) int { return cmp.Compare(a.start, b.start) })
		c.early = slices.Insert(c.early, i, s)
	}
	for len(c.early) > 0 && c.early[0].start == c.received {
		next := shift(&c.early)
		c.queue, c.received, c.finished = append(c.queue, next.data), next.end(), next.fin
		c.unread += len(next.data)
		c.readers.Signal()
	}
	switch c.unanswered += len(s.data); {
	case !inOrder, c.unanswered > c.mss, !c.chatty:
		c.delayedAck.set(c.n, now) // after the other packets of this instant
	case c.delayedAck.due == 0:
		c.delayedAck.set(c.n, now+ackDelay)
	}
}

func (c *Conn) acknowledge(now time.Duration) {
	c.chatty = c.chatty && now == c.heardAt
	c.transmit(new(packet), now)
}

// take reads from the queue, and says so if the sender may be waiting for the room.
func (c *Conn) take(b []byte) (n int) {
	for n < len(b) && len(c.queue) > 0 {
		copied := copy(b[n:], c.queue[0])
		if n, c.queue[0] = n+copied, c.queue[0][copied:]; len(c.queue[0]) == 0 {
			shift(&c.queue)
		}
	}
	c.unread -= n
	if free := c.room - c.unread; c.err == nil && free >= c.room/2 && int64(free) >= 2*(c.offered-c.received) {
		c.transmit(new(packet), c.n.now())
	}
	return n
}
