package port

import "github.com/hitless/hitless/internal/format/media"

// Counts is an Origin that also knows how the mesh's sources number their groups.
type Counts interface {
	// Furthest returns the group that a channel's highest count has reached, if another of its sources is far behind that.
	Furthest(channel string) (media.Seq, bool)
}

// Partners is an Origin that also knows which other sources are in the relay's reach.
type Partners interface {
	// Preceded reports whether a local source's channel has another, which was there before it.
	Preceded(channel, source string) bool
	// Partnered reports whether a source's channel has another.
	Partnered(channel, source string) bool
}

// Pairer is a Puller that may remember a partner from before the relays started.
type Pairer interface {
	HadPartner() bool
}

// Audience is an Origin that also knows whether a source is wanted.
type Audience interface {
	// Watched reports whether a local source's channel has a viewer in the relay's reach.
	Watched(channel, source string) bool
}
