package viewer

import (
	"errors"
	"time"

	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
)

// The Room is told what becomes of each group, and so finds a small port that a crowd has overwhelmed.

var errLeftOut = errors.New("the viewer is left out of a trial of the port")

func (s *subscription) noteFinished(g *media.Group) {
	steady := s.cursor.awaited == lite.At(g.Seq)
	s.viewer.hub.meter.locked(func(r *room.Room, now time.Time) { r.Finished(&s.viewer.loser, 8*float64(g.Size), steady, now) })
}

func (v *view) groupBits() float64 { return v.rate * v.period.Seconds() }

// sitsOut gives the next whole group up untried, if the Room wants to see whether that helps others.
func (s *subscription) sitsOut(v *view) (out bool) {
	if !s.admitted || s.cursor.failures == 0 && !s.joining { // one who is losing asks again after each signal
		return false
	}
	s.viewer.hub.meter.locked(func(r *room.Room, now time.Time) { out = r.LeavesOut(&s.viewer.loser, v.groupBits(), now) })
	if out && len(v.from(s.cursor.next)) > 0 {
		s.giveUp(v.latest().Seq, errLeftOut)
	}
	return out
}

// turnedOut follows a group that was given up. It ends a subscription that was one of a crowd too many for the port.
func (s *subscription) turnedOut(v *view, why error) (out bool) {
	const probation = 30 * time.Second
	// A joiner's first group is often too old for a good line.
	byChance := s.cursor.failures < 2 && !errors.Is(why, errTooSlow) && !errors.Is(why, errLeftOut)
	if !s.admitted || byChance || s.relayStarved() {
		return false
	}
	s.viewer.hub.meter.locked(func(r *room.Room, now time.Time) {
		if out = r.GaveUp(&s.viewer.loser, v.groupBits(), now) && now.Sub(s.admittedAt) < probation; out {
			r.Leave(&s.seat)
		}
	})
	if out {
		s.admitted, s.roomBy = false, time.Now()
		s.refuse()
	}
	return out
}
