package naming

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/format/catalog"
)

// Names maps a channel's names for its tracks to each source's. It is never changed, and nil maps each name to itself.
type Names struct {
	bound     catalog.Sounds
	aliases   catalog.Sounds // the names that only a source has for one of those
	main      string
	stated    table // see Record
	inherited bool

	sounds map[route.SourceID]catalog.Sounds // of each source in reach
	// own has, for each of them, the names that mean something else to it. "" is for a track that it lacks.
	own    map[route.SourceID]map[string]string
	turned map[sourceTrack]time.Time // when a source last gave one of its own names to another label
}

type sourceTrack struct {
	source route.SourceID
	name   string
}

// Update returns the names that follow from some records. That is n itself if nothing has changed. No name's meaning depends on n.
func (n *Names) Update(now time.Time, sources []*Source) *Names {
	for _, s := range sources {
		s.own = s.sounds()
	}
	f := newFacts(sources)
	t := f.resolve()
	if len(t) == 0 {
		return nil
	}
	next := &Names{
		bound: t.sounds(), aliases: catalog.Sounds{}, main: t.main(), stated: f.restate(now),
		sounds: map[route.SourceID]catalog.Sounds{}, own: map[route.SourceID]map[string]string{}, turned: map[sourceTrack]time.Time{},
	}
	for _, s := range slices.Backward(f.sources) {
		if next.inherited = next.inherited || len(s.Names) > 0; s.Standing != Former {
			maps.Copy(next.aliases, s.own)
		}
		if s.Standing == Present {
			next.describe(s, sources, n)
		}
	}
	same := func(a, b binding) bool {
		return a.Label == b.Label && a.main == b.main && a.since.Sub(b.since).Abs() < together && a.lacked.Sub(b.lacked).Abs() < together
	}
	if n != nil && n.main == next.main && n.inherited == next.inherited && maps.Equal(n.bound, next.bound) && maps.Equal(n.aliases, next.aliases) &&
		maps.EqualFunc(n.stated, next.stated, same) && maps.EqualFunc(n.sounds, next.sounds, maps.Equal) && maps.Equal(n.turned, next.turned) {
		return n
	}
	return next
}

// describe notes what a source in reach calls each track. Until its catalog comes, it is likely to be as it last was.
func (n *Names) describe(s *Source, all []*Source, old *Names) {
	id := s.SourceID
	if i := slices.IndexFunc(all, func(o *Source) bool { return o.Name == s.Name && o.described() }); i >= 0 && !s.described() {
		s = all[i]
	}
	n.sounds[id], n.own[id] = s.own, n.differences(s.own)
	if old == nil {
		return
	}
	for name, l := range s.own {
		key := sourceTrack{id, name}
		if was, had := old.sounds[id][name]; had && !was.Fits(l) {
			n.turned[key] = s.since(name)
		} else if at, turned := old.turned[key]; turned {
			n.turned[key] = at
		}
	}
}

// differences returns one source's part of own.
func (n *Names) differences(own catalog.Sounds) map[string]string {
	names := n.bound.Match(own)
	for name := range own {
		if _, bound := n.bound[name]; bound && names[name] == "" {
			names[name] = ""
		}
	}
	maps.DeleteFunc(names, func(name, its string) bool { return name == its })
	return names
}

// label returns the label that a name belongs to, if it is that of a sound track.
func (n *Names) label(track string) (l catalog.Label, known bool) {
	if n == nil {
		return l, false
	}
	if l, known = n.bound[track]; !known {
		l, known = n.aliases[track]
	}
	return l, known
}

// find returns the channel's name for a label, and prefers the given one.
func (n *Names) find(track string, l catalog.Label) string {
	if n == nil {
		return track
	}
	its, bound := n.bound[track]
	if bound && (its == l || l.Language == "" && its.Fits(l)) {
		return track
	}
	if exact := n.bound.Named(l); len(exact) > 0 {
		return exact[0]
	}
	if bound && !its.Fits(l) {
		return lacking
	}
	return track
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
func (n *Names) Listed(own catalog.Sounds) map[string]string {
	names := n.differences(own)
	for _, its := range slices.Collect(maps.Values(names)) {
		if _, bound := n.bound[its]; its != "" && !bound {
			names[its] = ""
		}
	}
	return names
}

// Main returns the sound that players are to start with.
func (n *Names) Main() catalog.Main {
	return catalog.Main{Track: n.main, Language: n.bound[n.main].Language}
}

// at returns the track to ask a source for. If the source uses the name for another label and lacks
// this one, that is a name which it doesn't have, so it counts as any source that lacks a track.
func (n *Names) at(source route.SourceID, track string) string {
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

// Mismatches describes the tracks that a source lacks, and whose names it gives to other labels.
func (n *Names) Mismatches(source route.SourceID) (found []string) {
	for name, its := range n.Own(source) {
		if l := n.sounds[source][name]; its == "" && l != n.bound[name] {
			found = append(found, fmt.Sprintf("The track %s is %q for viewers, but %q from %s", name, n.bound[name], l, source.Name))
		}
	}
	slices.Sort(found)
	return found
}
