// Package naming keeps each of a channel's sound tracks to one language and role.
//
// Sources name their own tracks, often by position, so "audio" may be English at one and German at another.
// Viewers know a track by the channel's name for it. That name belongs to the label that the line-up gives it,
// or else to the one with which it was first published.
//
// Each ingress states, in its source's health record, the names under which that source is on the air (statement.go).
// Every relay works out the channel's names from the sources' last records alone, with no clock and no
// memory, so relays that have the same records agree (this file). A name can still change its meaning, as when
// a cut heals that had a first source on each side. A track that is playing then keeps its label (choice.go).
//
// The package is pure.
package naming

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/health"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
)

// Limits on what is looked at of one channel.
const (
	maxNames   = 2 * media.MaxTracks
	maxSources = 16
)

// Standing is how much a record counts for. The lower, the more.
type Standing uint8

// The standings.
const (
	Present Standing = iota // its source is in reach
	Lost                    // its source left unfinished, and may be back
	Former                  // it is from a connection whose place another has taken
)

// Source is a source with a health record.
type Source struct {
	route.SourceID
	health.Record
	Standing    Standing
	Cost        uint32    // its own, which is the same at every relay
	Made, Until time.Time // when the record was made and, unless it is Present, when it ceased to stand

	own catalog.Sounds
}

// described reports whether the source's catalog had come.
func (s *Source) described() bool {
	return slices.ContainsFunc(s.Tracks, func(t health.Track) bool { return t.Format != "" })
}

func (s *Source) sounds() catalog.Sounds {
	own := catalog.Sounds{}
	for _, t := range s.Tracks {
		if t.Format != "" && !t.Video {
			own[t.Name] = t.Label()
		}
	}
	return own
}

// since returns when one of the source's tracks got its label.
func (s *Source) since(track string) time.Time {
	i := slices.IndexFunc(s.Tracks, func(t health.Track) bool { return t.Name == track })
	return s.Made.Add(-s.Tracks[i].Labelled)
}

// binding ties a name to a label.
type binding struct {
	catalog.Label
	main   bool      // players start with it
	since  time.Time // when a source began to publish it; zero if only the line-up has named it
	lacked time.Time // since when no source has had it, lost ones included; zero if one has
}

// table is a channel's names.
type table map[string]binding

func (t table) sounds() catalog.Sounds {
	sounds := catalog.Sounds{}
	for name, b := range t {
		sounds[name] = b.Label
	}
	return sounds
}

// facts are what a channel's names follow from.
type facts struct {
	sources []*Source // the one that counts most first
	entry   lineup.Entry
	stated  bool // a source in reach has a statement
}

func newFacts(sources []*Source) *facts {
	f := &facts{stated: slices.ContainsFunc(sources, func(s *Source) bool { return s.Standing == Present && len(s.Names) > 0 })}
	f.sources = slices.DeleteFunc(slices.Clone(sources), func(s *Source) bool { return f.stated && s.Standing == Former })
	slices.SortFunc(f.sources, func(a, b *Source) int {
		return cmp.Or(cmp.Compare(a.Standing, b.Standing), cmp.Compare(a.Cost, b.Cost), cmp.Compare(a.Name, b.Name), cmp.Compare(a.Ingress, b.Ingress))
	})
	f.sources = f.sources[:min(len(f.sources), maxSources)]
	var entries []lineup.Entry
	for _, s := range f.sources {
		if s.Standing == f.sources[0].Standing {
			entries = append(entries, s.Entry)
		}
	}
	f.entry = lineup.Merge(entries)
	f.entry.Tracks = slices.Clone(f.entry.Tracks)
	for i, listed := range f.entry.Tracks {
		if l, stands := f.outlasts(listed); stands {
			f.entry.Tracks[i].Language, f.entry.Tracks[i].Role = l.Language, l.Role
		}
	}
	return f
}

// outlasts returns the label under which a name is on the air, if the line-up has since given it one that no source has.
// An ingress admits no such source, so the edit came later. It takes the sound from nobody until a source follows it.
func (f *facts) outlasts(listed lineup.Track) (catalog.Label, bool) {
	for _, s := range f.sources {
		for _, n := range s.Names[:min(len(s.Names), maxNames)] {
			if s.Standing != Present || n.Track != listed.Name {
				continue
			}
			onAir := catalog.Label{Language: n.Language, Role: n.Role}
			edited := catalog.NewLabel(cmp.Or(listed.Language, n.Language), cmp.Or(listed.Role, n.Role))
			if f.backs(n.Track, onAir) && !f.backs(n.Track, edited) {
				return onAir, true
			}
		}
	}
	return catalog.Label{}, false
}

