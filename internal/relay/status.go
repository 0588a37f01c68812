package relay

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core"
	"github.com/hitless/hitless/internal/link"
	"github.com/hitless/hitless/internal/route"
	"github.com/hitless/hitless/internal/session"
	"github.com/hitless/hitless/internal/status"
	"github.com/hitless/hitless/internal/viewer"
)

// channelsAtOnce keeps a long listing from holding up frames.
const channelsAtOnce = 32

// Routes returns a channel's routes in rank order, or every channel's for "".
func (r *Relay) Routes(channel string) []status.Route {
	channels := []string{channel}
	if channel == "" {
		channels = read(r.engine, func(n *core.Node) []string { return n.Routes.Channels() })
	}
	routes := []status.Route{}
	for some := range slices.Chunk(channels, channelsAtOnce) {
		routes = read(r.engine, func(n *core.Node) []status.Route {
			for _, path := range some {
				routes = append(routes, n.RoutesOf(path)...)
			}
			return routes
		})
	}
	return routes
}

// Tracks describes the tracks that the relay splices.
func (r *Relay) Tracks() []status.Track { return read(r.engine, (*core.Node).Tracks) }

// Counters returns the relay's totals.
func (r *Relay) Counters() status.Counters {
	c := read(r.engine, (*core.Node).Counters)
	c.Skipped = r.hub.Stats().Skipped
	c.Engine = read(r.engine, func(*core.Node) time.Duration { return r.engine.busy })
	return c
}

// Switches returns the latest switches, oldest first.
func (r *Relay) Switches() []status.Switch { return r.switches.list() }

// Links describes the links to peers.
func (r *Relay) Links() []link.Status { return r.links.Links() }

// Topology describes the mesh as this relay sees it.
func (r *Relay) Topology() route.Topology {
	return read(r.engine, func(n *core.Node) route.Topology { return n.Routes.Topology() })
}

// LostChannels returns the channels that lately lost their last source.
func (r *Relay) LostChannels() []string {
	return read(r.engine, func(n *core.Node) []string { return n.Routes.LostChannels() })
}

// RouteStats returns the route table's counters and sizes.
func (r *Relay) RouteStats() route.Stats {
	return read(r.engine, func(n *core.Node) route.Stats { return n.Routes.Stats() })
}

// Conflicts returns the names that two live relays share.
func (r *Relay) Conflicts() []string {
	return read(r.engine, func(n *core.Node) []string { return n.Routes.Conflicts() })
}

// Sources returns the number of sources that publish here.
func (r *Relay) Sources() int {
	return read(r.engine, func(n *core.Node) int { return n.Sources.Len() })
}

// Viewers returns the viewers' counters and sizes.
func (r *Relay) Viewers() viewer.Stats { return r.hub.Stats() }

// Sessions returns the sessions' counters.
func (r *Relay) Sessions() session.Stats { return r.sessions.Stats() }

// Draining reports whether Drain has been called.
func (r *Relay) Draining() bool { return r.draining.Load() }
