package admit

import (
	"time"
)

// A seat costs a client nothing until it reads. So a session is given many only as it shows that it
// takes their groups, and loses those whose groups it has stopped taking.

const (
	// maxUnread is the bitrate of a session's unread seats from which it waits for more: eight usual
	// tracks. A seat is unread until a group has been finished, and again when one has been given up.
	maxUnread = 24e6
	// ampleRoom is the share of the room above which nobody waits for that.
	ampleRoom = 0.75
	// scantRoom is the share below which a seat that has never been read is taken back.
	scantRoom = 0.1
	// unreadPatience is how long it waits, which leaves time for a signal.
	unreadPatience = 6 * time.Second
)

// CountUnread sets the bitrate for which the subscription counts, and returns that of the session's others.
func (s *Seat) CountUnread(rate float64) (others int64) {
	if rate == 0 && s.unread == 0 {
		return 0
	}
	rate = min(rate, maxUnread/4) // so that sound never waits for a large picture
	change := int64(rate) - s.unread
	s.unread = int64(rate)
	return s.party.unread.Add(change) - s.unread
}

// mayAsk reports whether the session reads enough of what it has to be given a seat of so many bit/s.
func (s *Seat) mayAsk(rate float64) bool {
	return s.CountUnread(rate) < maxUnread || s.party.gate.Room() > ampleRoom
}

// savesSeats reports whether the session should ask only for seats that it can read at once. Half its allowance is kept for those.
func (p *Party) savesSeats() bool {
	return p.unread.Load() >= maxUnread/2 && p.gate.Room() <= ampleRoom
}

// Scant reports whether a seat that has never been read should go to somebody else.
func (g *Gate) Scant() bool { return g.Room() < scantRoom }
