package network

import (
	"cmp"
	"syscall"
	"time"
)

const (
	minTimeout  = 200 * time.Millisecond
	maxTimeouts = 10
)

// stamp tells one sending of a segment from another, as TCP's timestamps do.
type stamp struct {
	serial int64
	sentAt time.Duration
}

// segment is shared by the two ends.
type segment struct {
	start int64
	data  []byte
	fin   bool

	arrival int64 // its rank at the receiver; 0 until it has come
	came    stamp // of the sending that came first

	stamp        // of the latest
	lost, sacked bool
	before       delivery // when it was sent
	idle         bool     // the sender had been short of bytes
}

func (s *segment) end() int64 {
	if s.fin {
		return s.start + int64(len(s.data)) + 1
	}
	return s.start + int64(len(s.data))
}

// sending is the sender's half of a Conn. It finds losses as Linux does: by a later
// packet's arrival, by a probe of the tail, or else by a timeout.
type sending struct {
	unsent               []byte
	mss, maxUnsent       int
	gathering, finishing bool
	finSent              bool

	flight              []*segment
	acked, next, window int64
	flying              int // bytes that are neither acknowledged nor lost
	sacked, lost        int // segments of the flight
	repairUntil         int64

	rtt, rttSpread time.Duration
	probed         bool
	timeouts       int
	timeout, pacer alarm
	pacedUntil     time.Duration
	congestion

	segments, resent, resentBytes int64
}

// push sends what the windows and the pace allow.
func (c *Conn) push(now time.Duration) {
	for c.established && c.err == nil && c.flying < c.cwnd {
		if c.pacedUntil > now+time.Millisecond {
			c.pacer.set(c.n, c.pacedUntil)
			break
		}
		s := c.nextSegment()
		if s == nil {
			c.idleUntil = c.delivered + int64(c.flying) + 1
			break
		}
		c.flying += len(s.data)
		c.send(s, now)
	}
	if c.hasRoom() {
		c.writers.Broadcast()
	}
	if c.established && c.timeout.due == 0 {
		c.armTimeout(now)
	}
}

func (c *Conn) nextSegment() *segment {
	for i := 0; c.lost > 0; i++ {
		if s := c.flight[i]; s.lost {
			s.lost = false
			c.lost--
			return s
		}
	}
	size := max(min(len(c.unsent), c.mss, int(c.window-c.next)), 0)
	fin := c.finishing && !c.finSent && size == len(c.unsent)
	if !fin && (size == 0 || c.gathering && len(c.unsent) < c.mss) {
		return nil
	}
	s := &segment{start: c.next, data: c.unsent[:size], fin: fin}
	if c.unsent = c.unsent[size:]; len(c.unsent) == 0 {
		c.unsent = nil
	}
	c.flight, c.next, c.finSent = append(c.flight, s), s.end(), fin
	return s
}

func (c *Conn) send(s *segment, now time.Duration) {
	if s.serial > 0 {
		c.resent++
		c.resentBytes += int64(len(s.data))
	}
	if len(c.flight) == 1 {
		c.ackedAt, c.lastSentAt = now, now
	}
	c.segments++
	s.sentAt, s.serial, s.before, s.idle = now, c.segments, c.delivery, c.delivered < c.idleUntil
	c.pacedUntil = max(c.pacedUntil, now) + time.Duration(float64(len(s.data))/c.pace()*float64(time.Second))
	c.transmit(&packet{data: s.data, tcpHeader: tcpHeader{segment: s, stamp: s.stamp}}, now)
}

