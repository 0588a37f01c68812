package site

import (
	"cmp"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
)

const (
	// maxNamed bounds a referral, which then fits one packet.
	maxNamed = 16
	// ampleRoom, in thousandths, takes a neighbour's share of a dead relay's viewers twice over. More draws no
	// more of them: an empty relay's handshakes are no quicker, and a crowd's must be spread.
	ampleRoom = 200
	// A relay sheds viewers only to a neighbour with this many fewer, and with a tenth less
	// of both viewers and load. Smaller differences are not worth a handshake.
	leastExcess, leastGap = 100, 0.1
	// A site closes two thirds of a gap in the time evening, but sends one relay no more than maxIntake
	// viewers a second. An empty one of 25,000 is then within a tenth of the others in about 35 s.
	evening, maxIntake = 10 * time.Second, 1000
)

// Refer names the near relays for one viewer. It reports false if there are none. A newcomer
// is told to move on if one of them has far fewer viewers, so one address can fill a whole site.
func (s *Site) Refer(newcomer bool) (lite.Referral, bool) {
	v := s.heard.Load()
	near, target := v.shuffled(), -1
	if newcomer {
		target = slices.IndexFunc(near, v.sheds)
	}
	referral := v.referral(near, target)
	referral.Shed = target >= 0
	return referral, len(near) > 0
}

// Shed returns a referral for each viewer that should leave in this tick, to even the load.
func (s *Site) Shed() (referrals []lite.Referral) {
	v := s.heard.Load()
	for referral := range v.paced(func(m *Member) float64 {
		if !v.sheds(m) {
			return 0
		}
		return min(float64(v.self.Viewers-m.Viewers)/evening.Seconds(), float64(cmp.Or(m.Intake, maxIntake)), maxIntake)
	}) {
		referral.Shed = true
		referrals = append(referrals, referral)
	}
	return referrals
}

// Successors yields a referral for each viewer that may be told where to park in this tick.
func (s *Site) Successors(yield func(lite.Referral) bool) {
	for referral := range s.heard.Load().paced(func(m *Member) float64 {
		if !m.Spares || m.Address == "" {
			return 0
		}
		return float64(m.Parking)
	}) {
		if referral.Park = true; !yield(referral) {
			return
		}
	}
}

// paced yields one tick's referrals, each of which asks for a handshake at the first relay that it names. rate is how
// many a second a relay takes from the whole site. Every other member is taken to send it as many as this one.
func (v *view) paced(rate func(*Member) float64) iter.Seq[lite.Referral] {
	return func(yield func(lite.Referral) bool) {
		left := make(map[*Member]int, len(v.members))
		for i := range v.members {
			m := &v.members[i]
			left[m] = int(rate(m)*TickEvery.Seconds()/float64(len(v.members)) + rand.Float64())
		}
		for {
			near := v.shuffled()
			target := slices.IndexFunc(near, func(m *Member) bool { return left[m] > 0 })
			if target < 0 {
				return
			}
			if left[near[target]]--; !yield(v.referral(near, target)) {
				return
			}
		}
	}
}

// shuffled returns the members that viewers can find: those with room first, in an order that spreads viewers by that room.
func (v *view) shuffled() []*Member {
	var near []*Member
	keys := make(map[*Member]float64, len(v.members))
	for i := range v.members {
		if m := &v.members[i]; m.Address != "" {
			// Sorting by an exponential draw over each weight is a weighted shuffle.
			near, keys[m] = append(near, m), rand.ExpFloat64()/float64(min(max(1000-m.Load, 1), ampleRoom))
			if !m.Movers {
				keys[m] += 1000
			}
		}
	}
	slices.SortFunc(near, func(a, b *Member) int { return cmp.Compare(keys[a], keys[b]) })
	return near
}

// referral names near, with near[target] first unless that is negative.
func (v *view) referral(near []*Member, target int) lite.Referral {
	referral := lite.Referral{From: v.self.Name}
	if target >= 0 {
		near[0], near[target] = near[target], near[0]
	}
	for _, m := range near[:min(len(near), maxNamed)] {
		referral.Near = append(referral.Near, lite.Neighbour{
			Address: m.Address, Public: m.Public, FewFiles: m.FewFiles,
			RoomOnUDP: m.Movers, RoomOnTCP: m.Movers && m.MoverFiles, SpareOnUDP: m.Spares, SpareOnTCP: m.Spares && m.SpareFiles,
		})
	}
	return referral
}

// sheds reports whether this relay is so much fuller than other that some viewers should move there. Both
// counts must agree: the load is measured, and so wobbles, and the number of viewers ignores the relays' sizes.
func (v *view) sheds(other *Member) bool {
	return other.Address != "" && other.Newcomers && other.MoverFiles && v.self.Viewers-other.Viewers >= leastExcess &&
		float64(other.Viewers) < (1-leastGap)*float64(v.self.Viewers) && float64(other.Load) < (1-leastGap)*float64(v.self.Load)
}
