package site

import "slices"

// announceExcess says which members' viewers this relay should call over, and whether its own are being called, given the view before v.
// If several have too many at once, the cause is one that they share, and this relay may be next.
func (s *Site) announceExcess(v, before *view) {
	const oneIn = 5
	failing := slices.DeleteFunc(slices.Clone(v.members), func(m Member) bool { return m.Excess <= 0 })
	most := max(len(v.members)/oneIn, 1)
	if v.shortage == OfAll || len(failing) > most {
		return
	}
	if s.cfg.OnRelief != nil && v.self.Excess > 0 && before.self.Excess <= 0 && len(failing) < most {
		if callers := slices.DeleteFunc(slices.Clone(v.members), func(m Member) bool { return !m.calls() }); 2*len(callers) > len(v.members) {
			s.cfg.OnRelief()
		}
	}
	if s.cfg.OnExcess == nil || !v.self.calls() {
		return
	}
	for _, m := range failing {
		if !slices.ContainsFunc(before.members, func(was Member) bool { return was.Name == m.Name && was.Excess == m.Excess }) {
			s.cfg.OnExcess(m)
		}
	}
}

// calls reports whether m is sound enough to take its part of another's excess.
func (m *Member) calls() bool { return m.Movers && !m.Late && m.Open >= losing/2 }
