package state

import (
	"time"

	"github.com/hitless/hitless/internal/transport/quic/packet"
)

// A lost packet costs a round trip. If it is the last, or is itself a repair, it costs a timeout or a second round trip,
// and those make a lossy line's longest gaps. So on such a line they are sent twice, once there is nothing else to send.

const (
	// longPath is the least round trip on which that is worth a packet.
	longPath = 20 * time.Millisecond
	// A line counts as lossy until it has carried lossyFor packets without a loss.
	lossyFor = 1000
	// One copy is earned by packetsPerCopy others, and mostCopies can be saved up.
	packetsPerCopy, mostCopies = 24, 8
)

// tails is by the numbers of packets.
type tails struct {
	lossyUntil int64
	paidUntil  int64
	from       int64 // those before it have been considered, or are copies
	copying    bool
}

// copyTail is for when all has been sent, and reports whether it has queued anything.
func (c *Conn) copyTail() bool {
	t, s := &c.tails, &c.app
	from := t.from
	if t.from = s.next; t.copying || from == s.next || s.next > t.lossyUntil || c.rtt.least < longPath || c.timeouts > 0 {
		t.copying = false
		return false
	}
	t.paidUntil = max(t.paidUntil, s.next-mostCopies*packetsPerCopy)
	live, copied := s.history.live(), int64(-1)
	for i := len(live) - 1; i >= 0 && live[i].number >= from; i-- {
		r := &live[i]
		if r.kind != packet.Stream || r.more > 0 || !r.repair && r.number != s.next-1 {
			continue
		}
		if r.number != copied {
			if t.paidUntil+packetsPerCopy > s.next {
				break
			}
			t.paidUntil += packetsPerCopy
		}
		c.onFrameLost(s, r)
		r.repeated, copied, t.copying = true, r.number, true
	}
	return t.copying
}
