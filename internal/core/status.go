package core

import (
	"cmp"
	"slices"

	"github.com/hitless/hitless/internal/status"
)

// Counters returns the node's totals.
func (n *Node) Counters() status.Counters {
	c := n.host.Counters
	c.Shed, c.Pulls = n.Feeds.Shed(), n.Sources.Pulls()
	return c
}

// onAir leaves out state tracks, and names that no source has ever supplied.
func (w *Watch) onAir() bool { return w.splicer.Exists() && !w.node.IsState(w.track) }

// Tracks describes the media tracks being spliced, by channel and name.
func (n *Node) Tracks() []status.Track {
	tracks := make([]status.Track, 0, len(n.watches))
	for _, w := range n.watches {
		if w.onAir() {
			tracks = append(tracks, w.splicer.Status())
		}
	}
	slices.SortFunc(tracks, func(a, b status.Track) int {
		return cmp.Or(cmp.Compare(a.Channel, b.Channel), cmp.Compare(a.Track, b.Track))
	})
	return tracks
}

// stateOrder says which of a source's states, over its tracks and paths, is shown.
var stateOrder = []string{"idle", "unstable", "failed", "standby", "misaligned", "active"}

// RoutesOf returns a channel's routes in rank order, with what its tracks make of each source.
func (n *Node) RoutesOf(path string) []status.Route {
	var feeds []status.Route
	if ch := n.channels[path]; ch != nil {
		for _, w := range ch.watches {
			if w.onAir() {
				feeds = append(feeds, w.splicer.Status().Feeds...)
			}
		}
	}
	routes := []status.Route{}
	for _, r := range n.Routes.Routes(path) {
		health := n.Routes.Health(r)
		out := status.Route{Channel: path, Source: r.Source, Cost: r.Cost, Hops: r.Hops, State: "idle", Record: health.Record, Recorded: health.Made}
		for _, f := range feeds {
			same := f.Source == r.Source && f.Hops[len(f.Hops)-1] == r.Hops[len(r.Hops)-1]
			if same && slices.Index(stateOrder, f.State) > slices.Index(stateOrder, out.State) {
				out.State = f.State
			}
		}
		if r.Unstable && out.State != "active" {
			out.State = "unstable"
		}
		routes = append(routes, out)
	}
	return routes
}
