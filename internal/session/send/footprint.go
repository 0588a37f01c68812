package send

// listFootprint follows a turn. Buffers grow in a subscription's first groups and seldom after, so it is done ever more rarely.
func (s *Subscription) listFootprint() {
	const growth = 4
	if s.turns++; s.turns < growth*max(s.listedAt, 1) {
		return
	}
	s.listedAt = s.turns
	l := &s.footprint
	l.Clear()
	l.Add(s, s.peer, s.peer.Party, s.request, s.path)
	l.AddOwned(s.request, s.peer.Notices, s.peer.Session)
}
