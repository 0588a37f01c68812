package state

import "github.com/hitless/hitless/internal/transport/quic/packet"

// The client is told once of each of its limits that holds the server up (RFC 9000, sections 4.1 and 4.6).

// complaint is one more than the limit that the client was last told of, or 0.
type complaint int64

// append reports false if a frame was due, and the packet had no room for it. The last of the fields is the limit.
func (told *complaint) append(d *draft, kind uint8, fields ...int64) bool {
	this := complaint(fields[len(fields)-1] + 1)
	if *told != this && d.room() >= controlRoom {
		*told = this
		d.control(kind, fields...)
	}
	return *told == this
}

// appendBlocked is for a stream that has bytes which it may not send. It reports whether there was room.
func (s *Stream) appendBlocked(d *draft) bool {
	all := &s.conn.credit
	return (s.out.sent < s.limit || s.told.append(d, packet.StreamDataBlocked, s.id, s.limit)) &&
		(all.left() > 0 || all.told.append(d, packet.DataBlocked, all.limit))
}

// WaitToOpen says that a stream is wanted, which CanOpen has denied.
func (c *Conn) WaitToOpen(bidirectional bool) {
	c.due |= streamsBlockedDue << directionOf(bidirectional)
}

func (c *Conn) onBlockedLost(r *record) {
	switch r.kind {
	case packet.StreamDataBlocked:
		if s := c.find(r.stream); s != nil {
			s.told = 0
			c.queue.push(s)
		}
	case packet.DataBlocked:
		if c.credit.told = 0; len(c.starved) > 0 {
			c.queue.push(c.starved[0])
		}
	default:
		direction := r.kind - packet.StreamsBlockedBidi
		c.ours[direction].told = 0
		c.due |= streamsBlockedDue << direction
	}
}
