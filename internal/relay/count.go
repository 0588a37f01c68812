package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/core/health"
	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/format/media"
)

// farBehind is more than a source that works can be late.
const farBehind = time.Minute

// Furthest implements contract.Counts, from the sources' health records.
func (e *engine) Furthest(channel string) (media.Seq, bool) {
	var counts []health.Count
	for _, route := range readRouter(e.router, func(c *core.Router) []status.Route { return c.RoutesOf(channel) }) {
		record, _ := health.Decode(route.Record)
		// A source's first track stands for it: the others of an encoder have the same numbers.
		if i := slices.IndexFunc(record.Tracks, func(t health.Track) bool { return t.Count.Period > 0 && t.Format != "" }); i >= 0 {
			counts = append(counts, record.Tracks[i].Count.After(time.Since(route.Recorded)))
		}
	}
	var furthest health.Count
	for _, c := range counts {
		if c.At > furthest.At {
			furthest = c
		}
	}
	return media.Seq(min(furthest.At, 1<<61)), slices.ContainsFunc(counts, func(c health.Count) bool { return furthest.Apart(c) > farBehind.Seconds() })
}

// Numbering implements contract.Marks, from the sources' health records.
func (e *engine) Numbering(channel, source string) (n contract.Numbering) {
	var own media.Mark
	var others []health.Track
	for _, route := range readRouter(e.router, func(c *core.Router) []status.Route {
		slated, isSlate := media.CutSlate(channel) // a slate follows the real sources
		if n.Timeline = c.Timeline(time.Now(), slated, source); isSlate {
			n.Timeline.Slate = c.Routes.Preceded(channel, source)
		}
		return c.RoutesOf(channel)
	}) {
		record, ok := health.Decode(route.Record)
		var video health.Track
		if i := slices.IndexFunc(record.Tracks, func(t health.Track) bool { return t.Video }); i >= 0 {
			video = record.Tracks[i]
		}
		switch {
		case route.Source == source:
			n.Starting, own = n.Starting || record.Waiting || video.Starting, cmp.Or(own, video.Mark)
		case video.Mark == media.Mark{}:
			n.Unmarked = n.Unmarked || !ok || video.Video && !video.Starting && !video.Stalled
		default:
			others = append(others, video)
		}
	}
	n.Timeline.Spare = readShard(e.shardOf(channel), func(s *core.Shard) bool { return !s.Sources.Supplies(channel, source) })
	for _, video := range others {
		switch {
		case video.Mark.GivesWayTo(own): // a publisher keeps a mark, and would go by this one once its source has moved
			n.Unmarked = true
		case n.Highest == media.Mark{} || video.Count.Period > 0 && video.Mark.Lead(n.Highest, video.Count.Period) > 0:
			n.Highest = video.Mark
		}
	}
	return n
}

// Sourced implements hls.Mesh.
func (e *engine) Sourced(channel string) bool {
	channel, only := media.CutPreview(channel)
	return readRouter(e.router, func(c *core.Router) bool {
		return slices.ContainsFunc(c.Routes.Routes(channel), func(r route.Route) bool { return only == "" || r.Source == only }) ||
			(only == "" || only == media.Slate) && c.Routes.Has(media.SlatePath(channel)) && c.Routes.FinishedAt(channel).IsZero()
	})
}

// Finished implements hls.Mesh.
func (e *engine) Finished(channel string) bool {
	return readRouter(e.router, func(c *core.Router) bool { return !c.Routes.FinishedAt(channel).IsZero() })
}

// Sources implements hls.Mesh.
func (e *engine) Sources(channel string) []string {
	return readRouter(e.router, func(c *core.Router) (names []string) {
		for _, r := range c.Routes.Routes(channel) {
			names = append(names, r.Source)
		}
		return names
	})
}

// LastLost implements hls.Mesh.
func (e *engine) LastLost(channel string) (source string, at time.Time) {
	for _, w := range readRouter(e.router, func(c *core.Router) []route.Word { return c.Routes.Words(channel) }) {
		if !w.Present && w.At.After(at) {
			source, at = w.Source, w.At
		}
	}
	return source, at
}

// Aired implements hls.Mesh.
func (e *engine) Aired(channel string) map[string]time.Time {
	return readRouter(e.router, func(c *core.Router) map[string]time.Time {
		gone := map[string]time.Time{}
		for _, w := range c.Routes.Words(channel) {
			if record, _ := health.Decode(w.Health.Record); !w.Present && !record.Idle {
				gone[w.Source] = w.At
			}
		}
		for _, r := range c.RoutesOf(channel) {
			if record, _ := health.Decode(r.Record); !record.Idle {
				gone[r.Source] = time.Time{}
			}
		}
		return gone
	})
}

// Interrupted implements hls.Mesh.
func (e *engine) Interrupted(channel string) media.Timeline {
	return readRouter(e.router, func(c *core.Router) (t media.Timeline) {
		if !c.Routes.Has(channel) && c.Routes.FinishedAt(channel).IsZero() {
			t = c.Timeline(time.Now(), channel, "")
		}
		return t
	})
}

// InView implements hls.Mesh.
func (e *engine) InView(channel string) bool {
	sources := e.Entry(channel).Sources
	return len(sources) > 0 && !e.shardOf(channel).core.Hides(sources, false)
}

// Preceded implements contract.Partners.
func (e *engine) Preceded(channel, source string) bool {
	return readRouter(e.router, func(c *core.Router) bool { return c.Routes.Preceded(channel, source) })
}

// Namesake implements contract.Namesakes.
func (e *engine) Namesake(channel, source string) string {
	return readRouter(e.router, func(c *core.Router) string { return c.Routes.Namesake(channel, source) })
}

// Partnered implements contract.Partners.
func (e *engine) Partnered(channel, source string) bool {
	return readRouter(e.router, func(c *core.Router) bool { return c.Routes.Partnered(channel, source) })
}

// Watched implements contract.Audience.
func (e *engine) Watched(channel, source string) bool {
	return readShard(e.shardOf(channel), func(s *core.Shard) bool {
		if e.alone.Load() { // its peers' requests stand until their links are given up
			return s.WatchedHere(channel)
		}
		return s.Watched(channel, source)
	})
}
