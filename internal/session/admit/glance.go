package admit

import (
	"context"
	"time"

	"github.com/hitless/hitless/internal/core/room"
)

// glance gives the Room its glances while the relay has a crowd, until ctx ends.
func (g *Gate) glance(ctx context.Context, cfg Config) {
	var sent, dropped uint64
	for wait := room.ReadEvery; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
		}
		sentBefore, droppedBefore := sent, dropped
		if sent = cfg.Forwarded(); cfg.Dropped != nil {
			dropped = cfg.Dropped()
		}
		var seen room.Glance
		if wait == room.GlanceEvery {
			seen = room.Glance{Forwarded: 8 * float64(sent-min(sentBefore, sent)), Dropped: dropped > droppedBefore}
		}
		g.Meter.ForSend(func(r *room.Room, now time.Time) { r.Glance(seen, now) })
		if wait = room.ReadEvery; g.sends.Subscriptions() >= crowd {
			wait = room.GlanceEvery
		}
	}
}
