package admit

import (
	"context"
	"time"

	"github.com/hitless/hitless/internal/core/room"
)

// glance gives the Room its glances while the relay has a crowd or still brakes for one, until ctx ends.
func (g *Gate) glance(ctx context.Context, cfg Config) {
	var forwarded, carried, dropped, packets uint64
	for wait := room.ReadEvery; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
		}
		forwardedBefore, carriedBefore, droppedBefore, packetsBefore := forwarded, carried, dropped, packets
		if forwarded = cfg.Forwarded(); cfg.Transmitted != nil {
			carried, dropped, packets = cfg.Transmitted()
		}
		var seen room.Glance
		if wait == room.GlanceEvery {
			seen = room.Glance{Forwarded: bitsBetween(forwardedBefore, forwarded), Carried: bitsBetween(carriedBefore, carried), Dropped: dropped > droppedBefore}
			seen.Packets, seen.Queue, seen.Delay = float64(packets-min(packets, packetsBefore)), room.Queue(g.state.Load()), time.Duration(g.delay.Load())
		}
		var braking bool
		g.Meter.ForSend(func(r *room.Room, now time.Time) {
			r.Glance(seen, now)
			braking = r.Braking(now)
		})
		if wait = room.ReadEvery; braking || g.sends.Subscriptions() >= crowd {
			wait = room.GlanceEvery
		}
	}
}

// bitsBetween returns the growth of a count of bytes.
func bitsBetween(before, after uint64) float64 { return 8 * float64(after-min(before, after)) }
