package site

import (
	"cmp"
	"slices"
)

// A relay whose host has slowed it can shed its own viewers in good time, but not a dead neighbour's, who all come at once.
// So it is shunned: it is named as no successor, and viewers who have parked there are given another.
const (
	// It is shunned from shunFrom of Member.Slow, until that is under shunUntil.
	shunFrom, shunUntil = 300, 200
	// The rest must share its part of a dead relay's viewers, so only one neighbour in shunOneIn may be.
	shunOneIn = 5
)

// shun sets v.shunned, given the view before it, and announces the changes.
func (s *Site) shun(v, before *view) {
	was := func(m Member) bool { return slices.Contains(before.shunned, m.Name) }
	rank := func(m Member) int {
		if was(m) {
			return m.Slow + shunFrom - shunUntil
		}
		return m.Slow
	}
	for _, m := range slices.SortedStableFunc(slices.Values(v.members), func(a, b Member) int { return cmp.Compare(rank(b), rank(a)) }) {
		shunned := rank(m) >= shunFrom && len(v.shunned) < len(v.members)/shunOneIn && m.Links <= gatewayLinks*v.usualLinks()
		if shunned {
			v.shunned = append(v.shunned, m.Name)
		}
		switch {
		case shunned && !was(m):
			s.cfg.OnSlow(m)
		case !shunned && was(m):
			s.cfg.OnReturn(m)
		}
	}
}
