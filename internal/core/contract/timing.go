package contract

import "github.com/hitless/hitless/internal/core/lineup"

// Content is what a source says of a track, apart from its period: by its URL, by its catalog, or by being our library.
type Content struct {
	Kind      lineup.Kind // 0 if it doesn't say
	MediaTime bool        // the timestamps are the media's own
	Untimed   bool        // they are said not to be
	Rests     bool        // it may pause, also within a group
	Library   bool        // the source is ours, which warns of numbers that browsers cannot hold
	// Catalogued says that its catalog lists some pictures or sound, and Listed that this track is among them.
	Catalogued, Listed bool
	Cues               bool // the catalog lists this track as its cues
}

// Aside reports whether the track is left out of a catalog that lists others. A relay asks for such a one only
// because a viewer has, so a fault in it must not cost the others their source.
func (c Content) Aside() bool { return c.Catalogued && !c.Listed }

// Voucher is a Puller that knows what its source says of its tracks. That may change, as catalogs do.
type Voucher interface {
	Content(track string) Content
	// Unclocked says that a track has no clock, and what the relay does about that. If it refuses the track, the source must be told why.
	Unclocked(track string, policy lineup.Timing)
}
