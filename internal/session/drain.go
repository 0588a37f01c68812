package session

import (
	"context"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/transport"
)

// A drain asks for one move in each moveInterval, so that the other relays' handshakes cost them about a core in all.
// A move that needs none takes switchInterval. Everyone is asked within maxSpread.
const (
	moveInterval, switchInterval = 500 * time.Microsecond, 120 * time.Microsecond
	maxSpread                    = 10 * time.Second
	// Each also has the port's time for leavingBits, since its small packets would crowd out a burst.
	leavingBits = 12 * 8 * 1500
)

// Drain refuses new sessions, and asks those that it has to move: sources at
// once, and viewers a few at a time. It serves them until they have gone or ctx
// ends, and then closes those that are left.
func (srv *Server) Drain(ctx context.Context) {
	srv.mu.Lock()
	if srv.emptied == nil {
		srv.emptied = make(chan struct{})
		if len(srv.sessions) == 0 {
			close(srv.emptied)
		}
	}
	emptied := srv.emptied
	srv.mu.Unlock()

	spread := maxSpread
	if deadline, ok := ctx.Deadline(); ok {
		spread = min(spread, time.Until(deadline)/2)
	}
	for s, wait := range drainTimes(srv.list(), srv.hub.Stats().Pace, spread) {
		defer time.AfterFunc(wait, s.askToMove).Stop()
	}
	select {
	case <-emptied:
		return
	case <-ctx.Done():
	}
	var closing sync.WaitGroup
	for _, s := range srv.list() {
		closing.Go(func() { s.dismiss(lite.CodeDraining, "this relay is shutting down") })
	}
	closing.Wait()
}

// drainTimes returns when to ask each session to move, given the port's rate or 0. Other relays' viewers who are only parked here come last.
func drainTimes(sessions []*session, port float64, spread time.Duration) map[*session]time.Duration {
	quick := switchInterval
	if port > 0 {
		quick = max(quick, time.Duration(leavingBits/port*float64(time.Second)))
	}
	times, end := make(map[*session]time.Duration, len(sessions)), time.Duration(0)
	var parked []*session
	for _, s := range sessions {
		switch {
		case s.publishes():
			times[s] = 0
		case s.isParked():
			parked = append(parked, s)
		case s.isReady() && s.viewer.HasSuccessor():
			times[s], end = end, end+quick
		default:
			times[s], end = end, end+max(quick, moveInterval)
		}
	}
	for _, s := range parked {
		times[s], end = end, end+quick
	}
	if end > spread {
		for s, at := range times {
			times[s] = time.Duration(float64(at) * float64(spread) / float64(end))
		}
	}
	return times
}

// isParked reports whether the session is another relay's viewer's, and idle.
func (s *session) isParked() bool { return s.isReady() && s.viewer.Spare && !s.viewer.LeavesSilence() }

func (s *session) askToMove() {
	if !s.awaitReady() {
		return
	}
	s.viewer.Move()
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	if stream, err := s.conn.OpenBidi(ctx); err == nil {
		s.sendOnly(stream, lite.Goaway{}.Append(nil))
		stream.Stop(transport.Code(lite.CodeCancel))
	}
}
