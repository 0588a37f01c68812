package source

import (
	"errors"
	"fmt"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/core/contest"
	"github.com/hitless/hitless/internal/core/contract"
)

// SharedName is the error for a source whose name another sender keeps. It may ask again.
type SharedName struct{ Channel string }

func (SharedName) Error() string { return contest.ErrShared.Error() }

// Refuse implements contract.Refuser. The code is the one at which publishers of every release give up, and show the reason.
func (l *life) Refuse(why error) {
	if errors.Is(why, contest.ErrShared) {
		go l.turnAway(SharedName{l.channel}, true)
		return
	}
	kind := auth.ErrUnauthorized
	if errors.Is(why, contract.ErrNameInUse) || errors.Is(why, contract.ErrTooManySources) {
		kind = ErrLimit // its place was taken during its trial
	}
	go l.turnAway(fmt.Errorf("%w: channel %s: %w", kind, l.channel, why), errors.Is(kind, ErrLimit))
}

// turnAway ends a life that the core had accepted.
func (l *life) turnAway(why error, mayPass bool) {
	s := l.session
	s.announcing.Lock()
	defer s.announcing.Unlock()
	if s.drop(l) {
		s.refuse(l.path, why, mayPass)
		go l.leave(false, false)
	}
}

// moq-lite can refuse a channel only by closing its session. A stock publisher's may have others, so it is kept for as long as any is on the air.
const (
	// othersWithin is how long a publisher takes to announce all of its channels.
	othersWithin = 500 * time.Millisecond
	// A refused channel is tried again at intervals that double up to this, as its publisher's reconnects would have done.
	longestRetry = 8 * time.Second
)

// refusal is why an announced channel is not on the air.
type refusal struct {
	why     error
	mayPass bool // the cause is not in what the source sends, so it is tried again
}

// refuse needs Session.announcing.
func (s *Session) refuse(path string, why error, mayPass bool) {
	if s.isLibrary() { // it has one channel to a session
		s.Fail(why)
		return
	}
	r := &refusal{why, mayPass}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.refused == nil {
		s.refused = make(map[string]*refusal)
	}
	s.refused[path] = r
	s.review(path, r, othersWithin)
}

// review closes the session after a wait if it publishes nothing, and else tries the channel again.
func (s *Session) review(path string, r *refusal, wait time.Duration) {
	time.AfterFunc(wait, func() {
		s.announcing.Lock()
		defer s.announcing.Unlock()
		s.mu.Lock()
		stands := s.refused[path] == r
		s.mu.Unlock()
		switch {
		case !stands:
		case s.Channels() == 0:
			s.Fail(r.why)
		case wait > othersWithin && r.mayPass && s.attach(path) == nil:
			s.mu.Lock()
			defer s.mu.Unlock()
			delete(s.refused, path)
		default:
			if wait == othersWithin {
				s.Log.Warn("refusing one of a session's channels", "source", s.Name, "reason", r.why.Error())
			}
			s.review(path, r, min(2*wait, longestRetry))
		}
	})
}
