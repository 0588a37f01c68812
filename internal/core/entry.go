package core

import "github.com/hitless/hitless/internal/core/lineup"

// SetLineup replaces the line-up. Settle must follow.
func (s *Shard) SetLineup(l *lineup.Lineup) {
	s.lineup = l
	for path, ch := range s.channels {
		ch.shared.Entry = s.ownEntry(path)
	}
}

// ownEntry returns what this relay's line-up says of a channel, which rules for the sources that enter here.
func (s *Shard) ownEntry(channel string) lineup.Entry { return s.lineup.Find(channel) }

// Entry returns the entry by which a channel's viewers are served.
func (s *Shard) Entry(channel string) lineup.Entry {
	if ch := s.channels[channel]; ch != nil {
		return ch.shared.Entry
	}
	return s.ownEntry(channel)
}
