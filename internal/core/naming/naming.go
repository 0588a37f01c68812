// Package naming keeps each of a channel's sound tracks to one language and role.
//
// Sources name their own tracks, often by position, so "audio" may be English at one and German at another.
// Viewers know a track by the channel's name for it. That name belongs to the label with which it was
// first published, or that the line-up gives it, until the channel ends. Every relay works this out from
// the sources' health records, whether or not anybody watches, so a viewer who moves finds the same names.
// Ingresses repeat the result in those records, so it outlasts the first source and any one relay.
//
// The package is a pure state machine.
package naming

import (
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

// Limits on what is remembered of one channel.
const (
	maxNames   = 4 * media.MaxTracks
	maxSources = 16
)

// Source is a source with its health record.
type Source struct {
	route.SourceID
	health.Record
	Made time.Time // when its ingress made the record
}

// binding ties a name to a label.
type binding struct {
	catalog.Label
	since time.Time // when a source began to publish it; zero if only the line-up has named it
	// ambiguous: that source had another track with the same label, so the label alone doesn't identify this one.
	ambiguous bool
}

// identifies reports whether the label alone tells which track this is.
func (b binding) identifies() bool { return !b.ambiguous && b.Language != "" }

// Channel is what a relay remembers of one channel's sound tracks. The zero value is ready.
type Channel struct {
	bound   map[string]binding
	sources map[route.SourceID]sounds // as last described. One that reconnects is likely to be the same.
	turned  map[sourceTrack]time.Time
	names   *Names
}

// sounds are the labels of one source's sound tracks, by its own names.
type sounds map[string]catalog.Label

// only returns the name of the one track that has a label, or "".
func (s sounds) only(l catalog.Label) (found string) {
	for name, its := range s {
		if its == l && found != "" {
			return ""
		} else if its == l {
			found = name
		}
	}
	return found
}

// Names returns the same value for as long as nothing has changed.
func (ch *Channel) Names() *Names { return ch.names }

// Update takes the records of the sources that are in reach. Records can come in any order, so a name goes to an
// older claim than the one that has it, unless the channel is watched here.
func (ch *Channel) Update(sources []Source, watched bool) {
	if ch.bound == nil {
		ch.bound, ch.sources, ch.turned = map[string]binding{}, map[route.SourceID]sounds{}, map[sourceTrack]time.Time{}
	}
	sources = sources[:min(len(sources), maxSources)]
	if len(ch.sources) > maxSources || len(ch.turned) > maxNames {
		clear(ch.sources)
		clear(ch.turned)
	}
	var entries []lineup.Entry
	claims := map[string]binding{}
	for _, s := range sources {
		entries = append(entries, s.Entry)
	}
	entry := lineup.Merge(entries)
	for _, s := range sources {
		for name, claim := range ch.describe(s) {
			if old, taken := claims[name]; allows(entry, name, claim.Label) && (!taken || claim.prevails(old)) {
				claims[name] = claim
			}
		}
	}
	for _, t := range entry.Tracks {
		if b, taken := ch.bound[t.Name]; t.Kind == lineup.Audio && (!taken || !allows(entry, t.Name, b.Label)) {
			ch.bind(t.Name, binding{Label: catalog.NewLabel(t.Language, t.Role)})
		}
	}
	for _, name := range slices.Sorted(maps.Keys(claims)) {
		switch b, claim := ch.bound[name], claims[name]; {
		case b.since.IsZero(), claim.prevails(b) && (!watched || claim.Fits(b.Label)):
			ch.bind(name, claim)
		}
	}
	for _, s := range sources {
		ch.nameTheRest(ch.sources[s.SourceID], s.Made)
	}
	ch.publish(entry)
}

// prevails reports whether b should have a name rather than another: it says more, or else it is older.
func (b binding) prevails(other binding) bool {
	if b.Fits(other.Label) && b.Language != other.Language {
		return other.Language == ""
	}
	return b.since.Before(other.since)
}

// allows reports whether the line-up lets a track have a label.
func allows(entry lineup.Entry, track string, l catalog.Label) bool {
	listed, _ := entry.Track(track)
	if listed.Role == "" {
		listed.Role = l.Role
	}
	return catalog.NewLabel(listed.Language, listed.Role).Fits(l)
}

// describe notes a source's sound tracks, and returns its claims to their names.
func (ch *Channel) describe(s Source) map[string]binding {
	own, claims, described := sounds{}, map[string]binding{}, false
	for _, t := range s.Tracks {
		if described = described || t.Format != ""; t.Format != "" && !t.Video {
			own[t.Name] = t.Label()
			claims[t.Name] = binding{Label: own[t.Name], since: s.Made.Add(-t.Labelled)}
		}
	}
	for name, claim := range claims {
		claim.ambiguous = own.only(claim.Label) == ""
		claims[name] = claim
		if old, had := ch.sources[s.SourceID][name]; had && !old.Fits(claim.Label) {
			ch.turned[sourceTrack{s.SourceID, name}] = claim.since
		}
	}
	for _, n := range s.Names {
		claims[n.Track] = binding{catalog.Label{Language: n.Language, Role: n.Role}, s.Made.Add(-n.Age), n.Ambiguous}
	}
	if described { // or else its catalog has yet to come
		ch.sources[s.SourceID] = own
	}
	return claims
}

func (ch *Channel) bind(name string, b binding) {
	if _, taken := ch.bound[name]; taken || len(ch.bound) < maxNames {
		ch.bound[name] = b
	}
}

// nameTheRest gives a new name to each of a source's tracks that no name leads to, so that new viewers can choose it.
func (ch *Channel) nameTheRest(own sounds, since time.Time) {
	reached := slices.Collect(maps.Values(differences(ch.bound, own)))
	for name, l := range own {
		if _, taken := ch.bound[l.TrackName()]; !taken && !l.Fits(ch.bound[name].Label) && !slices.Contains(reached, name) {
			ch.bind(l.TrackName(), binding{Label: l, since: since})
		}
	}
}

// differences returns one source's part of Names.own.
func differences(bound map[string]binding, own sounds) map[string]string {
	names := map[string]string{}
	for name, b := range bound {
		l, has := own[name]
		switch other := own.only(b.Label); {
		case has && l.Fits(b.Label):
		case other != "" && !b.ambiguous && b.Label != catalog.Label{}:
			names[name] = other
		case has:
			names[name] = ""
		}
	}
	return names
}

// twins returns the names whose label alone identifies them, and that another has before them: the line-up's, or else the oldest.
func (ch *Channel) twins(entry lineup.Entry) (twins []string) {
	rank := func(name string) time.Time {
		if _, listed := entry.Track(name); listed {
			return time.Time{}
		}
		return ch.bound[name].since
	}
	names := slices.Sorted(maps.Keys(ch.bound))
	slices.SortStableFunc(names, func(a, b string) int { return rank(a).Compare(rank(b)) })
	seen := map[catalog.Label]bool{}
	for _, name := range names {
		if b := ch.bound[name]; b.identifies() {
			if seen[b.Label] && !rank(name).IsZero() {
				twins = append(twins, name)
			}
			seen[b.Label] = true
		}
	}
	return twins
}

func (ch *Channel) publish(entry lineup.Entry) {
	next := &Names{bound: maps.Clone(ch.bound), own: map[route.SourceID]map[string]string{}, twins: ch.twins(entry), turned: maps.Clone(ch.turned)}
	same := func(a, b binding) bool { return a.Label == b.Label && a.since.Sub(b.since).Abs() < time.Second }
	for id, own := range ch.sources {
		if names := differences(ch.bound, own); len(names) > 0 {
			next.own[id] = names
		}
	}
	if old := ch.names; old == nil || !maps.EqualFunc(old.bound, next.bound, same) || !maps.EqualFunc(old.own, next.own, maps.Equal) ||
		!slices.Equal(old.twins, next.twins) || !maps.Equal(old.turned, next.turned) {
		ch.names = next
	}
}

// Mismatches describes the tracks that a source lacks, and whose names it gives to other labels.
func (ch *Channel) Mismatches(source route.SourceID) (found []string) {
	for name, l := range ch.sources[source] {
		if b, bound := ch.bound[name]; bound && ch.names.At(source, name) == lacking {
			found = append(found, fmt.Sprintf("The track %s is %q for viewers, but %q from %s", name, b.Label, l, source.Name))
		}
	}
	slices.Sort(found)
	return found
}
