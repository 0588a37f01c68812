package state

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/transport/quic/packet"
)

// Level is a level of encryption, each of which numbers its own packets.
type Level uint8

// The levels.
const (
	Initial Level = iota
	Handshake
	Application
)

const (
	// ackDelay leaves a late timer room within the 25 ms that a client assumes.
	ackDelay = 20 * time.Millisecond
	// helloAckDelay lets the rest of a hello come, so that one packet answers it all.
	helloAckDelay = 5 * time.Millisecond
	// ackUnit is what the default exponent makes of an acknowledgement's delay.
	ackUnit = 8 * time.Microsecond
	// maxAckSpans is how many runs of packets are remembered. Any packet before them is taken for a duplicate.
	maxAckSpans = 32
)

// space is the packets of one Level, both ways.
type space struct {
	level      Level
	open, seal *packet.Keys // nil before TLS has given them, and once they are discarded

	next     int64 // the number of the next packet to send
	acked    int64 // the greatest that the client has acknowledged, or -1
	history  history
	askedAt  time.Duration // when the last packet left that has to be acknowledged
	lossAt   time.Duration // when one that has been overtaken counts as lost, or 0
	received spans
	floor    int64
	newestAt time.Duration // when the greatest number was received
	marks    [4]int64      // by ECN
	news     bool          // a packet has come since the last acknowledgement
	ackAt    time.Duration // when one is due, or 0
}

// spaces lists those that have keys to send with. The rest are nil.
func (c *Conn) spaces() (all [3]*space) {
	for level := range all {
		if s := c.space(Level(level)); s != nil && s.seal != nil {
			all[level] = s
		}
	}
	return all
}

func (c *Conn) space(level Level) *space {
	switch {
	case level == Application:
		return &c.app
	case c.shake == nil:
		return nil
	}
	return &c.shake.spaces[level]
}

// expected is one over the greatest number received.
func (s *space) expected() int64 {
	if len(s.received) == 0 {
		return 0
	}
	return s.received[len(s.received)-1].To
}

// note records a packet, and when to acknowledge it (RFC 9000, section 13.2).
func (s *space) note(now time.Duration, number int64, mark packet.ECN, asks bool) {
	expected := s.expected()
	if number >= expected {
		s.newestAt = now
	}
	if s.received.add(number, number+1); len(s.received) > maxAckSpans {
		s.floor = s.received[0].To
		s.received = slices.Delete(s.received, 0, 1)
	}
	s.marks[mark]++
	switch s.news = true; {
	case !asks:
	case s.level == Initial:
		s.ackAt = sooner(s.ackAt, now+helloAckDelay)
	case s.level == Handshake || s.ackAt != 0 || number != expected:
		s.ackAt = now
	default:
		s.ackAt = now + ackDelay
	}
}

func (s *space) appendAck(b []byte, now time.Duration) []byte {
	s.news, s.ackAt = false, 0
	return s.appendSpareAck(b, now)
}

// appendSpareAck leaves the acknowledgement due, for a packet that may never reach the client.
func (s *space) appendSpareAck(b []byte, now time.Duration) []byte {
	return packet.AppendAck(b, s.received, int64(max(now-s.newestAt, 0)/ackUnit), &s.marks)
}
