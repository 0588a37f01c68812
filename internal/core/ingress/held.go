package ingress

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

const (
	// claimedWithin is how long after a source is admitted a track that it sent during its trial is kept for a feed.
	claimedWithin = 500 * time.Millisecond
	// maxHeld bounds the bytes that one table holds so, and callSize is what a call counts for beside its frame.
	maxHeld, callSize = 32 << 20, 128
)

// held is a subscription that was made during a source's trial, until a feed's track takes it over.
type held struct {
	name    string
	retryAt time.Time // if the source has refused it
	calls   []func()  // the source's, with the times that they had
	size    int       // of those; -1 once some have been dropped
	info    media.Info
	begun   bool // it has had a group
	claimed bool // by a track

	probe     *track // see checkClock
	unclocked bool
}

func (s *Source) heldOf(track string) *held {
	for _, h := range s.held {
		if h.name == track {
			return h
		}
	}
	return nil
}

// askEarly subscribes to a track of a source on trial, unless that has been done.
func (s *Source) askEarly(now time.Time, track string) {
	h := s.heldOf(track)
	if h == nil {
		h = &held{name: track}
		s.held = append(s.held, h)
	} else if h.retryAt.IsZero() || now.Before(h.retryAt) {
		return
	}
	h.retryAt = time.Time{}
	s.table.pulls++
	s.puller.Pull(track)
}

// hold keeps a call for later. Past the limit the subscription's calls are dropped, and a track will make another.
func (s *Source) hold(h *held, size int, call func()) {
	if size += callSize; h.size < 0 || s.table.heldBytes+size > maxHeld {
		s.table.heldBytes -= max(h.size, 0)
		h.calls, h.size = nil, -1
		return
	}
	h.calls, h.size, s.table.heldBytes = append(h.calls, call), h.size+size, s.table.heldBytes+size
}

// claim reports whether a track can take over a subscription, in place of making one.
func (s *Source) claim(track string) bool {
	h := s.heldOf(track)
	if h == nil {
		return false
	}
	if h.claimed = !h.claimed && h.size >= 0 && h.retryAt.IsZero(); !h.claimed {
		s.forget(h)
	}
	return h.claimed
}

// handOver makes the calls that were held for the tracks that have claimed them, and gives up those that none has.
func (s *Source) handOver(now time.Time) {
	if s.trial != nil {
		return
	}
	for _, h := range slices.Clone(s.held) {
		if h.claimed {
			s.forget(h)
			for _, call := range h.calls {
				call()
			}
		} else if now.Sub(s.admitted) >= claimedWithin {
			s.release(h)
		}
	}
}

func (s *Source) release(h *held) {
	s.forget(h)
	s.puller.Release(h.name)
}

func (s *Source) forget(h *held) {
	s.table.heldBytes -= max(h.size, 0)
	s.held = slices.DeleteFunc(s.held, func(other *held) bool { return other == h })
}