func (c *Conn) takeAck(h *tcpHeader, now time.Duration) {
	c.window = h.window
	var newest *segment
	var needless bool // a segment that was given up has only been slow
	before := c.delivered
	arrived := func(s *segment) {
		if s.sacked {
			return
		}
		if c.sacked++; s.lost {
			c.lost--
		} else {
			c.flying -= len(s.data)
		}
		needless = needless || s.lost || s.came != s.stamp
		s.sacked, s.lost = true, false
		if c.delivered += int64(len(s.data)); newest == nil || s.came.serial > newest.came.serial {
			newest = s
		}
	}
	for c.acked = max(c.acked, h.ack); len(c.flight) > 0 && c.flight[0].end() <= c.acked; c.sacked-- {
		arrived(shift(&c.flight))
	}
	for i := 0; h.sack > 0 && i < len(c.flight); i++ {
		if s := c.flight[i]; s.arrival > 0 && s.arrival <= h.sack {
			arrived(s)
		}
	}
	if needless {
		c.undoRepair()
	}
	if newest != nil {
		if c.timeTrip(now - newest.came.sentAt); h.sack > 0 || c.repairing() {
			c.loseBefore(newest.came.serial)
		}
		if !c.repairing() {
			c.cwnd, c.cwndBefore = max(c.cwnd, c.cwndBefore), 0
		}
		c.adjust(newest, int(c.delivered-before), c.mss, now)
		c.timeouts, c.probed, c.timeout.due = 0, false, 0
	}
	c.push(now)
}

// loseBefore gives up the segments that were last sent before some other.
func (c *Conn) loseBefore(serial int64) {
	for _, s := range c.flight {
		if s.serial < serial && !s.sacked && !s.lost {
			s.lost = true
			c.lost++
			c.flying -= len(s.data)
			if !c.repairing() {
				c.beginRepair(c.flying + len(s.data))
			}
			c.cwnd = max(c.cwnd-len(s.data), c.mss) // acknowledgements win it back
		}
	}
}

func (c *Conn) repairing() bool { return c.acked < c.repairUntil }

// beginRepair cuts the window, until all that has been sent so far is acknowledged.
func (c *Conn) beginRepair(cwnd int) {
	c.repairUntil, c.cwnd, c.cwndBefore = c.next, cwnd, max(c.cwnd, c.cwndBefore)
}

func (c *Conn) undoRepair() {
	for _, s := range c.flight {
		if s.lost {
			s.lost = false
			c.flying += len(s.data)
		}
	}
	c.lost, c.repairUntil = 0, 0
}

func (c *Conn) timeTrip(trip time.Duration) {
	if trip = max(trip, grain); c.rtt == 0 {
		c.rtt, c.rttSpread = trip, trip/2
	}
	c.rttSpread += ((trip - c.rtt).Abs() - c.rttSpread) / 4
	c.rtt += (trip - c.rtt) / 8
	c.minRTT = min(cmp.Or(c.minRTT, trip), trip)
}

func (c *Conn) mayProbe() bool { return !c.probed && c.timeouts == 0 && !c.repairing() }

func (c *Conn) armTimeout(now time.Duration) {
	wait := (c.rtt + max(4*c.rttSpread, minTimeout)) << c.timeouts
	switch {
	case len(c.flight) == 0 && (len(c.unsent) == 0 || c.next < c.window):
		return
	case len(c.flight) > 1 && c.mayProbe(): // a lone packet's acknowledgement may be delayed
		wait = min(wait, 2*c.rtt+4*time.Millisecond)
	}
	c.timeout.set(c.n, now+wait)
}

func (c *Conn) timedOut(now time.Duration) {
	switch {
	case c.timeouts == maxTimeouts:
		c.end(syscall.ETIMEDOUT)
	case !c.established:
		c.timeouts++
		c.sendSyn(now)
	case len(c.flight) == 0: // the window is closed
		c.timeouts = min(c.timeouts+1, maxTimeouts/2)
		c.transmit(&packet{tcpHeader: tcpHeader{poll: true}}, now)
	case len(c.flight) > 1 && c.mayProbe():
		c.probed = true
		c.send(c.flight[len(c.flight)-1], now)
	default:
		c.timeouts++
		c.beginRepair(1)
		c.loseBefore(c.segments + 1)
	}
	c.push(now)
}
