package session

import (
	"context"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/transport"
)

// pauseCheckEvery is short beside a connection's timers, so that after a pause this one is among the first to fire.
const pauseCheckEvery = 100 * time.Millisecond

// WatchPauses closes the viewers' QUIC sessions after each pause of the process that outlasts their
// idle timeout. It returns when ctx ends.
//
// Those viewers have left, and their last packets were lost in the socket's full buffer. On waking, quic-go
// sends each a keep-alive, which starts the timeout afresh, and then some 15 probes. Meanwhile they
// would keep their seats and their turns, and a crowded relay would have no time for anybody else.
func (srv *Server) WatchPauses(ctx context.Context) {
	for {
		before := time.Now()
		select {
		case <-ctx.Done():
			return
		case <-time.After(pauseCheckEvery):
		}
		srv.woke(before, time.Since(before))
	}
}

// woke takes a time for which the process did not run.
func (srv *Server) woke(since time.Time, pause time.Duration) {
	if pause < transport.QUICIdle {
		return
	}
	for _, s := range srv.list() {
		// Sources are few, so those that are still there may as well stay.
		if s.conn.Kind().OverQUIC() && s.began.Before(since) && !s.publishes() {
			go s.dismiss(lite.CodeTimeout, "this relay was paused for longer than the idle timeout")
		}
	}
}
