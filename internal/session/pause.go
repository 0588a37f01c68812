package session

import (
	"context"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/transport"
)

const (
	// pauseCheckEvery is short beside a connection's timers, so that after a pause this one is among the first to fire.
	pauseCheckEvery = 100 * time.Millisecond
	// movedAfter is the silence by which our libraries have gone to another relay. One that has none dials again.
	movedAfter = 3 * time.Second
	// stockPatience is the longest that any other client waits: a keep-alive at the end of its idle timeout starts that afresh.
	stockPatience = 2 * transport.QUICIdle
	// Within backlogRead the packets from before the pause have been read, and cannot pass for an answer.
	backlogRead = 500 * time.Millisecond
	answerWait  = 1500 * time.Millisecond
)

// WatchPauses closes the QUIC sessions of viewers that cannot have waited out a pause of this
// process. It returns when ctx ends.
//
// A crowd's last packets wait in the socket's buffer. On waking they start
// the idle timeout afresh, and a keep-alive does so again. Meanwhile those viewers would keep
// their seats and their turns, and a crowded relay would have no time for anybody else.
func (srv *Server) WatchPauses(ctx context.Context) {
	for before := time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pauseCheckEvery):
		}
		now := time.Now()
		srv.woke(before, now.Sub(before))
		before = now
	}
}

// woke takes a time for which the process did not run.
func (srv *Server) woke(since time.Time, pause time.Duration) {
	if pause < movedAfter {
		return
	}
	srv.log.Warn("the process did not run for a while", "for", pause.Round(pauseCheckEvery).String())
	for _, s := range srv.list() {
		// Sources are few, so those that are still there may as well stay.
		if !s.conn.Kind().OverQUIC() || s.began.After(since) || s.publishes() {
			continue
		}
		dismiss := func() { s.dismiss(lite.CodeTimeout, "this relay was paused for too long") }
		ask := func(wait time.Duration) {
			answered := s.conn.Ping()
			time.AfterFunc(wait, func() {
				if !answered() {
					dismiss()
				}
			})
		}
		switch patient := s.isReady() && s.viewer.Parks && s.conn.Kind() == transport.QUIC; {
		case patient && s.isParked() && pause < transport.ParkedIdle:
		case patient && pause < transport.ViewerIdle && srv.hub.ToldOfCrowd(): // it waits unless it has found room elsewhere
			// A ping to each would delay the links' return, and most will have answered a group or a sign of life by then.
			time.AfterFunc(backlogRead, func() {
				before := s.conn.Progress().Answered
				time.AfterFunc(transport.QUICIdle, func() {
					if s.conn.Progress().Answered == before {
						ask(answerWait)
					}
				})
			})
		case pause >= stockPatience || s.isReady() && s.viewer.LeavesSilence():
			go dismiss()
		case pause >= transport.QUICIdle:
			time.AfterFunc(backlogRead, func() { ask(answerWait) })
		}
	}
}
