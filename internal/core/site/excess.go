package site

import "slices"

// announceExcess says which members' viewers this relay should call over, given the view before v.
// If several have too many at once, the cause is one that they share, and this relay may be next.
func (s *Site) announceExcess(v, before *view) {
	const oneIn = 5
	failing := slices.DeleteFunc(slices.Clone(v.members), func(m Member) bool { return m.Excess <= 0 })
	sound := v.self.Movers && !v.self.Late && v.self.Open >= losing/2
	if s.cfg.OnExcess == nil || !sound || v.shortage == OfAll || len(failing) > max(len(v.members)/oneIn, 1) {
		return
	}
	for _, m := range failing {
		if !slices.ContainsFunc(before.members, func(was Member) bool { return was.Name == m.Name && was.Excess == m.Excess }) {
			s.cfg.OnExcess(m)
		}
	}
}
