package move

import "slices"

// On a long, lossy or narrow line a move takes most of a second, which is all that the promise to resume and the
// budget leave after a group is due. So such a viewer looks for its relay's death sooner. In a crowd a slow group may be
// the relay's doing, and dials would make it slower. There it keeps its patience, and asks only if its path is long.

const (
	// promiseMargin is about how long after a group's end a relay's promise runs.
	promiseMargin Time = 100
	// longTrip is a least round trip that no relay's load explains.
	longTrip Time = 50
)

// crossing is how long a whole group takes from the relay's notice to the viewer.
type crossing struct {
	first, last Time // a connection's first has to start slowly
}

// crossed takes a group that has just come on l. One that went ahead says nothing of a whole one's time.
func (c *crossing) crossed(l *leg) {
	if l.written == Never || l.began < l.written-promiseMargin {
		return
	}
	if c.last = l.sub.p.now - l.written; !l.proven {
		c.first = c.last
	}
}

// playing reports whether l brings a group each period.
func (l *leg) playing() bool { return l.proven && l.sub.period != 0 && !l.sub.restful() }

// moveNeeds returns the time from a dial to a group, if a packet is lost on the way.
func (s *subscription) moveNeeds() Time {
	return moveTime + 2*s.p.handshake + max(s.crossing.first, s.crossing.last)
}

// slowToMove reports whether a move that began when a group was missed would be too late for a death just after the last.
func (l *leg) slowToMove() bool {
	s, c := l.sub, l.conn
	if c.crowd >= leastCrowd && (c.roundTrip < longTrip || c.witnessed()) {
		return false
	}
	return l.playing() && s.period+promiseMargin+silenceGrace+s.moveNeeds() > resumeWithin
}

// needsLead reports whether such a move must even begin before the group is due, which takes an earlier question too.
func (l *leg) needsLead() bool {
	return l.playing() && l.conn.crowd < leastCrowd && l.sub.period+l.sub.moveNeeds() > resumeWithin
}

// streamsFar reports whether frames come as they are made, over a long path, from a relay with no crowd. No held end
// then leaves time for a move, which must begin as soon as the frames stop and the relay fails to answer.
func (l *leg) streamsFar() bool {
	return l.streams && l.bytes > 0 && !l.owes && l.conn.crowd < leastCrowd && l.conn.roundTrip >= longTrip
}

// needsSpare reports whether a second connection should stand ready. On a long
// line, a handshake that loses a packet takes more time than such a move can spare.
func (c *conn) needsSpare() bool {
	return c.crowded || c.roundTrip >= longTrip && slices.ContainsFunc(c.legs, (*leg).needsLead)
}

// leaveBy returns the last moment at which a move would bring each track's next group in time.
func (c *conn) leaveBy() Time {
	by := Never
	for _, l := range c.legs {
		if s := l.sub; l.playing() {
			by = min(by, c.lastHeard()+resumeWithin-s.moveNeeds(), s.lastChance())
		}
	}
	return by
}

// lastChance returns the last moment at which a dial would bring the next group within its budget.
func (s *subscription) lastChance() Time { return s.lastBorn + s.period + s.budget - s.moveNeeds() }
