package link

import (
	"time"

	"github.com/hitless/hitless/internal/machine"
)

// Waking for a frame costs more than decrypting it. So an edge reads its busy lanes together, on the clock's
// multiples of readEvery, where its ticks fall too. A relay that forwards media reads at once, since the waits
// would add up along a path. See journal/link-reads.md.
const readEvery, forwardingLasts = 5 * time.Millisecond, time.Second

// rest comes between two reads of a media lane.
func (n *lane) rest(m *Manager) {
	now, before := time.Since(m.epoch), n.readAt
	n.readAt = now
	if n.sock != nil && now-before < 2*readEvery && now >= time.Duration(m.forwardsUntil.Load()) {
		n.sock.Rest(time.Now().Add(machine.Coarse(0, readEvery)))
	}
}

// noteForwarding is called at each tick in which a wide lane has carried something.
func (m *Manager) noteForwarding() {
	m.forwardsUntil.Store(int64(time.Since(m.epoch) + forwardingLasts))
}
