package state

import (
	"time"

	"github.com/hitless/hitless/internal/transport/quic/packet"
)

const (
	// safeSize fits the least MTU of IPv6. A connection starts with it, unless the client's first datagram was smaller.
	safeSize = 1232
	// JumboSize is the datagram for a client that splits them: as many full packets as fit a jumbo frame.
	JumboSize = 6 * MaxSize
	// mtuProbe is the kind of a probe's record. Its length is the datagram's.
	mtuProbe = packet.Padding
	// blackHoleAfter is how many acknowledgements may miss large packets, with none arriving, before the path is taken to have narrowed.
	// Timeouts don't count: a port that drops everything for a while would then be sent a fifth more packets.
	blackHoleAfter = 3
	// One acknowledgement is enough if it has a small probe, and misses wholeFlight large packets with none arriving.
	wholeFlight = 16
	// searchAgain is how long a search stands that has not found the largest size. Its probes may only have met congestion.
	searchAgain = time.Minute
)

// probeSizes are tried in turn until one arrives. Most paths take the first, so a search is one packet. The rest fit common tunnels.
var probeSizes = [...]int{JumboSize, MaxSize, MaxSize, 1392, 1392, 1332, safeSize}

// mtuSearch finds how large a datagram the path carries (RFC 9000, section 14.3).
type mtuSearch struct {
	size     int
	tried    int  // of probeSizes
	wanted   bool // the first stream has been opened, or a packet has been full since the last probe
	probing  bool
	misses   int
	probedAt time.Duration
}

// AllowJumbo says that the client splits a datagram of over MaxSize into packets of that size. That is no part of QUIC.
func (c *Conn) AllowJumbo() { c.path.jumbo = true }

// isFull reports whether the arrival of some packets shows that the size in use still passes.
func (m *mtuSearch) isFull(r *record) bool {
	return int(r.size) >= m.size || r.size == MaxSize && r.more > 0
}

func (m *mtuSearch) onProbeAcked(size int) { m.size, m.probing = max(m.size, size), false }

// onLoss reports whether the path has narrowed.
func (m *mtuSearch) onLoss() bool {
	if m.misses++; m.misses < blackHoleAfter {
		return false
	}
	m.restart()
	return true
}

// restart falls back to the least size. If the path has not narrowed after all, the first probe undoes that.
func (m *mtuSearch) restart() { *m = mtuSearch{size: packet.MinSize, wanted: true} }

// isLarge reports whether a packet's loss says anything about the size in use.
func (m *mtuSearch) isLarge(r *record) bool {
	return r.size > packet.MinSize && int(r.size) <= m.size && r.kind != mtuProbe
}

// packetSize is the least size while the client is silent, so that something gets through if the path has narrowed.
func (c *Conn) packetSize() int {
	if c.timeouts > 0 {
		return packet.MinSize
	}
	return min(c.mtu.size, MaxSize)
}

// datagramSize is that for packets of a size.
func (c *Conn) datagramSize(packets int) int {
	if packets == MaxSize {
		return c.mtu.size
	}
	return packets
}

// sendMTUProbe returns a probe if one is due.
func (c *Conn) sendMTUProbe(now time.Duration, b []byte) []byte {
	m := &c.mtu
	if now > m.probedAt+searchAgain {
		m.tried = 0
	}
	if m.tried == 0 && (!c.path.jumbo || c.peer.MaxSize < MaxSize) {
		m.tried++
	}
	if !m.wanted || m.probing || m.tried == len(probeSizes) || c.timeouts > 0 {
		return b
	}
	size := probeSizes[m.tried]
	if size != JumboSize {
		size = int(min(int64(size), c.peer.MaxSize))
	}
	if size <= m.size || !c.sender.CanSend(c.inFlight) {
		return b
	}
	m.tried++
	m.wanted, m.probing, m.probedAt = false, true, now
	var d draft
	c.begin(&d, now, &c.app, b, min(size, MaxSize), &c.path)
	d.b = append(d.b, packet.Ping)
	d.record(record{kind: mtuProbe, length: uint16(size)})
	d.pad(d.limit)
	clear(b[c.finish(&d):size]) // zeros are no packet
	return b[:size]
}
