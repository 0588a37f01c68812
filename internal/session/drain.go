package session

import (
	"context"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/transport"
)

// Drain refuses new sessions, but for sources with nowhere else, and asks those that it has
// to move: sources at once, and viewers a few at a time. It then does as Await does.
func (srv *Server) Drain(ctx context.Context) {
	srv.mu.Lock()
	srv.draining = true
	srv.mu.Unlock()

	asking, stop := context.WithCancel(ctx)
	defer stop()
	go srv.askAllToMove(asking)
	srv.Await(ctx)
}

// Await serves a draining relay's sessions until they have gone or ctx ends, and then closes those that are left.
func (srv *Server) Await(ctx context.Context) {
	for ctx.Err() == nil {
		if !srv.occupied() {
			return
		}
		time.Sleep(room.DrainEvery)
	}
	var closing sync.WaitGroup
	for _, s := range srv.list() {
		closing.Go(func() { s.dismiss(lite.CodeDraining, "this relay is shutting down") })
	}
	closing.Wait()
}

// occupied leaves out the sessions that have come during the drain, and have not been let in.
func (srv *Server) occupied() bool {
	srv.mu.Lock()
	defer srv.mu.Unlock()
	for s := range srv.sessions {
		if !s.late || s.caller != nil {
			return true
		}
	}
	return false
}

// askAllToMove leaves sessions at least half of the time until ctx's deadline.
func (srv *Server) askAllToMove(ctx context.Context) {
	within := room.LongestDrain
	if deadline, ok := ctx.Deadline(); ok {
		within = min(within, time.Until(deadline)/2)
	}
	drain := room.NewDrain(srv.list(), (*session).leaver, within, time.Now())
	for {
		due, more := drain.Due(srv.hub.Lag(), time.Now())
		for _, s := range due {
			go s.askToMove()
		}
		if !more {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(room.DrainEvery):
		}
	}
}

func (s *session) leaver() room.Leaver {
	switch {
	case !s.isReady():
		return room.Dialler
	case s.publishes():
		return room.Source
	case s.isParked():
		return room.Parked
	case s.viewer.HasSuccessor():
		return room.Switcher
	}
	return room.Dialler
}

// isParked reports whether the session is another relay's viewer's, and idle.
func (s *session) isParked() bool { return s.isReady() && s.viewer.Spare && !s.viewer.LeavesSilence() }

// askToMove does so in one packet. A library viewer gets only a notice, since a GOAWAY's stream takes more packets to close.
func (s *session) askToMove() {
	if !s.awaitReady() {
		return
	}
	s.conn.Hold()
	defer s.conn.Flush()
	if s.viewer.Move(); s.viewer.Near {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	if stream, err := s.conn.OpenBidi(ctx); err == nil {
		s.sendOnly(stream, lite.Goaway{}.Append(nil))
		stream.Stop(transport.Code(lite.CodeCancel))
	}
}
