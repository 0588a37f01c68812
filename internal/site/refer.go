package site

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/lite"
)

const (
	// maxNamed bounds a referral, which then fits one packet.
	maxNamed = 16
	// A relay sheds viewers only to a neighbour with this many fewer, and with a tenth less
	// of both viewers and load. Smaller differences are not worth a handshake.
	leastExcess, leastGap = 100, 0.1
	// evening is the time in which two neighbours would close the gap between them. The libraries ask this often.
	evening = 30 * time.Second
)

// Refer names the near relays for one viewer, those with room first, in an order that spreads
// viewers by that room. It reports false if there are none.
//
// A viewer that has watched here for so long since its last referral may be told to move to
// the first. A newcomer always is, if that has far fewer, so one address can fill a whole site.
func (s *Site) Refer(newcomer bool, watched time.Duration) (lite.Referral, bool) {
	v := s.heard.Load()
	type draw struct {
		*Member
		key float64
	}
	var draws []draw
	for i := range v.members {
		if m := &v.members[i]; m.Address != "" {
			// Sorting by an exponential draw over each weight is a weighted shuffle.
			d := draw{m, rand.ExpFloat64() / float64(max(1000-m.Load, 1))}
			if !m.Movers {
				d.key += 1000
			}
			draws = append(draws, d)
		}
	}
	if len(draws) == 0 {
		return lite.Referral{}, false
	}
	slices.SortFunc(draws, func(a, b draw) int { return cmp.Compare(a.key, b.key) })
	referral := lite.Referral{From: s.cfg.Name}
	target := rand.IntN(len(draws))
	if newcomer {
		target = max(slices.IndexFunc(draws, func(d draw) bool { return gap(&v.self, d.Member) > 0 }), 0)
	}
	if gap := gap(&v.self, draws[target].Member); gap > 0 && (newcomer || rand.Float64() < gap/2*min(watched, evening).Seconds()/evening.Seconds()) {
		referral.Shed, draws[0], draws[target] = true, draws[target], draws[0]
	}
	for _, m := range draws[:min(len(draws), maxNamed)] {
		referral.Near = append(referral.Near, lite.Neighbour{
			Address: m.Address, Public: m.Public,
			RoomOnUDP: m.Movers, RoomOnTCP: m.Movers && m.MoverFiles, SpareOnUDP: m.Spares, SpareOnTCP: m.Spares && m.SpareFiles,
		})
	}
	return referral, true
}

// gap returns by what share of its own a relay is fuller than a neighbour that could take
// some of its viewers, or 0. Both counts must agree: the load is measured, and so wobbles,
// and the number of viewers ignores the relays' sizes.
func gap(self, other *Member) float64 {
	if !other.Newcomers || !other.MoverFiles || self.Viewers-other.Viewers < leastExcess || self.Load <= other.Load {
		return 0
	}
	gap := 1 - max(float64(other.Viewers)/float64(self.Viewers), float64(other.Load)/float64(self.Load))
	if gap < leastGap {
		return 0
	}
	return gap
}
