package admit

import (
	"sync"
	"time"

	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/format/lite"
)

// callLasts is how long those who were called may take to leave their relay. They wait for their next group.
const callLasts = 3 * time.Second

// calls follows the spares that have been called away from each neighbour, by its name.
type calls struct {
	mu sync.Mutex
	of map[string]*call
}

type call struct {
	spares []*Party // when it began
	told   int      // of those
}

// CallSpares has a share of a neighbour's viewers move here, of those who have parked here. It counts those who were
// called a moment ago, and returns when all have been told. The neighbour is too slow to spare them a packet each.
func (g *Gate) CallSpares(neighbour string, share float64) {
	called, fit := g.calls.more(neighbour, share, &g.spares), 0
	g.Meter.Locked(func(r *room.Room, now time.Time) {
		if r.Excess(now) == 0 {
			fit = r.Expect(len(called), now)
		}
	})
	for _, p := range called[:fit] {
		wait, invited := time.Duration(0), false
		g.Meter.Locked(func(r *room.Room, now time.Time) {
			if invited = p.Parks && r.Invite(now); invited {
				wait = r.Alarm(true, now)
			}
		})
		if time.Sleep(wait); invited {
			go p.Notices.Tell(&lite.Notice{Kind: lite.NoticeSilent, Code: lite.CodeDraining, Text: neighbour})
		}
	}
}

// more returns the spares that must be told, for so large a share to have been.
func (c *calls) more(neighbour string, share float64, from *spares) []*Party {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.of == nil {
		c.of = map[string]*call{}
	}
	if c.of[neighbour] == nil {
		c.of[neighbour] = &call{spares: from.of(neighbour)}
		time.AfterFunc(callLasts, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			delete(c.of, neighbour)
		})
	}
	now := c.of[neighbour]
	before := now.told
	now.told = max(before, int(min(share, 1)*float64(len(now.spares))))
	return now.spares[before:now.told]
}
