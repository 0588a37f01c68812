package status

import (
	"slices"

	"github.com/hitless/hitless/internal/format/media"
)

// Blanks is what a channel's health records say of black, frozen and silent tracks. The zero value is for none.
type Blanks struct {
	// Asked are the tracks that are blank at another source. Each is to say whether it shows something.
	Asked Marked
	// Outshone are those that are blank, and clearly were not at another source over the same groups.
	Outshone Marked
}

// Marked is a list of tracks, each with the group by which it or its counterpart was found blank.
type Marked []MarkedTrack

// MarkedTrack is one of those.
type MarkedTrack struct {
	Source, Track string
	Video, Main   bool // Main is for the sound that players start with
	By            media.Seq
}

// By returns a track's highest group, or 0 if it is not listed.
func (m Marked) By(source, track string) (by media.Seq) {
	for _, k := range m {
		if k.Source == source && k.Track == track {
			by = max(by, k.By)
		}
	}
	return by
}

// Equal reports whether the two say the same.
func (b Blanks) Equal(other Blanks) bool {
	return slices.Equal(b.Asked, other.Asked) && slices.Equal(b.Outshone, other.Outshone)
}

// Lack is from 0 to 7. A picture that is outshone counts for most, then the main sound, and then how many others are.
func (b Blanks) Lack(source string) uint64 {
	var main, others uint64
	for _, o := range b.Outshone {
		switch {
		case o.Source != source:
		case o.Video:
			return 7
		case o.Main:
			main = 4
		default:
			others++
		}
	}
	return main + min(others, 2)
}
