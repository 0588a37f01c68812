package state

import (
	"time"

	"github.com/hitless/hitless/internal/transport/quic/packet"
)

const (
	// BatchSize is the room that Send needs: as many full packets as one system call takes.
	BatchSize = 45 * MaxSize
	// maxRecords bounds the frames in flight, whatever window a client's acknowledgements have earned.
	maxRecords = 1 << 14
	// controlRoom holds any one frame that has no data.
	controlRoom = 40
)

// dueFrames are the frames of the connection itself that have to be sent.
type dueFrames uint16

const (
	pingDue dueFrames = 1 << iota
	handshakeDoneDue
	maxDataDue
	maxStreamsDue // shifted by the direction
	_
	streamsBlockedDue // likewise
	_
	idsDue
	idsWaiting // for a packet that is going anyway
)

// Batch is datagrams to send, end to end. All but the last have Size bytes.
type Batch struct {
	Bytes []byte
	Size  int
	To    Route
	Mark  packet.ECN
}

func single(datagram []byte, to Route) Batch {
	return Batch{Bytes: datagram, Size: len(datagram), To: to}
}

// Send fills a buffer with what may be sent now. The batch is empty if there is nothing.
func (c *Conn) Send(now time.Duration, buffer *[BatchSize]byte) Batch {
	b := buffer[:0]
	c.sendAt = 0
	switch c.renewKeys(now); {
	case c.end != nil:
		return single(c.sendClose(now, b), c.path.Route)
	case c.waitsForTLS():
		return Batch{}
	case c.shake != nil:
		return single(c.sendHandshake(now, b), c.path.Route)
	}
	if batch := c.sendOnPaths(now, b); len(batch.Bytes) > 0 {
		return batch
	}
	if now < c.heldUntil && c.unsent < int64(c.packetSize()) {
		c.sendAt = c.heldUntil
		return Batch{}
	}
	c.heldUntil = 0
	size, mark := c.packetSize(), c.ecn.mark()
	for full := true; full && len(b)+size <= BatchSize; {
		if b = c.sendRun(now, b, size, mark); len(b)+size > BatchSize {
			break
		}
		n := c.sendPacket(now, b[len(b):], size, mark)
		b, full = b[:len(b)+n], n == size
	}
	if len(b) == 0 {
		if c.queue.first == nil && c.copyTail() {
			return c.Send(now, buffer)
		}
		return single(c.sendMTUProbe(now, b), c.path.Route)
	}
	c.mtu.wanted = c.mtu.wanted || len(b) > size
	return Batch{b, c.datagramSize(size), c.path.Route, mark}
}

// HasFrames reports whether anything but an acknowledgement may be waiting to be sent.
func (c *Conn) HasFrames() bool { return c.queue.first != nil || c.hasOwnFrames() }

func (c *Conn) hasOwnFrames() bool {
	ticket := &c.keys.ticket
	return c.due&^idsWaiting != 0 || ticket.sent < ticket.end || len(ticket.lost) > 0
}

// mayAsk reports whether a packet may be sent that has to be acknowledged. The sender is asked even if there is nothing to send: that is how it learns of it.
func (c *Conn) mayAsk(now time.Duration) bool {
	room := c.sender.CanSend(c.inFlight) && len(c.app.history.live()) < maxRecords && (c.leastWait == 0 || c.inFlight == 0)
	paced := room && !c.sender.HasBudget(now)
	switch {
	case !c.HasFrames():
		c.probes = 0
		return false
	case c.probes > 0:
		c.probes--
		return true
	case paced:
		if next := c.sender.NextSend(); next > now {
			c.sendAt = next
		}
	}
	return room && !paced
}

// sendPacket puts a packet of an established connection at the start of b, and returns its size, or 0.
func (c *Conn) sendPacket(now time.Duration, b []byte, size int, mark packet.ECN) int {
	s := &c.app
	asks, ackDue := c.mayAsk(now), passed(s.ackAt, now)
	if !asks && !ackDue {
		return 0
	}
	d := draft{marked: mark != packet.NotECT}
	c.begin(&d, now, s, b, size, &c.path)
	news, ackAt := s.news, s.ackAt
	if news {
		d.b = s.appendAck(d.b, now)
	}
	if asks {
		c.appendFrames(&d)
	}
	if !d.asks && !ackDue { // the streams in the queue had nothing left to say
		s.news, s.ackAt = news, ackAt
		return 0
	}
	if c.queue.first != nil && d.room() < 3*controlRoom {
		d.pad(d.limit) // so that the batch goes on
	}
	c.keys.unanswered = c.keys.unanswered && !news
	return c.finish(&d)
}

