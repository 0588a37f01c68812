package catalog

import (
	"maps"
	"slices"
)

// Sounds are the labels of some sound tracks, by name.
type Sounds map[string]Label

// Named returns the sorted names of the tracks that have exactly one label.
func (s Sounds) Named(l Label) []string {
	var names []string
	for name, its := range s {
		if its == l {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// First returns the first name without a role, or else the first of all, or else "".
func (s Sounds) First() string {
	names := slices.Sorted(maps.Keys(s))
	if len(names) == 0 {
		return ""
	}
	return names[max(0, slices.IndexFunc(names, func(name string) bool { return s[name].Role == "" }))]
}

// Match returns which of a source's own tracks supplies each of s. None supplies two.
//
// An exact label comes first. Tracks of one label go by their names, or by their order if the source's names are no guide.
// A track with no language stands in only for one of its own name.
func (s Sounds) Match(own Sounds) map[string]string {
	supplier, used := map[string]string{}, map[string]bool{}
	pair := func(name, its string) {
		if _, supplied := supplier[name]; !supplied && !used[its] {
			supplier[name], used[its] = its, true
		}
	}
	done := map[Label]bool{}
	for _, l := range s {
		if done[l] {
			continue
		}
		done[l] = true
		wanted, offered := s.Named(l), own.Named(l)
		shuffled := s.disputes(offered, l) || own.disputes(wanted, l)
		if l.Language == "" && (!shuffled && l.Role == "" || len(wanted) != len(offered)) {
			continue
		}
		for _, name := range wanted {
			if !shuffled && slices.Contains(offered, name) {
				pair(name, name)
			}
		}
		for _, name := range wanted {
			for _, its := range offered {
				pair(name, its)
			}
		}
	}
	for name, l := range s {
		if its, has := own[name]; has && its.Fits(l) {
			pair(name, name)
		}
	}
	return supplier
}

// disputes reports whether s gives any of some names to another label than l.
func (s Sounds) disputes(names []string, l Label) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		its, has := s[name]
		return has && its != l
	})
}
