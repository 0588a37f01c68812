package send

import (
	"fmt"
	"time"

	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/fanout"
	"github.com/hitless/hitless/internal/session/notice"
)

const (
	// HoldUnavailable is how long a new request waits on a track that is already
	// unavailable. It lets a client ask again at once without spinning.
	HoldUnavailable = 3 * time.Second
	// starvation is how long a viewer may get nothing from a track that flows.
	starvation = 6 * time.Second
	// signalLimit is how long after its last group a viewer must have a signal, with a margin.
	signalLimit = 9500 * time.Millisecond
	// finishPause precedes a FIN, on which stock clients drop the groups that they are still reading.
	finishPause = 300 * time.Millisecond
)

// judge ends a subscription that has been sent all it can be, if no more will come.
func (s *Subscription) judge(v *fanout.View) {
	budget, latest := s.terms.MaxLatency, v.Latest()
	last, bounded := s.terms.End.Seq()
	switch {
	case v.Condition == port.Ended, bounded && s.cursor.next > last:
		s.finish(v)
	case v.Condition == port.Unavailable:
		if wait := HoldUnavailable - time.Since(s.since); s.joining && wait > 0 {
			s.recheck(wait)
			return
		}
		s.track.CountOutage(budget)
		if s.joining {
			s.peer.PauseWait(s.track.Key, s.wanted)
		}
		s.request.Lacks(s.hold)
		s.fail(lite.CodeUnavailable, v.Detail)
	case v.Condition == port.TooLong:
		// The core says nothing more if a larger budget is still too short.
		if wait := HoldUnavailable - time.Since(s.since); budget > v.TooLongAt && wait > 0 {
			s.recheck(wait)
			return
		}
		s.fail(lite.CodeTooLong, v.Detail)
	case s.track.IsState:
	case latest == nil:
		s.judgeLateness(v)
	case s.joining && !v.Unstamped && v.Period > budget && fanout.Span(latest, v.Info) > budget:
		s.fail(lite.CodeTooLong, s.tooLong(v))
	case s.cursor.next > latest.Seq+1 && v.WholeAt.Sub(s.since) > starvation:
		s.failAhead(v)
	default:
		s.judgeLateness(v)
	}
}

// judgeLateness ends a subscription whose budget no group has met for a while. The
// core cannot, since the groups may still meet the budget of another viewer. A
// track that is merely silent is the core's to judge: it may be a sparse one.
func (s *Subscription) judgeLateness(v *fanout.View) {
	// Old groups may be the start of a backlog, with a fresh one just behind.
	const backlog = 500 * time.Millisecond
	c, now := &s.cursor, time.Now()
	if wait := s.longestWait() - now.Sub(s.served); wait > 0 {
		s.recheck(wait)
		return
	}
	if v.Open.Attempt != 0 && v.Open.Seq >= c.next && now.After(s.deadline(v.Open.Born)) {
		c.noteUnfit(now)
	}
	switch {
	case c.unfit.IsZero() && v.Open.Attempt == 0:
	case c.unfit.IsZero():
		s.recheck(backlog)
	case now.Sub(c.unfit) < backlog:
		s.recheck(backlog - now.Sub(c.unfit))
	case v.Latest() == nil || s.terms.MaxLatency >= min(v.Period, fanout.Span(v.Latest(), v.Info))+s.rtt/2+2*lastMile:
		s.failAlone(fmt.Sprintf("no group has come within the latency budget of %v", s.terms.MaxLatency))
	case v.Unstamped: // the source may only be running slow
		s.failAlone(s.tooLong(v))
	default:
		s.fail(lite.CodeTooLong, s.tooLong(v))
	}
}

// untilSignal returns how long the viewer's line may yet be kept busy before it must be given its signal.
func (s *Subscription) untilSignal() time.Duration {
	const margin = time.Second
	return signalLimit - margin - time.Since(s.served)
}

// longestWait returns how long the viewer may get nothing from a track that flows. Where the relay is to blame, that says
// nothing of the viewer's line, and asking again would only cost both more time, so it waits as long as it may.
func (s *Subscription) longestWait() time.Duration {
	const leftForSignal = 1500 * time.Millisecond // which has to wait for a turn
	if s.relayToBlame() {
		return signalLimit - leftForSignal
	}
	return starvation
}

func (s *Subscription) tooLong(v *fanout.View) string {
	return fmt.Sprintf("groups last %v, and the latency budget is %v", v.Period.Round(time.Millisecond), s.terms.MaxLatency)
}

// failAhead ends a subscription that asked to start at a number far beyond the live edge.
func (s *Subscription) failAhead(v *fanout.View) {
	latest := v.Latest()
	code := lite.CodeUnavailable
	if float64(s.cursor.next-latest.Seq)*v.Period.Seconds() > media.MaxBudget.Seconds() {
		code = lite.CodeRenumbered
	}
	s.fail(code, fmt.Sprintf("group %d was asked for, and the channel is at %d", s.cursor.next, latest.Seq))
}

func (s *Subscription) signal(code lite.Code, detail string) {
	s.peer.Notices.Tell(&lite.Notice{Kind: lite.NoticeSignal, Path: s.path, Track: s.track.Key.Name, Code: code, Text: detail})
}

func (s *Subscription) fail(code lite.Code, detail string) {
	s.releaseEnd()
	if code == lite.CodeUnavailable && s.owedSignal() {
		s.seat.Keep()
	}
	if code == lite.CodeUnavailable && time.Since(s.since) >= HoldUnavailable {
		s.request.Waited()
	}
	s.signal(code, detail)
	s.Stop(code)
}

func (s *Subscription) finish(v *fanout.View) {
	s.releaseEnd()
	s.abandon(lite.CodeCut)
	s.dropBefore(s.cursor.next)
	s.reply(lite.Reply{Kind: lite.ReplyEnd, Group: s.cursor.next})
	if !s.peer.Notices.Taken() && !s.awaitReader() {
		s.Stop(lite.CodeTimeout)
		return
	}
	select {
	case <-time.After(finishPause + s.peer.Session.RTT()):
	case <-s.peer.Session.Context().Done():
	}
	if v.Condition == port.Ended {
		s.signal(lite.CodeEnded, v.Detail)
	}
	s.finishAt = time.Now()
	if last := v.Latest(); last != nil && v.Condition == port.Ended && s.peer.Notices.Taken() {
		s.finishAt = last.Born.Add(s.terms.MaxLatency)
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

// owedSignal reports whether it is for the relay to say so if the viewer's line
// carries no group in time. Our libraries raise that signal themselves.
func (s *Subscription) owedSignal() bool { return !s.peer.Notices.Taken() && !s.track.IsState }

// failAlone makes a channel unavailable to this viewer only. A stock player tries
// again only when the channel is announced anew, so for this viewer it is.
func (s *Subscription) failAlone(detail string) {
	s.fail(lite.CodeUnavailable, detail)
	s.request.Renew(s.track.Key.Channel)
}
