package send

import (
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/fanout"
)

const (
	// Viewers of a track that is cut off are told to move from adviceLead to
	// adviceLead+adviceSpread before their next group is due.
	adviceLead, adviceSpread = 100 * time.Millisecond, 300 * time.Millisecond
	// stateAdviceDelay is how long those of a state track are left alone.
	stateAdviceDelay = time.Second
	// starvedInterval spaces a starved relay's advice, which takes CPU from the groups.
	starvedInterval = time.Second
)

// advice is what a subscription has made of its track's being cut off.
type advice struct {
	at      time.Time // when to tell the viewer; zero while the track is not cut off
	told    bool
	counted bool // in Sender.cutOff
}

// SetMayHide gives the test of whether a channel that has ended may be back beyond a cut. It must not block.
func (s *Sender) SetMayHide(test func(channel string) bool) { s.mayHide.Store(&test) }

func (s *Subscription) mayBeHidden() bool {
	test := s.peer.sender.mayHide.Load()
	return test != nil && (*test)(s.track.Key.Channel)
}

// advise tells the viewer that another relay may do better, and takes that back
// if the paths return. A gateway that is slow for a moment looks like a cut to its
// whole region, so nobody is told before it matters.
func (s *Subscription) advise(v *fanout.View) {
	a := &s.advice
	s.warn(v)
	mayBeBack := v.Condition == contract.Unavailable && !v.LapsedAt.IsZero() && !s.track.IsState && s.mayBeHidden()
	if v.Condition != contract.CutOff && !mayBeBack || !s.peer.Notices.Taken() {
		if a.told && v.Condition == contract.Flowing {
			s.notify(&lite.Notice{Kind: lite.NoticeStay}, time.Time{}, v.Due)
		}
		s.forgetAdvice()
		return
	}
	now := time.Now()
	if a.at.IsZero() {
		if a.at = s.adviceTime(v, now); a.at.After(now) {
			time.AfterFunc(a.at.Sub(now), s.wake)
		}
		if a.counted = !s.cursor.Joining(); a.counted {
			s.peer.sender.cutOff.Add(1)
		}
	}
	if !a.told && !now.Before(a.at) {
		a.told = true
		move := lite.Notice{Kind: lite.NoticeMove, Code: lite.CodeCutOff, Text: v.Detail}
		if hears := s.peer.sender.hearsSite; hears != nil && hears() { // the neighbours reach no more than this relay does
			move.Frames = 1
		}
		s.notify(&move, time.Time{}, v.Due)
	}
}

// warn passes on, once, the word that a link is too slow for the track.
func (s *Subscription) warn(v *fanout.View) {
	if b := v.Behind; b.At.After(s.warnedAt) && time.Since(b.At) < time.Second {
		s.warnedAt = b.At
		s.peer.Notices.Tell(&lite.Notice{Kind: lite.NoticeBehind, Path: s.path, Track: s.track.Key.Name, Text: b.Link})
	}
}

// adviseStarved sends away a viewer whose group is overdue at a starved relay, or takes
// that back, and reports whether it spoke. A sign of life would hold the viewer until
// the group was stale.
func (s *Subscription) adviseStarved() bool {
	v, starved := s.track.Look(), s.peer.sender.pauses.starved.Load()
	switch wasSent := s.sentAway.Swap(starved); {
	case starved:
		move := lite.Notice{Kind: lite.NoticeMove, Code: lite.CodeCutOff, Text: "this relay is too short of CPU to keep up"}
		s.notify(&move, time.Time{}, time.Now().Add(starvedInterval))
	case wasSent && v.Condition == contract.Flowing:
		s.notify(&lite.Notice{Kind: lite.NoticeStay}, time.Time{}, v.Due)
	default:
		return false
	}
	return true
}

func (s *Subscription) adviceTime(v *fanout.View, now time.Time) time.Time {
	switch {
	case s.cursor.Joining():
		return now
	case s.track.IsState:
		return now.Add(stateAdviceDelay)
	case s.delivery == fanout.Early || v.Due.IsZero():
		return now // its line may need all the time there is for a second copy
	}
	return v.Due.Add(-adviceLead - time.Duration(s.peer.rank)*time.Millisecond%adviceSpread)
}

func (s *Subscription) forgetAdvice() {
	if s.advice.counted {
		s.peer.sender.cutOff.Add(-1)
	}
	s.advice = advice{}
}
