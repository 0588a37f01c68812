package naming

import (
	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/fmp4"
)

const (
	maxHeaders    = 8       // that a Guard remembers
	maxHeaderSize = 4 << 10 // a sound track's takes under 1 KiB
)

// Guard reads the label in a group's own header, which hitless publish puts in the first frame.
// A source's new language can reach an edge in its groups before it does in its health record. The zero value is ready.
type Guard struct{ labels map[string]catalog.Label }

// Refuses reports whether a source's group doesn't belong to a track. One with no header is judged by when it began.
func (g *Guard) Refuses(names *Names, track string, source route.SourceID, group *feed.Copy) bool {
	want, bound := names.Label(track)
	if !bound || len(group.Frames) == 0 {
		return false
	}
	_, payload, _ := group.Frames[0].Split()
	header := fmp4.InitOf(payload)
	if header == nil || len(header) > maxHeaderSize {
		return len(names.turned) > 0 && group.Born.Before(names.turned[sourceTrack{source, names.At(source, track)}])
	}
	label, known := g.labels[string(header)]
	if !known {
		if g.labels == nil || len(g.labels) == maxHeaders {
			g.labels = map[string]catalog.Label{}
		}
		r, _ := catalog.OfGroup(payload)
		label = catalog.NewLabel(r.Language, r.Role)
		g.labels[string(header)] = label
	}
	return !label.Fits(want)
}
