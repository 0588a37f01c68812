package relay

import (
	"cmp"
	"runtime"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core"
	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session"
	"github.com/hitless/hitless/internal/session/link"
	"github.com/hitless/hitless/internal/session/viewer"
	"github.com/hitless/hitless/internal/transport"
)

// listedAtOnce keeps a long listing from holding up frames or adverts: each part takes about 0.2 ms.
const listedAtOnce = 64

// Routes returns a channel's routes in rank order, or every channel's for "".
func (r *Relay) Routes(channel string) []status.Route {
	e, channels := r.engine, []string{channel}
	if channel == "" {
		channels = readRouter(e.router, func(c *core.Router) []string { return c.Routes.Channels() })
		for i := range channels {
			channels[i], _ = media.CutSlate(channels[i])
		}
		slices.Sort(channels)
		channels = slices.Compact(channels)
	}
	routes := make([]status.Route, 0, 2*len(channels))
	for some := range slices.Chunk(channels, listedAtOnce) {
		e.router.do(func(c *core.Router, _ time.Time) {
			for _, path := range some {
				routes = c.AppendSlates(c.AppendRoutes(routes, path), path)
			}
		})
	}
	for i, route := range routes {
		routes[i] = readShard(e.shardOf(route.Channel), func(s *core.Shard) status.Route { return s.Held(route) })
	}
	return routes
}

// Tracks describes the media tracks that the relay splices, by channel and name.
func (r *Relay) Tracks() []status.Track {
	tracks := []status.Track{}
	for _, s := range r.engine.shards {
		for some := range slices.Chunk(readShard(s, (*core.Shard).Watches), listedAtOnce) {
			tracks = append(tracks, readShard(s, func(c *core.Shard) []status.Track { return c.Describe(some) })...)
			runtime.Gosched() // or this goroutine takes the lock again before a waiter that it woke can
		}
	}
	for i, t := range tracks {
		if t.Condition != "flowing" { // the hub's lock is busy, and only these need it
			tracks[i].Taps, tracks[i].Sound = r.hub.Tracks.Taps(t.Channel, t.Track), r.hls.HoldsSound(t.Channel, t.Track)
		}
	}
	slices.SortFunc(tracks, func(a, b status.Track) int {
		return cmp.Or(cmp.Compare(a.Channel, b.Channel), cmp.Compare(a.Track, b.Track))
	})
	return tracks
}

// Digest sums those of the sources in Routes and of Tracks.
func (r *Relay) Digest() status.Digest {
	sum := readRouter(r.engine.router, (*core.Router).Digest)
	for _, s := range r.engine.shards {
		sum += readShard(s, (*core.Shard).Digest)
	}
	return sum
}

// Counters returns the relay's totals.
func (r *Relay) Counters() status.Counters {
	all := status.Counters{Skipped: r.hub.Stats().Skipped}
	for _, s := range r.engine.shards {
		c := readShard(s, (*core.Shard).Counters)
		all.Delivered += c.Delivered
		all.Stale += c.Stale
		all.Hedges += c.Hedges
		all.Shed += c.Shed
		all.Pulls += c.Pulls
		all.Engine = max(all.Engine, readShard(s, func(*core.Shard) time.Duration { return s.busy }))
	}
	return all
}

// Switches returns the latest switches, oldest first.
func (r *Relay) Switches() []status.Switch { return r.switches.list() }

// Links describes the links to peers.
func (r *Relay) Links() []link.Status { return r.links.Links() }

// Topology describes the mesh as this relay sees it.
func (r *Relay) Topology() route.Topology {
	return readRouter(r.engine.router, func(c *core.Router) route.Topology { return c.Routes.Topology() })
}

// LostChannels returns the channels that lately lost their last source.
func (r *Relay) LostChannels() []string {
	return readRouter(r.engine.router, func(c *core.Router) []string { return c.Routes.LostChannels() })
}

// Unsupplied returns those of some channels that have no source, and are not known to have finished.
func (r *Relay) Unsupplied(channels []string) []string {
	return readRouter(r.engine.router, func(c *core.Router) []string {
		return slices.DeleteFunc(slices.Clone(channels), func(name string) bool { return c.Routes.Has(name) || !c.Routes.FinishedAt(name).IsZero() })
	})
}

// LostSources returns how many sources have lately vanished without finishing.
func (r *Relay) LostSources() int {
	return readRouter(r.engine.router, func(c *core.Router) int { return c.Routes.LostSources() })
}

// LostSourcesOf is LostSources for some channels.
func (r *Relay) LostSourcesOf(channels []string) int {
	return readRouter(r.engine.router, func(c *core.Router) int { return c.Routes.LostSourcesOf(channels) })
}

// RouteStats returns the route table's counters and sizes.
func (r *Relay) RouteStats() route.Stats {
	return readRouter(r.engine.router, func(c *core.Router) route.Stats { return c.Routes.Stats() })
}

// Conflicts returns the names that two live relays share.
func (r *Relay) Conflicts() []string {
	names := readRouter(r.engine.router, func(c *core.Router) []string { return c.Routes.Conflicts() })
	names = append(names, r.links.Conflicts()...)
	slices.Sort(names)
	return slices.Compact(names)
}

// Viewers returns the viewers' counters and sizes.
func (r *Relay) Viewers() viewer.Stats {
	stats := r.hub.Stats()
	files, _, _ := r.sessions.FileUse()
	files += transport.FileUse(r.listener.Answering(), r.hub.Files(), transport.Move)
	stats.Headroom = min(stats.Headroom, max(1-files, 0))
	return stats
}

// Sessions returns the sessions' counters.
func (r *Relay) Sessions() session.Stats {
	stats := r.sessions.Stats()
	stats.Evicted = r.ledger.Evicted()
	return stats
}
