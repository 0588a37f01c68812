package site

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/core/room"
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
	return v.referral(near, target), len(near) > 0
}

// Neighbours returns the near relays that viewers can find, and then those that have fallen silent and not returned.
func (s *Site) Neighbours() (near []room.Neighbour) {
	s.mu.Lock()
	defer s.mu.Unlock()
	alive := s.heard.Load().members
	for i, m := range slices.Concat(alive, s.lost) {
		if m.Address != "" {
			near = append(near, room.Neighbour{Address: strings.ToLower(m.Address), Public: m.Public, Cores: max(m.Cores, 0), Lost: i >= len(alive)})
		}
	}
	return near
}

// Shed returns a referral for each viewer that should leave in this tick, to even the load.
func (s *Site) Shed() (referrals []lite.Referral) {
	v := s.heard.Load()
	for i := range v.members {
		if m := &v.members[i]; v.sheds(m) {
			// Every other member is taken to send as many.
			rate := min(float64(v.self.Viewers-m.Viewers)/evening.Seconds(), maxIntake) / float64(len(v.members))
			for range int(rate*TickEvery.Seconds() + rand.Float64()) {
				near := v.shuffled()
				referrals = append(referrals, v.referral(near, slices.Index(near, m)))
			}
		}
	}
	return referrals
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

// referral names near, and tells the viewer to move to near[target] unless that is negative.
func (v *view) referral(near []*Member, target int) lite.Referral {
	referral := lite.Referral{From: v.self.Name, Shed: target >= 0}
	if referral.Shed {
		near[0], near[target] = near[target], near[0]
	}
	for _, m := range near[:min(len(near), maxNamed)] {
		referral.Near = append(referral.Near, lite.Neighbour{
			Address: m.Address, Public: m.Public,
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
