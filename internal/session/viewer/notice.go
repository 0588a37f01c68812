package viewer

import (
	"context"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/transport"
)

const (
	maxUnreadNotices = 32 << 10

	// dueGrace lets a group be a little late without costing a sign of life.
	dueGrace = 40 * time.Millisecond
	// maxBurstGrace bounds what is added to that for the length of the burst. The longer
	// it is, the more a turn varies, and the less room there is for signs of life.
	maxBurstGrace = 250 * time.Millisecond
	// While a group is overdue the relay speaks this often, and half as often
	// once the failover has plainly not been quick.
	overdueInterval = 200 * time.Millisecond
	longestSilence  = 3 * time.Second
	// A crowded relay speaks less often. When every channel is late at once, its
	// signs of life could otherwise fill the network that the groups need.
	signsPerSecond     = 10_000
	maxOverdueInterval = 1500 * time.Millisecond
)

// serveNotices serves a subscription to the reserved track.
func (v *Viewer) serveNotices(s transport.Stream, m lite.Subscribe) {
	if m.Track != lite.NoticeTrack {
		v.end(s, lite.CodeNotFound)
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), readTimeout)
	defer cancel()
	group, err := v.Session.OpenUni(ctx)
	if err != nil {
		v.end(s, lite.CodeTimeout)
		return
	}
	out := &outbox{session: v.Session, stream: group}
	out.put(0, func(b []byte) []byte {
		clock := lite.Notice{Kind: lite.NoticeClock, Now: time.Since(v.hub.started), Frames: uint64(v.hub.viewers.Load()), Text: lite.TakesTiming, Track: lite.TakesCover}
		clock.Seq, _ = m.Start.Seq()
		if v.Spare {
			clock.Code = lite.CodeSpare
		}
		return clock.AppendFrame(lite.GroupHeader{Subscription: m.ID}.Append(b), v.Version)
	})
	gone := func() {
		v.notices.CompareAndSwap(out, nil)
		group.Reset(transport.Code(lite.CodeCancel))
		v.end(s, lite.CodeCancel)
	}
	if !v.notices.CompareAndSwap(nil, out) {
		Refuse(s, lite.CodeLimit)
		gone()
		return
	}
	v.Session.Hold()
	out.flush()
	v.refer()
	v.Session.Flush()
	for _, sub := range v.subscriptions() {
		sub.vouchForPast()
	}
	if v.draining.Load() {
		v.Move()
	}
	v.follow(s, func(terms lite.Terms) {
		v.noteStanding(lite.Standing(terms.Priority))
		seq, _ := terms.Start.Seq()
		v.Session.Hold() // one packet
		defer v.Session.Flush()
		code, side := v.sourceAdvice(lite.Standing(terms.Priority))
		v.notify(&lite.Notice{Kind: lite.NoticeClock, Seq: seq, Frames: uint64(v.hub.viewers.Load()), Code: code, Text: side}, time.Time{}, time.Time{})
		v.refer()
	}, gone)
}

// notify stamps a notice and sends it, if the viewer takes notices. Its Age and
// Next come from born and next, where those are set. It reports false only if the
// viewer has left too many unread.
func (v *Viewer) notify(n *lite.Notice, born, next time.Time) bool {
	out := v.notices.Load()
	if out == nil {
		return true
	}
	limit := maxUnreadNotices
	if n.Kind == lite.NoticeAlive {
		limit /= 8
	}
	ok, flush := out.put(limit, func(b []byte) []byte {
		now := time.Now()
		n.Now = now.Sub(v.hub.started)
		if !born.IsZero() {
			n.Age = now.Sub(born)
		}
		if !next.IsZero() {
			n.Next = max(next.Sub(now), time.Millisecond)
		}
		return n.AppendFrame(b, v.Version)
	})
	if flush {
		out.flush()
	}
	return ok
}

// notify sends a notice about this subscription, which says when the next will come.
func (s *subscription) notify(n *lite.Notice, born, due time.Time) bool {
	if s.viewer.notices.Load() == nil {
		return true
	}
	n.Path, n.Track = s.path, s.track.key.name
	if s.track.isState {
		return s.viewer.notify(n, time.Time{}, time.Time{})
	}
	n.Period = time.Duration(s.track.period.Load())
	return s.viewer.notify(n, born, s.speakBy(due))
}

// speakBy returns when the relay will next speak, given when it expects to send
// a group, and sees to it that it does.
func (s *subscription) speakBy(due time.Time) time.Time {
	hub := s.viewer.hub
	wait := time.Until(due) + dueGrace + min(time.Duration(hub.scheduler.longest.Load()), maxBurstGrace)
	rationed := min(time.Duration(hub.subscriptions.Load())*time.Second/signsPerSecond, maxOverdueInterval)
	switch {
	case wait < -time.Second && !due.IsZero():
		wait = max(2*overdueInterval, rationed)
	case wait < dueGrace || due.IsZero():
		wait = max(overdueInterval, rationed)
	}
	wait = min(max(wait, overdueInterval/2), longestSilence)
	s.setPulse(wait)
	return time.Now().Add(wait)
}

func (s *subscription) setPulse(wait time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.over:
	case s.pulse == nil:
		s.pulse = time.AfterFunc(wait, s.speakInstead)
	default:
		s.pulse.Reset(wait)
	}
}

// speakInstead speaks in place of a group. It needs no turn: it has to be on time just
// when the turns are late.
func (s *subscription) speakInstead() {
	s.viewer.hub.beat()
	s.overdue.Store(true)
	if !s.adviseStarved() {
		s.signOfLife()
	}
}

func (s *subscription) signOfLife() {
	if s.track.isState {
		return
	}
	v, alive := s.track.look(), lite.Notice{Kind: lite.NoticeAlive}
	if g := v.latest(); g != nil {
		alive.Seq = g.Seq
	}
	s.notify(&alive, v.wholeAt, v.due)
}

func (s *subscription) vouch(g *media.Group, due time.Time) bool {
	s.overdue.Store(false)
	s.sentAway.Store(false)
	return s.notify(&lite.Notice{Kind: lite.NoticeGroup, Seq: g.Seq, Frames: uint64(len(g.Frames)), Text: g.Source, Code: s.viewer.spareAdvice()}, g.Born.Add(-time.Duration(s.toldDoubt.Load())), due)
}

// vouchForPast covers what may have been sent before the viewer's request for
// notices was read: the two requests race.
func (s *subscription) vouchForPast() {
	v := s.track.look()
	if first, ok := lite.Bound(s.first.Load()).Seq(); ok {
		for _, g := range v.from(first) {
			s.vouch(g, v.due)
		}
	}
	s.signOfLife()
	s.wake()
}
