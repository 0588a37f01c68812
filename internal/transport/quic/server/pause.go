package server

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// After a pause of the process the sockets hold all that a crowd has sent meanwhile, most of it several times over.
// To answer each packet would fill the port for seconds, just when the relay's links need it to come back.

const (
	beatEvery, longPause = 250 * time.Millisecond, 1500 * time.Millisecond
	// backlogRead is the time to read them.
	backlogRead = 400 * time.Millisecond
)

// pauses notices one. Both times are on the connections' clock.
type pauses struct{ beatAt, wokeAt atomic.Int64 }

// inBacklog reports whether what is read now may have waited out a pause, in a crowd.
func (s *Server) inBacklog() bool {
	p, now := &s.pauses, int64(s.now())
	if last := p.beatAt.Load(); now-last >= int64(beatEvery) {
		if now-last > int64(longPause) && s.cfg.Crowded != nil && s.cfg.Crowded() {
			p.wokeAt.Store(now)
		}
		p.beatAt.Store(now)
	}
	woke := p.wokeAt.Load()
	return woke != 0 && now-woke < int64(backlogRead)
}

func (s *Server) beat() {
	for {
		s.inBacklog()
		select {
		case <-s.closed:
			return
		case <-time.After(beatEvery):
		}
	}
}

// answerOnce has all of a connection's backlog acknowledged in one packet, unless its client would give up first.
func (c *Conn) answerOnce() {
	if c.patient && !c.state.Held() {
		c.state.HoldUntil(c.clock + backlogRead + rand.N(backlogRead))
	}
}
