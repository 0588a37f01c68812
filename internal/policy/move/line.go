package move

import "slices"

// Every relay that is asked sends its copy of a group down the viewer's one line. On a
// narrow line they would all be too late, so a search races handshakes but not copies.

const (
	// contest is how long copies may share the line. A wide line has room for the better
	// relay to overtake in that time, and a narrow one loses only a part of it.
	contest Time = 100
	// lookEvery is how often copies are compared, since their bytes raise no Tick.
	lookEvery Time = 50
	// longestQueue is how long a copy is waited for behind other tracks. After that a mover's would be stale.
	longestQueue Time = 1000
	// longestBacklog is how long a group that was given up may stay on the line.
	longestBacklog Time = 1500
	// So many contests in one search jam the line, for jamMemory.
	jamContests      = 3
	jamMemory   Time = 15_000
	// Each track then asks a second relay only every jamWait, or when the line has been quiet for jamQuiet.
	jamWait, jamQuiet Time = 8000, 2000
)

// jam knows a line that is full of copies. What a loser had sent still has to pass, so the
// winner seems silent or late, and asking more relays for that would keep the line full.
// Contests of different tracks or searches don't add up: on a wide line each move has one, and a group ends it.
type jam struct {
	until Time
	fed   Time // when the last bytes came
}

// freeAt returns when a subscription that has a request, and last made one at asked, may make another.
func (j *jam) freeAt(asked Time) Time {
	return min(asked+jamWait, max(asked, j.fed)+jamQuiet, j.until)
}

// lineFreeAt returns when a request would no longer compete with a copy that is doing well.
// A planned move asks just after a group, when the least has been sent of the next.
func (s *subscription) lineFreeAt() Time {
	at := longAgo
	for _, l := range s.legs {
		if l.bytes > 0 && !l.failing() && (!s.between && !l.behind || !l.leaving()) {
			if at = max(at, l.fed+lineGap); s.early && l.leaving() { // a pause between its frames is no time to cut them
				at = max(at, l.fed+s.period)
			}
		}
		if l.asking && !l.leaving() {
			at = max(at, s.p.jam.freeAt(s.asked), l.awaited())
		}
	}
	return at
}

// awaited returns until when the first copy from l's relay may be on its way, though none of it has come: for the
// time that an answer takes, and while other tracks' bytes show that it may be queued behind them.
func (l *leg) awaited() Time {
	c, answer := l.conn, min(l.sub.p.handshake, lineGap)
	if l.proven || l.failing() || l.fed != longAgo {
		return longAgo
	}
	at := l.sent + answer*3/2
	if c.fed > l.sent {
		at = max(at, min(c.fed+max(answer, contest), l.sent+longestQueue))
	}
	return at
}

// offTheLine returns when the groups under way will have passed. If they are given up nothing tells of
// their bytes any more, but those still hold up every relay's words.
func (s *subscription) offTheLine() Time {
	at := longAgo
	for _, l := range s.legs {
		if written := l.lastWrite(); written != Never {
			at = max(at, min(written+s.crossing.last, s.p.now+longestBacklog))
		}
	}
	return at
}

// lastWrite returns when the relay wrote the group under way, or Never. It may write one before it hears of a change, or have done so unheard.
func (l *leg) lastWrite() Time {
	s := l.sub
	if next := s.usualArrival() - s.crossing.last; l.written == Never && l.playing() && next <= s.p.now+l.conn.roundTrip+promiseMargin {
		return min(next, s.p.now)
	}
	return l.written
}

// shareLine drops all but the best of the legs that are sending at once, and returns when to look again.
func (s *subscription) shareLine() Time {
	now, began, fed, asking := s.p.now, longAgo, longAgo, 0
	for _, l := range s.legs {
		if l.asking {
			asking++
		}
		if l.bytes > 0 {
			began, fed = max(began, l.began), max(fed, l.fed)
		}
	}
	if asking < 2 || now-fed >= lineGap {
		s.contested = Never
		return Never
	}
	rivals := slices.DeleteFunc(slices.Clone(s.legs), func(l *leg) bool { return l.bytes == 0 || l.fed < min(began, s.contested) })
	if len(rivals) < 2 {
		s.contested = Never
		return now + lookEvery
	}
	if s.contested = min(s.contested, now); now < s.contested+contest {
		return s.contested + contest
	}
	best := rivals[0]
	for _, l := range rivals {
		if l.standing() > best.standing() || l.standing() == best.standing() && l.bytes > best.bytes {
			best = l
		}
	}
	for _, l := range without(rivals, best) {
		l.close()
	}
	if s.contests++; s.contests >= jamContests {
		s.p.jam.until = now + jamMemory
	}
	s.contested = Never
	return now + lookEvery
}

// standing ranks legs by how likely each is to last.
func (l *leg) standing() int {
	switch {
	case l.failing():
		return 0
	case l.leaving():
		return 1
	}
	return 2
}