// backs reports whether a source has sound for a name, or had when it was lost. A lost standby counts for nothing beside a cheaper source.
func (f *facts) backs(name string, l catalog.Label) bool {
	return slices.ContainsFunc(f.sources, func(s *Source) bool {
		if first := f.sources[0]; s.Standing == Lost && first.Standing == Present && first.Cost < s.Cost && first.described() {
			return false
		}
		its, has := s.own[name]
		return s.Standing != Former && (has && its.Fits(l) || len(s.own.Named(l)) > 0)
	})
}

// claims yields what each source's ingress has stated, in the sources' order.
func (f *facts) claims(yield func(s *Source, name string, b binding)) {
	for _, s := range f.sources {
		for _, n := range s.Names[:min(len(s.Names), maxNames)] {
			b := binding{Label: catalog.Label{Language: n.Language, Role: n.Role}, main: n.Main, since: s.Made.Add(-n.Age)}
			if n.Lacked > 0 {
				b.lacked = s.Made.Add(-n.Lacked)
			}
			// A source that has left can't take back a name that the others have freed.
			if f.allows(n.Track, b.Label) && (s.Standing == Present || !f.stated || f.backs(n.Track, b.Label)) {
				yield(s, n.Track, b)
			}
		}
	}
}

// allows reports whether the line-up lets a track have a label.
func (f *facts) allows(track string, l catalog.Label) bool {
	listed, _ := f.entry.Track(track)
	return catalog.NewLabel(listed.Language, cmp.Or(listed.Role, l.Role)).Fits(l)
}

// resolve returns the names that viewers are served by.
func (f *facts) resolve() table {
	first := table{}
	var author *Source
	f.claims(func(s *Source, name string, b binding) {
		if author = cmp.Or(author, s); s == author {
			first[name] = b
		}
	})
	t := f.complete(first)
	f.lendMain(t)
	return t
}

// lendMain has new viewers start with another sound while no source has the main one, nor had it when it was lost.
func (f *facts) lendMain(t table) {
	if slices.ContainsFunc(f.sources, func(s *Source) bool { return s.Standing == Present && !s.described() }) {
		return
	}
	backed := t.sounds()
	maps.DeleteFunc(backed, func(name string, l catalog.Label) bool { return !f.backs(name, l) })
	_, listed := f.entry.Track(t.main())
	if _, has := backed[t.main()]; !has && !listed && len(backed) > 0 {
		t.mark(backed.First())
	}
}

// withListed adds the line-up's names.
func (f *facts) withListed(t table) table {
	for _, listed := range f.entry.Tracks {
		b, bound := t[listed.Name]
		if listed.Kind != lineup.Audio {
			continue
		}
		for _, s := range f.sources {
			if l, has := s.own[listed.Name]; has && !bound && s.Standing != Former && f.allows(listed.Name, l) {
				b, bound = binding{Label: l, since: s.since(listed.Name)}, true
			}
		}
		b.Label = catalog.NewLabel(cmp.Or(listed.Language, b.Language), cmp.Or(listed.Role, b.Role))
		t[listed.Name] = b
	}
	return t
}

// complete adds the line-up's names to those of one statement, and then a name for each track that none leads to.
func (f *facts) complete(t table) table {
	t = f.withListed(t)
	for _, s := range f.sources {
		if s.Standing != Former {
			t.admit(s)
		}
	}
	f.chooseMain(t)
	return t
}

// admit gives a name to each of a source's tracks that has none: its own if that is free, or else one from its label.
func (t table) admit(s *Source) {
	rest := maps.Clone(s.own)
	for name, its := range t.sounds().Match(s.own) {
		b := t[name]
		b.Language, b.since = cmp.Or(b.Language, s.own[its].Language), cmp.Or(b.since, s.since(its))
		t[name] = b
		delete(rest, its)
	}
	for _, its := range slices.Sorted(maps.Keys(rest)) {
		name := its
		for n := 0; t.has(name); n++ {
			if name = rest[its].TrackName(); n > 0 {
				name = fmt.Sprint(name, n)
			}
		}
		if len(t) < maxNames {
			t[name] = binding{Label: rest[its], since: s.since(its)}
		}
	}
}

func (t table) has(name string) bool {
	_, bound := t[name]
	return bound
}

// chooseMain marks the line-up's first main sound, or else keeps the mark where it is, or else puts it on the first name.
func (f *facts) chooseMain(t table) {
	main := cmp.Or(t.main(), t.sounds().First())
	if t[main].Role != "" {
		main = t.sounds().First()
	}
	if i := slices.IndexFunc(f.entry.Tracks, func(k lineup.Track) bool { return k.Kind == lineup.Audio && t[k.Name].Role == "" }); i >= 0 {
		main = f.entry.Tracks[i].Name
	}
	t.mark(main)
}

func (t table) mark(main string) {
	for name, b := range t {
		b.main = name == main
		t[name] = b
	}
}

func (t table) main() string {
	for _, name := range slices.Sorted(maps.Keys(t)) {
		if t[name].main {
			return name
		}
	}
	return ""
}
