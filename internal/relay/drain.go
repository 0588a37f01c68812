package relay

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/core"
)

const (
	// rerouteLimit bounds the wait for transit traffic, some of which may have no other way.
	rerouteLimit = 8 * time.Second
	drainPoll    = 20 * time.Millisecond
)

// Drain moves transit traffic, sources and viewers to other relays, and serves HLS while balancers notice.
// It returns when they have gone, or can't go, or ctx is done.
func (r *Relay) Drain(ctx context.Context) {
	r.draining.Store(true)
	r.engine.router.do(func(c *core.Router, now time.Time) { c.Routes.SetDraining(now) })
	defer r.sessions.Await(ctx) // a source may have come back meanwhile
	var players sync.WaitGroup
	defer players.Wait()
	players.Go(func() { r.hls.Drain(ctx) })
	r.sessions.Drain(ctx)

	rerouting, cancel := context.WithTimeout(ctx, rerouteLimit)
	defer cancel()
	forwarding := func(s *shard) bool { return readShard(s, func(c *core.Shard) bool { return c.Feeds.Forwarding() }) }
	for rerouting.Err() == nil && slices.ContainsFunc(r.engine.shards, forwarding) {
		time.Sleep(drainPoll)
	}
}

// Draining reports whether Drain has been called.
func (r *Relay) Draining() bool { return r.draining.Load() }
