package source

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
