package site

import "cmp"

// Neighbours returns among how many other relays the site's audience is shared. One that is not public counts by its part of that.
func (s *Site) Neighbours() int {
	public, viewers, most := 0, 0, 1
	for _, m := range s.heard.Load().members {
		if most = max(most, m.Viewers); m.Public {
			public++
		} else {
			viewers += m.Viewers
		}
	}
	return public + (viewers+most/2)/most
}

// Reserve returns the bit/s of this relay's port that the fullest neighbour's viewers would need if it died, once the others
// were full, which is negative if they have room to spare. It reports false just after one has fallen silent, when the room that was kept is about to be taken.
func (s *Site) Reserve() (rate float64, settled bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	settled = true
	for _, at := range s.silentAt {
		settled = settled && s.tickedAt.Sub(at) >= mourning
	}
	members, own := s.heard.Load().members, s.self.port()
	most := -unlimited
	for i := range members {
		m := &members[i]
		needs, others := float64(m.PortNeeded), own
		for j := range members {
			if room := members[j].portFor(m); room > 0 && j != i {
				needs, others = needs-room, others+room+float64(members[j].PortNeeded)
			}
		}
		// The others together could never hold a much larger relay's audience, and trying to would close them to their own.
		const muchLarger = 1.15 // one that movers have filled seems larger by an eighth
		if m.port() > muchLarger*others {
			needs = min(needs, own/2)
		}
		most = max(most, needs)
	}
	return 1000 * most, settled
}

// unlimited stands for the kbit/s of a port whose rate is not set.
const unlimited = 1e12

func (m *Member) port() float64 {
	return float64(m.PortNeeded) + cmp.Or(float64(m.PortFree), unlimited)
}

// portFor returns the kbit/s that m could take of another's viewers. Only those who list it find a relay that is not public.
// A public one's viewers need list no other. Of the rest, no more are counted on than have found it already.
func (m *Member) portFor(other *Member) float64 {
	free := m.port() - float64(m.PortNeeded)
	switch {
	case !m.Movers, other.Public && !m.Public:
		return 0
	case m.Public:
		return free
	}
	return min(free, float64(m.PortNeeded))
}
