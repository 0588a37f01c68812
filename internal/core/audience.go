package core

import "slices"

// Watched reports whether a local source's channel has a viewer here, or another relay wants the source for one.
func (s *Shard) Watched(channel, source string) bool {
	ch := s.channels[channel]
	return ch != nil && slices.ContainsFunc(ch.watches, func(w *Watch) bool { return !w.unwatched() }) || s.Sources.AskedByPeer(channel, source)
}
