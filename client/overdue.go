package client

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/lite"
)

const (
	// leastOverdue is how late a long group must be, since 3 s leave it no time anyway.
	leastOverdue = 600 * time.Millisecond
	// sendWindow is how long a full relay may take to send a group that has just reached it.
	sendWindow = time.Second
	// A group that reaches the relay this long after it usually reaches the viewer was late upstream.
	noticeablyLate = 50 * time.Millisecond
	// unpunctual is more than a busy relay's timers are late by.
	unpunctual = 150 * time.Millisecond
	// lineGap is the longest pause in the bytes of a line that is merely slow.
	lineGap = 500 * time.Millisecond
)

// usualAge is the age at which groups have lately arrived, at best.
type usualAge struct{ last [3]time.Duration }

// note takes a group's age. After a group that was waited for in vain it forgets the rest,
// so that a mesh that is late everywhere costs a viewer one try, not one for each group.
func (u *usualAge) note(age time.Duration, forget bool) {
	if forget || u.last[0] == 0 {
		u.last = [...]time.Duration{age, age, age}
	}
	u.last = [...]time.Duration{u.last[1], u.last[2], age}
}

// judgeDelay decides whether the relay is sitting on a group, and returns when to look again.
//
// A relay that hardly runs can keep its promises and still send nothing. So whatever it
// promises, it has only until a move would just be in time. A slow source makes every relay
// late alike, and a slow line would get slower, so each of those puts the limit off.
func (l *leg) judgeDelay(now time.Time) time.Time {
	s, w := l.sub, l.sub.w
	if !l.proven || s.period == 0 || l.promise.IsZero() {
		l.withholds = false
		return time.Time{}
	}
	limit := s.usualArrival().Add(max(w.timeToLeave()-s.period, leastOverdue))
	limit = later(later(limit, l.excused), later(l.conn.fed.time().Add(lineGap), w.awake))
	if l.withholds = !now.Before(limit); l.withholds {
		s.overdue = true
		return time.Time{}
	}
	return limit
}

// timeToLeave is how long after a relay's death a move may begin, to end in time.
func (w *Watcher) timeToLeave() time.Duration { return resumeWithin - crowdedMove - 2*w.handshake }

// usualArrival is when the next group would come, if it were as punctual as the last few.
func (s *Subscription) usualArrival() time.Time {
	return s.lastBorn.Add(s.period + slices.Min(s.usual.last[:]))
}

// excuse takes in a sign of life, which names the relay's newest group and says since when
// it has had it. One that was written long after it was promised excuses nothing: a relay
// that cannot run its timers cannot read its links either.
func (l *leg) excuse(n lite.Notice, promised time.Time) {
	written := l.conn.clock.latest.Add(n.Now)
	switch had := written.Add(-n.Age); {
	case !promised.IsZero() && written.Sub(promised) > unpunctual:
	case uint64(n.Seq) < max(l.sub.next, l.floor):
		l.excused = later(l.excused, l.promise.Add(sendWindow))
	case had.After(l.sub.usualArrival().Add(noticeablyLate)):
		l.excused = later(l.excused, had.Add(sendWindow))
	}
}
