package source

import "github.com/hitless/hitless/internal/core/contract"

// Published returns the channels that the session publishes, by their paths on the wire.
func (s *Session) Published() map[string]string {
	s.mu.Lock()
	defer s.mu.Unlock()
	channels := make(map[string]string, len(s.channels))
	for path, l := range s.channels {
		channels[path] = l.channel
	}
	return channels
}

// Confined reports whether the session publishes, and every relay at which its line-up lets it enter is in reach.
func (s *Session) Confined() bool {
	entrances, ok := s.Origin.(contract.Entrances)
	channels := s.Published()
	for _, channel := range channels {
		ok = ok && entrances.SeesAllOf(channel, s.Name)
	}
	return ok && len(channels) > 0
}
