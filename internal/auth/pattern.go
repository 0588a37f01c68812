package auth

import (
	"slices"

	"github.com/hitless/hitless/internal/format/pattern"
)

// patterns is the union of several sets.
type patterns []pattern.Pattern

func subtrees(root string, prefixes []string) (all patterns) {
	for _, prefix := range prefixes {
		all = append(all, pattern.Subtree(prefix).Under(root))
	}
	return all
}

// under returns the patterns relative to root. With prefixes, a plain path stands for all that is under it too.
func (ps patterns) under(root string, prefixes bool) (all patterns) {
	for _, p := range ps {
		if path, exact := p.Stem(); prefixes && exact {
			p = pattern.Subtree(path)
		}
		all = append(all, p.Under(root))
	}
	return all
}

func (ps patterns) match(path string) bool {
	return slices.ContainsFunc(ps, func(p pattern.Pattern) bool { return p.Matches(path) })
}

// reaching returns those that have a path at or under root.
func (ps patterns) reaching(root string) patterns {
	short := func(p pattern.Pattern) bool { return !p.Reaches(root) }
	switch {
	case !slices.ContainsFunc(ps, short):
		return slices.Clip(ps)
	case len(ps) == 1:
		return nil
	}
	return slices.DeleteFunc(slices.Clone(ps), short)
}

func (ps patterns) contain(others patterns) bool {
	return !slices.ContainsFunc(others, func(other pattern.Pattern) bool {
		return !slices.ContainsFunc(ps, func(p pattern.Pattern) bool { return p.Contains(other) })
	})
}
