package site

import "cmp"

// Neighbours returns how many other relays of the site have viewers, or may be given some.
func (s *Site) Neighbours() (n int) {
	for _, m := range s.heard.Load().members {
		if m.Public || m.Viewers > 0 {
			n++
		}
	}
	return n
}

// Reserve returns the bit/s of this relay's port that the fullest neighbour's viewers would need if it died, once the others
// were full, which is negative if they have room to spare. It reports false just after one has fallen silent, when the room that was kept is about to be taken.
func (s *Site) Reserve() (rate float64, settled bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, at := range s.silentAt {
		if s.tickedAt.Sub(at) < mourning {
			return 0, false
		}
	}
	members, own := s.heard.Load().members, s.self.port()
	free, ports := 0.0, own
	for _, m := range members {
		if room := m.portForMovers(); room > 0 {
			free, ports = free+room, ports+m.port()
		}
	}
	most := -unlimited
	for _, m := range members {
		needs, others := float64(m.PortNeeded)-free, ports
		if room := m.portForMovers(); room > 0 {
			needs, others = needs+room, others-m.port()
		}
		// The others together could never hold a much larger relay's audience, and trying to would close them to their own.
		const muchLarger = 1.15 // one that movers have filled seems larger by an eighth
		if m.port() > muchLarger*others {
			needs = min(needs, own/2)
		}
		most = max(most, needs)
	}
	return 1000 * most, true
}

// unlimited stands for the kbit/s of a port whose rate is not set.
const unlimited = 1e12

func (m *Member) port() float64 {
	return float64(m.PortNeeded) + cmp.Or(float64(m.PortFree), unlimited)
}

func (m *Member) portForMovers() float64 {
	if !m.Movers || !m.Public && m.Viewers == 0 { // viewers may not know the way to it
		return 0
	}
	return m.port() - float64(m.PortNeeded)
}
