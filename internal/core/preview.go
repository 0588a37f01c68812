package core

import (
	"slices"

	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/format/media"
)

// A preview is one source of a channel, with no failover. A shard holds it as a channel of its own, under the path
// that media.Preview gives, and the router lists it as if the other sources did not exist. It is never announced.

// listing returns what is known of a channel or a preview.
func (r *Router) listing(path string) route.Listing {
	avoid, bridge := avoided(path)
	switch channel, source := media.CutPreview(path); {
	case source == "":
		return r.Routes.Listing(path, r.watched[path])
	case r.watched[path] && bridge:
		l := r.Routes.Listing(channel, true)
		l.Plan = avoiding(l.Plan, avoid)
		return l
	case r.watched[path]:
		return r.Routes.ListingOf(channel, source)
	}
	return route.Listing{} // so that its shard forgets it
}

// watchPreview notes that a preview has started or stopped.
func (r *Router) watchPreview(path string, on bool) {
	if r.previews = slices.DeleteFunc(r.previews, func(other string) bool { return other == path }); on {
		r.previews = append(r.previews, path)
	}
	r.owed = append(r.owed, path)
}

// previewsOf returns the previews of some channels, which are sorted.
func (r *Router) previewsOf(channels []string) []string {
	return slices.DeleteFunc(slices.Clone(r.previews), func(path string) bool {
		_, changed := slices.BinarySearch(channels, media.ChannelOf(path))
		return !changed
	})
}

func (ch *channel) isPreview() bool { return ch.preview }
