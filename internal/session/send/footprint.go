package send

import "github.com/hitless/hitless/internal/core/footprint"

// AddFootprint implements footprint.Owner, for a turn.
func (s *Subscription) AddFootprint(l *footprint.List) {
	l.Add(s, s.peer, s.peer.Party, s.request, s.path)
	l.AddOwned(s.request, s.peer.Notices, s.peer.Session)
}