func (c *Conn) appendFrames(d *draft) {
	due := c.due
	if c.due = 0; due != 0 {
		if due&handshakeDoneDue != 0 {
			d.control(packet.HandshakeDone)
		}
		if due&maxDataDue != 0 {
			d.control(packet.MaxData, c.window.limit)
		}
		for direction := range c.theirs {
			if due&(maxStreamsDue<<direction) != 0 {
				d.control(packet.MaxStreamsBidi+uint8(direction), c.theirs[direction].limit)
			}
			if ours := &c.ours[direction]; due&(streamsBlockedDue<<direction) != 0 && ours.left() == 0 {
				ours.told.append(d, packet.StreamsBlockedBidi+uint8(direction), ours.limit)
			}
		}
		if due&(idsDue|idsWaiting) != 0 && !c.appendIDs(d) {
			c.due = idsDue
		}
	}
	if len(c.keys.ticket.chunks) > 0 {
		c.appendCrypto(d)
	}
	if c.appendStreams(d); due&pingDue != 0 && !d.asks {
		d.control(packet.Ping)
	}
}

// draft is a packet that is being written.
type draft struct {
	b                  []byte
	limit              int // of b's length
	numberAt, framesAt int
	space              *space
	path               *path
	now                time.Duration
	asks               bool // for an acknowledgement
	marked             bool
}

// begin starts a packet of up to size bytes at the start of b, which is empty.
func (c *Conn) begin(d *draft, now time.Duration, s *space, b []byte, size int, p *path) {
	switch s.level {
	case Application:
		if s.next == c.nextSkip {
			c.skipped = s.next
			s.next++
			c.planSkip()
		}
		b = packet.AppendShort(b, p.id.id.Bytes(), c.keys.sealPhase)
	case Handshake:
		b = packet.AppendLong(b, packet.Handshake, p.id.id.Bytes(), c.ids.own[0].id[:])
	case Initial:
		b = packet.AppendLong(b, packet.Initial, p.id.id.Bytes(), c.ids.own[0].id[:])
	}
	d.b = packet.AppendNumber(b, s.next, s.acked)
	d.numberAt, d.framesAt, d.limit = len(b), len(d.b), size-packet.TagSize
	d.space, d.path, d.now = s, p, now
}

func (d *draft) room() int   { return d.limit - len(d.b) }
func (d *draft) empty() bool { return len(d.b) == d.framesAt }

func (d *draft) pad(length int) {
	clear(d.b[len(d.b):length])
	d.b = d.b[:length]
}

// record notes a frame that has been appended.
func (d *draft) record(r record) {
	r.number, r.sentAt, d.asks = d.space.next, d.now, true
	d.space.history.add(r)
}

// control appends a frame of numbers, of which the first says what it is about.
func (d *draft) control(kind uint8, fields ...int64) {
	d.b = packet.Append(append(d.b, kind), fields...)
	r := record{kind: kind}
	if len(fields) > 0 {
		r.stream = fields[0]
	}
	d.record(r)
}

// finish seals a packet and counts it as sent. It returns its size.
func (c *Conn) finish(d *draft) int {
	s := d.space
	size := len(s.seal.Seal(d.b, d.numberAt, d.framesAt, s.next))
	if d.asks {
		last := &s.history.records[len(s.history.records)-1]
		last.size, last.marked = uint16(size), d.marked
		if last.kind != mtuProbe {
			s.askedAt, c.askedAt = d.now, sooner(c.askedAt, d.now)
		}
		if s.level == Application {
			c.inFlight += int64(size)
		}
		if c.sender != nil {
			c.sender.OnSent(d.now, s.next, int64(size))
		}
	}
	s.next++
	c.stats.Sent++
	d.path.sent += size
	return size
}
