package state

import (
	"testing"
	"time"

	"github.com/hitless/hitless/internal/transport/quic/packet"
)

func TestAClientIsToldOfALimitThatHoldsTheServerUp(t *testing.T) {
	const limit = 100
	for kind, reach := range map[int64]func(*client){
		packet.DataBlocked:       func(c *client) { c.conn.credit.limit = limit; c.serve(2 * limit) },
		packet.StreamDataBlocked: func(c *client) { c.conn.peer.UniData = limit; c.serve(2 * limit) },
		packet.StreamsBlockedUni: func(c *client) { c.conn.ours[uni] = credit{used: limit, limit: limit}; c.conn.WaitToOpen(false) },
	} {
		for _, lost := range []bool{false, true} {
			c := connect(t)
			began := c.now
			c.carries = func(int, *packet.ECN) bool { return !lost || c.now > began }
			reach(c)
			for c.now < began+time.Second {
				c.roundTrip()
			}
			if got := c.take(kind); len(got) != 1 || got[0].Offset != limit {
				t.Errorf("of type %#x, with the first lost (%v), it got %+v", kind, lost, got)
			}
		}
	}
}
