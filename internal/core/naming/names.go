package naming

import (
	"maps"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/health"
	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/format/catalog"
)

// Names maps a channel's names for its tracks to each source's. It is never changed, and nil maps each name to itself.
type Names struct {
	bound map[string]binding
	// own has, for each source, the names that mean something else to it. "" is for a track that it lacks.
	own    map[route.SourceID]map[string]string
	twins  []string                  // names that lead to the same sound as an earlier one
	turned map[sourceTrack]time.Time // when a source last gave one of its own names to another label
}

type sourceTrack struct {
	source route.SourceID
	name   string
}

// Label returns the label that a name belongs to, if it is bound.
func (n *Names) Label(track string) (l catalog.Label, bound bool) {
	if n == nil {
		return l, false
	}
	b, bound := n.bound[track]
	return b.Label, bound
}

// Record returns the names for an ingress to put in its records, or nil while every source has them as its own.
func (n *Names) Record(now time.Time) (names []health.Name) {
	if n == nil || len(n.own) == 0 {
		return nil
	}
	for _, track := range slices.Sorted(maps.Keys(n.bound)) {
		if b := n.bound[track]; !b.since.IsZero() {
			names = append(names, health.Name{Track: track, Language: b.Language, Role: b.Role, Ambiguous: b.ambiguous, Age: now.Sub(b.since).Round(time.Millisecond)})
		}
	}
	return names
}

// Own returns a source's names for the tracks that it doesn't name as the channel does. The caller must not change it.
func (n *Names) Own(source route.SourceID) map[string]string {
	if n == nil {
		return nil
	}
	return n.own[source]
}

// Listed is Own for a source's catalog, in which each sound is to be offered once. It goes by the catalog's
// own labels, since the source's record may come later.
func (n *Names) Listed(labels map[string]catalog.Label) map[string]string {
	own := sounds(labels)
	names := differences(n.bound, own)
	for _, b := range n.bound {
		name := own.only(b.Label)
		if _, bound := n.bound[name]; name != "" && !bound && b.identifies() {
			names[name] = "" // it will be a twin
		}
	}
	for _, twin := range n.twins {
		names[twin] = ""
	}
	return names
}

// At returns the track to ask a source for. If the source uses the name for another label and lacks
// this one, that is a name which it doesn't have, so it counts as any source that lacks a track.
func (n *Names) At(source route.SourceID, track string) string {
	switch own, differs := n.Own(source)[track]; {
	case !differs:
		return track
	case own == "":
		return lacking
	default:
		return own
	}
}

const lacking = "(no such language)"
