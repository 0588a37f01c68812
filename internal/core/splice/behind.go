package splice

import (
	"cmp"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
)

// A link that carries less than the track passes heartbeats and some groups, so to a viewer it looks like a late source, and a source
// sees nothing of it. Only the edge can tell. If it finds no way round, it tells both, since each may know another relay.

const (
	// Frames must wait behindWait, and come slower than they play for behindAfter. A hedge or a detour would have taken over by then.
	// A source is told in half that time: it has a whole group to send again, and its second copy harms nobody.
	behindWait, behindAfter = 400 * time.Millisecond, time.Second
	// behindLasts outlasts the times for which a link that sheds groups is idle.
	behindLasts = 4 * time.Second
)

// behind follows the backlog of the active route.
type behind struct {
	route  *candidate
	since  time.Time // when its frames began to wait; zero if they don't
	frames int       // that it had brought by then
	seen   time.Time // when a report last showed that they wait
	link   string    // found too slow,
	at     time.Time // and when that was last so
	told   time.Time
}

// noteBehind tells the viewers if the active route loses ground at a link.
func (s *Splicer) noteBehind(now time.Time) {
	a, b := s.active, &s.behind
	if b.route != a {
		*b = behind{route: a}
	}
	// Frames that still come without the marks that were asked for have been waiting since before that. A backlog
	// is not reported while a full link repairs a loss, nor just after the first mark, so neither ends it.
	backlog := a.Report.Backlog
	if backlog.Wait > 0 || backlog.Blind {
		b.seen = now
	}
	waits := b.seen.Equal(now) || !b.since.IsZero() && (a.longSilent(now) || now.Sub(b.seen) < behindWait && s.failover.troubleAt.Equal(now))
	sure := false
	switch p := s.contest.primary; {
	case !waits || !p.crosses(a.link(backlog.Link)) && !p.queuesWith(a): // or else there is a way round
		b.since = time.Time{}
	case b.since.IsZero():
		b.since, b.frames = now, a.frames
	case s.passed(now, b.since.Add(max(behindAfter/2, 2*a.Report.Gap))) && (backlog.Blind || backlog.Wait >= behindWait):
		frames, each := a.frames-b.frames, cmp.Or(s.frameTime(), a.Report.Gap)
		if flows := frames > 0 && a.heard.Sub(b.since) > answerWithin; flows && each > 0 && time.Duration(frames+1)*each < now.Sub(b.since) {
			l := a.link(backlog.Link)
			b.link, b.at = l[1]+">"+l[0], now
		}
		if sure = s.passed(now, b.since.Add(behindAfter)); sure {
			b.since, b.frames = now, a.frames
		}
	}
	if sink, ok := s.sink.(contract.Warnable); ok && sure && b.at.Equal(now) && now.Sub(b.told) >= s.edge.Period {
		b.told = now
		sink.Behind(b.link)
	}
}

// slowLink names the link that c's source should be told of, or returns "".
func (s *Splicer) slowLink(now time.Time, c *candidate) string {
	if b := &s.behind; c == b.route && now.Sub(b.at) < behindLasts {
		return b.link
	}
	return ""
}
