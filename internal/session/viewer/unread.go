package viewer

import (
	"time"

	"github.com/hitless/hitless/internal/core/room"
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

// countUnread sets the bitrate for which the subscription counts, and returns that of the session's others.
func (s *subscription) countUnread(rate float64) (others int64) {
	if rate == 0 && s.unread == 0 {
		return 0
	}
	rate = min(rate, maxUnread/4) // so that sound never waits for a large picture
	change := int64(rate) - s.unread
	s.unread = int64(rate)
	return s.viewer.unread.Add(change) - s.unread
}

// mayAskForSeat reports whether the session reads enough of what it has to be given a seat of so many bit/s.
func (s *subscription) mayAskForSeat(rate float64) bool {
	return s.countUnread(rate) < maxUnread || s.viewer.hub.Room() > ampleRoom
}

// waitsForAGroup reports whether the subscription had better ask for its seat once it has something to be sent. Until
// then a seat could not be read, so half of the session's allowance is kept for those that can.
func (s *subscription) waitsForAGroup(v *view) bool {
	g := v.latest()
	ready := g.Seq >= s.cursor.next && (v.wholeAt.After(s.since) || time.Now().Before(s.deadline(g.Born)))
	return !ready && s.viewer.unread.Load() >= maxUnread/2 && s.viewer.hub.Room() <= ampleRoom
}

// noteUnread follows a group that was given up. One who has long taken none must ask for its seat again,
// and one who has taken none in its seat, in the time that a move may take, gives way to newcomers.
func (s *subscription) noteUnread(v *view) {
	if !s.admitted {
		return
	}
	s.countUnread(v.rate)
	switch {
	case s.cursor.failures < 2 || s.relayStarved():
	case !s.served.After(s.admittedAt) && time.Since(s.admittedAt) > room.ResumeWithin && s.viewer.hub.Room() < scantRoom:
		s.leave()
		s.roomBy = time.Now()
		s.refuse()
	case s.cursor.failures > 2 && time.Since(s.served) > signalLimit:
		s.leave()
		s.firstAsked = time.Time{}
	}
}
