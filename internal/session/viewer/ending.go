package viewer

import (
	"fmt"
	"time"

	"github.com/hitless/hitless/internal/core/port"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
)

const (
	// holdUnavailable is how long a new request waits on a track that is already
	// unavailable. It lets a client ask again at once without spinning.
	holdUnavailable = 3 * time.Second
	// starvation is how long a viewer may get nothing from a track that flows.
	starvation = 6 * time.Second
	// signalLimit is how long after its last group a viewer must have a signal, with a margin.
	signalLimit = 9500 * time.Millisecond
	// finishPause precedes a FIN, on which stock clients drop the groups that they are still reading.
	finishPause = 300 * time.Millisecond
	// longestFinish is how long after its last group a library may go without the FIN, on which older ones wait.
	longestFinish = 5 * time.Second
)

// judge ends a subscription that has been sent all it can be, if no more will come.
func (s *subscription) judge(v *view) {
	budget, latest := s.terms.MaxLatency, v.latest()
	last, bounded := s.terms.End.Seq()
	switch {
	case v.condition == port.Ended, bounded && s.cursor.next > last:
		s.finish(v)
	case v.condition == port.Unavailable:
		if wait := holdUnavailable - time.Since(s.since); s.joining && wait > 0 {
			s.cursor.recheck(wait, s)
			return
		}
		s.track.hub.skipped.Add(s.track.hub.directory.outages.tell(s.track.key, budget, time.Now()))
		if s.joining {
			s.viewer.pauseWait(s.track.key, s.wanted)
		}
		s.track.hub.directory.noteLack(s.viewer, s.hold)
		s.fail(lite.CodeUnavailable, v.detail)
	case v.condition == port.TooLong:
		// The core says nothing more if a larger budget is still too short.
		if wait := holdUnavailable - time.Since(s.since); budget > v.tooLongAt && wait > 0 {
			s.cursor.recheck(wait, s)
			return
		}
		s.fail(lite.CodeTooLong, v.detail)
	case s.track.isState:
	case latest == nil:
		s.judgeLateness(v)
	case s.joining && !v.unstamped && v.period > budget && span(latest, v.info) > budget:
		s.fail(lite.CodeTooLong, s.tooLong(v))
	case s.cursor.next > latest.Seq+1 && v.wholeAt.Sub(s.since) > starvation:
		s.failAhead(v)
	default:
		s.judgeLateness(v)
	}
}

// judgeLateness ends a subscription whose budget no group has met for a while. The
// core cannot, since the groups may still meet the budget of another viewer. A
// track that is merely silent is the core's to judge: it may be a sparse one.
func (s *subscription) judgeLateness(v *view) {
	// Old groups may be the start of a backlog, with a fresh one just behind.
	const backlog = 500 * time.Millisecond
	c, now := &s.cursor, time.Now()
	if wait := s.longestWait() - now.Sub(s.served); wait > 0 {
		c.recheck(wait, s)
		return
	}
	if v.open.attempt != 0 && v.open.seq >= c.next && now.After(s.deadline(v.open.born)) {
		c.noteUnfit(now)
	}
	switch {
	case c.unfit.IsZero() && v.open.attempt == 0:
	case c.unfit.IsZero():
		c.recheck(backlog, s)
	case now.Sub(c.unfit) < backlog:
		c.recheck(backlog-now.Sub(c.unfit), s)
	case v.latest() == nil || s.terms.MaxLatency >= min(v.period, span(v.latest(), v.info))+s.rtt/2+2*lastMile:
		s.failAlone(fmt.Sprintf("no group has come within the latency budget of %v", s.terms.MaxLatency))
	case v.unstamped: // the source may only be running slow
		s.failAlone(s.tooLong(v))
	default:
		s.fail(lite.CodeTooLong, s.tooLong(v))
	}
}

// untilSignal returns how long the viewer's line may yet be kept busy before it must be given its signal.
func (s *subscription) untilSignal() time.Duration {
	const margin = time.Second
	return signalLimit - margin - time.Since(s.served)
}

