package core

import (
	"slices"

	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/format/media"
)

// Counters returns the shard's totals.
func (s *Shard) Counters() status.Counters {
	c := s.host.Counters
	c.Shed, c.Pulls = s.Feeds.Shed(), s.Sources.Pulls()
	return c
}

// onAir leaves out previews, state tracks, and names that no source has ever supplied.
func (w *Watch) onAir() bool {
	return w.splicer.Exists() && !w.shard.IsState(w.track) && !w.channel.isPreview()
}

// Watches returns the tracks being spliced. Their owner may describe a few at a time, between other events.
func (s *Shard) Watches() []*Watch { return slices.Clone(s.watches) }

// Describe returns the status of those of watches that are media tracks, and are still being spliced.
func (s *Shard) Describe(watches []*Watch) []status.Track {
	tracks := make([]status.Track, 0, len(watches))
	for _, w := range watches {
		if i := w.splicer.Index; i < len(s.watches) && s.watches[i] == w && w.onAir() {
			t := w.splicer.Status()
			t.SlateFailed = w.filler != nil && w.filler.Failed()
			for i := range t.Feeds {
				t.Feeds[i].State = w.stateOf(t.Feeds[i])
			}
			tracks = append(tracks, t)
		}
	}
	return tracks
}

// stateOf returns the State of one of a track's own feeds. None is active while viewers have the slate.
func (w *Watch) stateOf(f status.Route) string {
	if f.State == "active" && w.showsSlate() {
		return "standby"
	}
	return f.State
}

// Tracks describes all the media tracks being spliced.
func (s *Shard) Tracks() []status.Track { return s.Describe(s.watches) }

// stateOrder says which of a source's states, over its tracks and paths, is shown.
var stateOrder = []string{"idle", "failed", "standby", "misaligned", "unstable", "active"}

// RoutesOf returns a channel's routes in rank order, each idle or unstable. See Shard.Held.
func (r *Router) RoutesOf(path string) []status.Route { return r.AppendRoutes([]status.Route{}, path) }

// AppendSlates appends the routes to a channel's slates.
func (r *Router) AppendSlates(routes []status.Route, channel string) []status.Route {
	for _, found := range r.Routes.Routes(media.SlatePath(channel)) {
		routes = append(routes, status.Route{
			Channel: channel, Source: media.Slate, Cost: found.Cost, Hops: found.Hops, State: "idle", Slate: true, Preferred: r.slateTaken(channel),
		})
	}
	return routes
}

// AppendRoutes appends RoutesOf a channel.
func (r *Router) AppendRoutes(routes []status.Route, path string) []status.Route {
	for _, found := range r.Routes.Routes(path) {
		health := r.Routes.Health(found)
		out := status.Route{
			Channel: path, Source: found.Source, Cost: found.Cost, Hops: found.Hops, State: "idle", Record: health.Record, Recorded: health.Made, RecordDue: health.Due,
			Preferred: found.Taken != 0, Standing: r.Routes.Standing(path), Connected: r.Routes.Connected(found),
			Outshone: r.Routes.Blanks(path).Lack(found.Source) > 0, Mismatches: r.names(path).Mismatches(found.SourceID()), OwnNames: r.names(path).Own(found.SourceID()),
		}
		if found.Unstable {
			out.State = "unstable"
		}
		routes = append(routes, out)
	}
	return routes
}

// Held adds to a route what the channel's tracks make of its source, and by which path. An unstable one stays so unless it is active.
func (s *Shard) Held(r status.Route) status.Route {
	ch := s.channels[r.Channel]
	if ch == nil {
		return r
	}
	for _, w := range ch.watches {
		if r.Slate && w.slates != nil && (w.showsSlate() || w.filler.HasBegun()) && !s.IsState(w.track) {
			for f := range w.slates.splicer.Feeds {
				if f.Ingress() == r.Ingress() && f.State == "active" {
					r.State = f.State
				}
			}
		}
		if !w.onAir() || r.Slate {
			continue
		}
		for f := range w.splicer.Feeds {
			if f.State = w.stateOf(f); f.Source == r.Source && f.Ingress() == r.Ingress() && slices.Index(stateOrder, f.State) > slices.Index(stateOrder, r.State) {
				r.State, r.HeldHops, r.HeldCost = f.State, f.Hops, f.Cost
			}
		}
	}
	if slices.Equal(r.HeldHops, r.Hops) {
		r.HeldHops, r.HeldCost = nil, 0
	}
	return r
}

// Digest sums those of the sources.
func (r *Router) Digest() (sum status.Digest) {
	for by := range r.Routes.Sources {
		if media.IsSlate(by.Channel) {
			continue
		}
		health := r.Routes.Health(by)
		sum += status.SourceDigest(by.Channel, by.Source, by.Ingress(), health.Record, health.Due, r.Routes.Connected(by))
	}
	return sum
}

// Digest sums those of the media tracks being spliced.
func (s *Shard) Digest() (sum status.Digest) {
	for _, w := range s.watches {
		if d := status.TrackDigest(w.channel.path, w.track, w.splicer.ConditionName()); d != 0 && w.onAir() {
			sum += d
		}
	}
	return sum
}
