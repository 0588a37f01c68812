package session

import (
	"context"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/transport"
)

// A drain asks for one move in each moveInterval, so that the other relays'
// handshakes cost them about a core in all, and asks everyone within maxSpread.
const (
	moveInterval = 500 * time.Microsecond
	maxSpread    = 10 * time.Second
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

	sessions := srv.list()
	spread := maxSpread
	if deadline, ok := ctx.Deadline(); ok {
		spread = min(spread, time.Until(deadline)/2)
	}
	interval := min(moveInterval, spread/time.Duration(len(sessions)+1))
	for i, s := range sessions {
		wait := time.Duration(i) * interval
		if s.publishes() {
			wait = 0
		}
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
