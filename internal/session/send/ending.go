package send

import (
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/fanout"
	"github.com/hitless/hitless/internal/session/notice"
)

// finishPause precedes a FIN, on which stock clients drop the groups that they are still reading.
const finishPause = 300 * time.Millisecond

func (s *Subscription) signal(code lite.Code, detail string) {
	s.signalled.Store(true)
	s.peer.Notices.Tell(&lite.Notice{Kind: lite.NoticeSignal, Path: s.path, Track: s.track.Key.Name, Code: code, Text: detail})
}

func (s *Subscription) fail(code lite.Code, detail string) {
	s.releaseEnd()
	if code == lite.CodeUnavailable && s.cursor.OwedSignal() {
		s.seat.Keep()
	}
	if code == lite.CodeUnavailable && s.cursor.WasHeld(time.Now()) {
		s.request.Waited()
	}
	s.signal(code, detail)
	s.Stop(code)
}

func (s *Subscription) finish(v *fanout.View) {
	s.peer.Session.Flush() // the last group
	s.releaseEnd()
	s.abandon(lite.CodeCut)
	s.dropBefore(s.cursor.Next())
	s.reply(lite.Reply{Kind: lite.ReplyEnd, Group: s.cursor.Next()})
	if !s.peer.Notices.Taken() && !s.awaitReader() {
		s.Stop(lite.CodeTimeout)
		return
	}
	select {
	case <-time.After(finishPause + s.peer.Session.RTT()):
	case <-s.peer.Session.Context().Done():
	}
	if v.Condition == contract.Ended {
		s.signal(lite.CodeEnded, v.Detail)
	}
	s.finishAt = time.Now()
	if last := v.Latest(); last != nil && v.Condition == contract.Ended && s.peer.Notices.Taken() {
		s.finishAt = last.Born.Add(s.cursor.Terms.MaxLatency)
	}
	s.awaitFinish()
}

// awaitReader reports whether the client has read all that it was sent. A stock client that woke to a group's
// reset and the subscription's FIN together would take the cut group for a whole one.
func (s *Subscription) awaitReader() bool {
	read, runs := s.peer.Session.Mark(), s.peer.Session.Ping() // each transport answers at least one truly
	caughtUp := func() bool { return read() && runs() }
	s.await(caughtUp, time.Now().Add(notice.Patience))
	return caughtUp()
}

// awaitFinish sends the FIN when it is due. A library leaves before that, once it has read all that the notices name.
func (s *Subscription) awaitFinish() {
	if wait := time.Until(s.finishAt); wait > 0 {
		s.recheck(wait)
		return
	}
	s.request.Finish()
	s.Stop(lite.CodeCancel)
}

func (s *Subscription) reply(m lite.Reply) {
	if s.request.Reply(m) != nil {
		s.Stop(lite.CodeTimeout)
	}
}
