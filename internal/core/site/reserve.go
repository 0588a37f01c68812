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
// were full. It reports false just after one has fallen silent, when the room that was kept is about to be taken.
func (s *Site) Reserve() (rate float64, settled bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, at := range s.silentAt {
		if s.tickedAt.Sub(at) < mourning {
			return 0, false
		}
	}
	const unlimited = 1e12
	var free, most float64
	for _, m := range s.heard.Load().members {
		own := 0.0
		if m.Movers && (m.Public || m.Viewers > 0) { // viewers may not know the way to any other
			own = cmp.Or(float64(m.PortFree), unlimited)
		}
		free, most = free+own, max(most, float64(m.PortNeeded)+own)
	}
	return 1000 * max(most-free, 0), true
}
