package quicmux

import (
	"sync"
	"sync/atomic"
	"time"
)

// Left alone, the library makes a packet of each small write: an idle core takes the connection's
// goroutine at once. So the controller refuses packets while more is known to be coming.
// Acknowledgements still go when they are due.

// gathering lets the messages that begin or end a viewer's requests share packets.
type gathering struct {
	lasts time.Duration
	until atomic.Pointer[time.Time] // nil if no packet has to wait
}

// begin keeps packets back for a moment, unless they already are.
func (g *gathering) begin() {
	if g.lasts > 0 && g.left() == 0 {
		g.until.Store(new(time.Now().Add(g.lasts)))
	}
}

// left is how much longer packets wait.
func (g *gathering) left() time.Duration {
	until := g.until.Load()
	if until == nil {
		return 0
	}
	left := time.Until(*until)
	if left <= 0 {
		g.until.CompareAndSwap(until, nil)
	}
	return max(left, 0)
}

// credit is the peer's streams that it may not yet replace. Each group is a stream, and an update by itself is a packet
// each way. So updates ride with the client's own messages, unless creditBatch are waiting.
type credit struct {
	mu   sync.Mutex
	owed []creditor
}

const creditBatch = 32

type creditor interface{ ReleaseStreamCredit() }

func (c *credit) owe(str creditor) {
	c.mu.Lock()
	c.owed = append(c.owed, str)
	due := len(c.owed) >= creditBatch
	if c.mu.Unlock(); due {
		c.pay(func() {})
	}
}

// pay calls before, if anything is owed.
func (c *credit) pay(before func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.owed) > 0 {
		before()
	}
	for _, str := range c.owed {
		str.ReleaseStreamCredit()
	}
	c.owed = nil
}
