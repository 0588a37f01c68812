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

// AwaitLeavers takes word that neighbours are calling this relay's viewers away. Nothing is sent to those who can go until they have had the time.
// The relay is too slow for their groups and their leaving together, and those who must stay would lose theirs. See journal/slow-hosts.md.
func (g *Gate) AwaitLeavers() {
	if at := g.calledAt.Load(); at == nil || time.Since(*at) > callLasts {
		g.calledAt.Store(new(time.Now()))
	}
}

// Awaited returns how much longer the viewer should be sent nothing, since it may be leaving. It is not positive if there is no such wait.
func (p *Party) Awaited() time.Duration {
	const leaving = 500 * time.Millisecond
	if at := p.gate.calledAt.Load(); at != nil && p.Guarded.Load() {
		return leaving - time.Since(*at)
	}
	return 0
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
