package site

import (
	"cmp"
	"iter"
	"slices"

	"github.com/hitless/hitless/internal/format/lite"
)

// A dead relay's viewers go where their spares are, so a site stays even only if each relay's spares are spread evenly.
// A spare is otherwise left where it is. See journal/settling.md.

const (
	// A relay with over gatewayLinks times the usual number of links feeds many others, which are all late when it is. It is named as no successor.
	gatewayLinks = 4
	// A successor that has under thinShare of the mean, as after a restart, is brought up to that from the fullest.
	thinShare = 0.8
)

// Successors yields a referral for each viewer that may be told where to park in this tick, given how many have been told of each
// address and how many wait. Once those are served, each comes with the address whose viewer should give up its spare.
func (s *Site) Successors(named map[string]int, waiting int) iter.Seq2[lite.Referral, string] {
	return func(yield func(lite.Referral, string) bool) {
		v := s.heard.Load()
		takers := v.successors()
		left, all := v.allow(func(m *Member) float64 { return float64(m.Parking) }), 0
		count := make(map[*Member]int, len(takers))
		for _, m := range takers {
			count[m], all = named[m.Address], all+named[m.Address]
		}
		fewer := func(a, b *Member) int { return cmp.Compare(count[a], count[b]) }
		thin := func(m *Member) bool {
			return m.Public && float64(count[m]+1) <= thinShare*float64(all)/float64(len(takers))
		}
		for served := 0; ; served++ {
			near := v.shuffled()
			open := slices.DeleteFunc(slices.Clone(near), func(m *Member) bool {
				return left[m] == 0 || !slices.Contains(takers, m) || served >= waiting && !thin(m)
			})
			if len(open) == 0 {
				return
			}
			to, from := slices.MinFunc(open, fewer), ""
			if served >= waiting {
				fullest := slices.MaxFunc(takers, fewer)
				from = fullest.Address
				count[fullest]--
			}
			left[to]--
			count[to]++
			referral := v.referral(near, slices.Index(near, to))
			if referral.Park = true; !yield(referral, from) {
				return
			}
		}
	}
}

// AddressOf returns that of the neighbour whose name has a lite.NameHash, or "" if nobody hears one.
func (s *Site) AddressOf(nameHash uint32) string {
	members := s.heard.Load().members
	if i := slices.IndexFunc(members, func(m Member) bool { return lite.NameHash(m.Name) == nameHash }); i >= 0 {
		return members[i].Address
	}
	return ""
}

// successors returns the members that take spares, but for gateways.
func (v *view) successors() (takers []*Member) {
	var links []int
	for i := range v.members {
		if m := &v.members[i]; m.Spares && m.Address != "" {
			takers, links = append(takers, m), append(links, m.Links)
		}
	}
	slices.Sort(links)
	return slices.DeleteFunc(takers, func(m *Member) bool { return m.Links > gatewayLinks*max(links[len(links)/2], 2) })
}
