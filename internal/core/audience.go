package core

import "slices"

// Watched reports whether a local source's channel has a viewer here, or another relay wants the source for one.
func (s *Shard) Watched(channel, source string) bool {
	return s.WatchedHere(channel) || s.Sources.AskedByPeer(channel, source)
}

// WatchedHere reports whether a channel has a viewer at this relay.
func (s *Shard) WatchedHere(channel string) bool {
	ch := s.channels[channel]
	return ch != nil && slices.ContainsFunc(ch.watches, func(w *Watch) bool { return !w.unwatched() })
}
