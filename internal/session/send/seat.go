package send

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/cursor"
	"github.com/hitless/hitless/internal/session/fanout"
)

// admit reports whether the subscription may be served. If not, it has been refused, or will ask
// again. It waits to decide until the track's bitrate is known.
func (s *Subscription) admit(v *fanout.View) bool {
	// The wait is short beside the time in which the load may double.
	const suddenWait = 100 * time.Millisecond
	if s.seat.Dark = s.seat.Dark || s.cursor.Dark || v.Latest() == nil; s.seat.Dismissed() {
		s.giveSeatBack()
		return false
	}
	if s.seat.ReviewLoan(); s.seat.Taken() || v.Period == 0 || v.Latest() == nil {
		return true
	}
	if s.answered != nil && !s.answered() {
		return false
	}
	if wait := time.Until(s.NotBefore); wait > 0 {
		s.recheck(wait)
		return false
	}
	switch patience := s.askForSeat(v); {
	case s.seat.Taken(), s.firstAsked.IsZero():
	case time.Since(s.firstAsked) < patience:
		s.recheck(suddenWait/2 + rand.N(suddenWait))
	default:
		s.refuse()
	}
	return s.seat.Taken()
}

// refuse ends a subscription for which there is no room. A viewer who changes channel
// brings its own, but the end of the old subscription may be read after the new one.
func (s *Subscription) refuse() {
	const overtaking = 200 * time.Millisecond
	if s.roomBy.IsZero() && s.cursor.Joining() && s.peer.Admitted() {
		s.roomBy = s.peer.SeatsFreeAt().Add(overtaking)
	}
	if wait := time.Until(s.roomBy); wait > 0 {
		s.recheck(min(wait, overtaking/10))
		return
	}
	if wait := s.peer.UntilRefusal(s.asked); wait > 0 {
		s.recheck(wait)
		return
	}
	s.peer.CountRefusal()
	s.fail(lite.CodeOverloaded, s.peer.sender.Gate.Refusal("this relay is full", s.isMover()))
}

// AwaitsMedia reports whether the track has no group yet, and so no seat can be asked for.
func (s *Subscription) AwaitsMedia() bool {
	v := s.track.Look()
	return !s.track.IsState && v.Latest() == nil
}

// WasSeated reports whether the subscription was ever admitted. It is for its Request's Done.
func (s *Subscription) WasSeated() bool { return !s.seat.TakenAt().IsZero() }

// SeatLingersUntil is admit.Seat.LingersUntil, likewise.
func (s *Subscription) SeatLingersUntil() time.Time { return s.seat.LingersUntil }

// isMover reports whether the viewer was watching already, here or on another relay.
func (s *Subscription) isMover() bool {
	return s.cursor.Terms.Start != 0 || s.peer.Mover || s.peer.Admitted()
}

// askForSeat admits the subscription, or returns how long it may keep asking. One that waits for a group leaves firstAsked unset.
func (s *Subscription) askForSeat(v *fanout.View) (patience time.Duration) {
	firstAsked := cmp.Or(s.firstAsked, time.Now())
	s.seat.PriceBudget(s.cursor.Terms.MaxLatency, s.cursor.Holds)
	patience, asked := s.seat.Ask(v, s.cursor.Terms.Start != 0, s.firstAsked.IsZero() && !s.cursor.HasAGroup(v, time.Now()), firstAsked)
	if asked {
		s.firstAsked = firstAsked
	}
	if s.seat.Taken() {
		s.cursor.Seat = cursor.Seat{SentAhead: s.seat.SentAhead(), Unbatched: s.seat.Whole()}
		s.unbatched.Store(s.seat.Whole())
	}
	return patience
}

// noteUnread follows a group that was given up. One who has long taken none must ask for its seat again,
// and one who has taken none in its seat, in the time that a move may take, gives way to newcomers.
func (s *Subscription) noteUnread(v *fanout.View) {
	const excused = media.DefaultBudget // after the relay's own trouble, in which the viewer may have left without a word
	if !s.seat.Taken() {
		return
	}
	s.seat.CountUnread(v.Rate)
	switch served, failures := s.cursor.Served(); {
	case failures < 2 || s.cursor.RelayToBlameSince((*host)(s), time.Now().Add(-excused)):
	case !served.After(s.seat.TakenAt()) && time.Since(s.seat.TakenAt()) > room.ResumeWithin && s.peer.sender.Gate.Scant():
		s.seat.Forfeit(!s.cursor.Joining())
		s.roomBy = time.Now()
		s.refuse()
	case failures > 2 && time.Since(served) > cursor.SignalLimit:
		s.seat.Forfeit(!s.cursor.Joining())
		s.firstAsked, s.answered = time.Time{}, s.peer.Session.Ping()
	}
}
