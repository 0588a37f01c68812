package admit

import (
	"context"
	"time"

	"github.com/hitless/hitless/internal/core/room"
)

// PacePlayer waits until the port has time for an HLS segment of so many bytes that lasts so long, or for half of that at most.
func (g *Gate) PacePlayer(ctx context.Context, bytes int, lasts time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, min(lasts/2, room.PlayersPatience))
	defer cancel()
	select {
	case g.nextPlayer <- struct{}{}:
		defer func() { <-g.nextPlayer }()
	case <-ctx.Done():
		return
	}
	for {
		var wait time.Duration
		if g.Meter.Locked(func(r *room.Room, now time.Time) { wait = r.PacePlayer(8*float64(bytes), now) }); wait == 0 {
			return
		}
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return
		}
	}
}
