package admit

import (
	"time"

	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/session/fanout"
)

// The Room is told what becomes of each group, and so finds a small port that a crowd has overwhelmed.

// Finished follows a group of size bytes that was sent whole. steady says that none was skipped before it.
func (s *Seat) Finished(size int, steady bool) {
	s.party.gate.Meter.Locked(func(r *room.Room, now time.Time) { r.Finished(&s.party.loser, 8*float64(size), steady, now) })
}

// SitsOut reports whether the next group should be given up untried, for the Room to see whether that helps others.
func (s *Seat) SitsOut(v *fanout.View) (out bool) {
	s.party.gate.Meter.Locked(func(r *room.Room, now time.Time) { out = r.LeavesOut(&s.party.loser, v.GroupBits(), now) })
	return out
}

// GaveUp follows a group that was given up. If the seat was one of a crowd too many for the port, it is freed, and that is reported.
func (s *Seat) GaveUp(v *fanout.View) (out bool) {
	const probation = 30 * time.Second
	s.party.gate.Meter.Locked(func(r *room.Room, now time.Time) {
		if out = r.GaveUp(&s.party.loser, v.GroupBits(), now) && now.Sub(s.takenAt) < probation; out {
			r.Leave(&s.place)
			s.taken = false
		}
	})
	return out
}
