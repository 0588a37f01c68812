package qmux

import (
	"time"

	"github.com/hitless/hitless/internal/machine"
	"github.com/hitless/hitless/internal/transport/mux"
)

const (
	// idleTicks is how many times within the idle timeout a session checks for life.
	idleTicks = 4
	minIdle   = time.Second // a peer cannot make the checks more frequent than this
)

func (s *Session) untilTick() time.Duration { return machine.Coarse(s.tick, s.tick/16) }

// checkIdle counts ticks rather than time, so a process that was paused does not
// blame its peers for the silence.
func (s *Session) checkIdle() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err != nil {
		return
	}
	if s.silent++; s.heard {
		s.silent = 0
	}
	if s.mute++; s.spoke {
		s.mute = 0
	}
	if s.silent >= idleTicks {
		s.end(&mux.SessionError{Lost: true, Reason: "idle timeout"})
		return
	}
	s.heard, s.spoke = false, false
	if max(s.silent, s.mute) >= idleTicks/2 {
		s.queuePing()
		s.flush()
	}
	s.ticker.Reset(s.untilTick())
}

// askForLife lets a ping ride in the write that is about to be made, a tick before
// either end would send one alone. A viewer says nothing by itself, and its own ping
// would wake the relay between bursts and cost it a write.
func (s *Session) askForLife() {
	if s.silent > 0 && !s.heard && s.pongs == s.pings {
		s.queuePing()
	}
}