// longestWait returns how long the viewer may get nothing from a track that flows. On a relay that is starved, or was paused, that says
// nothing of the viewer's line, and asking again would only cost both more time, so it waits as long as it may.
func (s *subscription) longestWait() time.Duration {
	const leftForSignal = 1500 * time.Millisecond // which has to wait for a turn
	if s.relayStarved() || s.viewer.hub.pauses.since(s.served) {
		return signalLimit - leftForSignal
	}
	return starvation
}

func (s *subscription) tooLong(v *view) string {
	return fmt.Sprintf("groups last %v, and the latency budget is %v", v.period.Round(time.Millisecond), s.terms.MaxLatency)
}

// failAhead ends a subscription that asked to start at a number far beyond the live edge.
func (s *subscription) failAhead(v *view) {
	latest := v.latest()
	code := lite.CodeUnavailable
	if float64(s.cursor.next-latest.Seq)*v.period.Seconds() > media.MaxBudget.Seconds() {
		code = lite.CodeRenumbered
	}
	s.fail(code, fmt.Sprintf("group %d was asked for, and the channel is at %d", s.cursor.next, latest.Seq))
}

func (s *subscription) signal(code lite.Code, detail string) {
	s.viewer.notify(&lite.Notice{Kind: lite.NoticeSignal, Path: s.path, Track: s.track.key.name, Code: code, Text: detail}, time.Time{}, time.Time{})
}

func (s *subscription) fail(code lite.Code, detail string) {
	s.releaseEnd()
	if code == lite.CodeUnavailable && s.owedSignal() {
		s.keepSeat()
	}
	if code == lite.CodeUnavailable && time.Since(s.since) >= holdUnavailable {
		// The wait has paced it and its question for the track's info. If they counted too, a viewer
		// of many tracks would use up its requests in an outage, and be slow to get them back.
		s.viewer.pace.ReserveN(time.Now(), -2)
	}
	s.signal(code, detail)
	s.stop(code)
}

func (s *subscription) finish(v *view) {
	s.releaseEnd()
	s.abandon(lite.CodeCut)
	s.dropBefore(s.cursor.next)
	s.reply(lite.Reply{Kind: lite.ReplyEnd, Group: s.cursor.next})
	select {
	case <-time.After(finishPause + s.viewer.Session.RTT()):
	case <-s.viewer.Session.Context().Done():
	}
	if v.condition == port.Ended {
		s.signal(lite.CodeEnded, v.detail)
	}
	s.finishAt = time.Now()
	if last := v.latest(); last != nil && v.condition == port.Ended && s.viewer.notices.Load() != nil {
		s.finishAt = earlier(last.Born.Add(s.terms.MaxLatency), s.served.Add(longestFinish))
	}
	s.awaitFinish()
}

// awaitFinish sends the FIN when it is due. A library leaves before that, once it has read all that the notices name.
func (s *subscription) awaitFinish() {
	if wait := time.Until(s.finishAt); wait > 0 {
		s.cursor.recheck(wait, s)
		return
	}
	_ = s.control.Close()
	s.stop(lite.CodeCancel)
}

func (s *subscription) reply(m lite.Reply) {
	if b := m.Append(nil, s.viewer.Version); len(b) > 0 {
		_ = s.control.SetWriteDeadline(time.Now().Add(patience))
		if _, err := s.control.Write(b); err != nil {
			s.stop(lite.CodeTimeout)
		}
	}
}

// owedSignal reports whether it is for the relay to say so if the viewer's line
// carries no group in time. Our libraries raise that signal themselves.
func (s *subscription) owedSignal() bool { return s.viewer.notices.Load() == nil && !s.track.isState }

// failAlone makes a channel unavailable to this viewer only. A stock player tries
// again only when the channel is announced anew, so for this viewer it is.
func (s *subscription) failAlone(detail string) {
	s.fail(lite.CodeUnavailable, detail)
	s.viewer.hub.directory.renew(s.viewer, s.track.key.channel)
}
