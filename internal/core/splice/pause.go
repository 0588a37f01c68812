package splice

import "time"

const (
	// starvedFor is how long a relay must run for a pause to count as its first. It is also
	// how long one that keeps losing the CPU may deliver nothing past a group's due time.
	starvedFor = time.Second
	// burstGap is more than passes between two frames that waited in one socket.
	burstGap = 5 * time.Millisecond
)

// pauses is the ends of a run of times for which this relay was not running.
type pauses struct {
	first, previous, latest time.Time
	length                  time.Duration // of the latest
	longest                 time.Duration
}

// next returns how long a relay that keeps being paused may be paused for again, at any moment.
func (p *pauses) next(now time.Time) time.Duration {
	if p.previous.IsZero() || now.Sub(p.latest) > starvedFor {
		return 0
	}
	return min(p.longest, lastCall)
}

// heldUp returns the most that a pause can have delayed what is read now.
func (p *pauses) heldUp(now time.Time) time.Duration {
	if now.Sub(p.latest) > answerWithin {
		return 0
	}
	return p.length
}

// Woke says that this relay was not running for a while. The silence was its own, so every
// route starts afresh. That is done once for a run of pauses, or a starved relay would never
// blame anybody; readUntil allows for the rest.
func (s *Splicer) Woke(now time.Time, asleep time.Duration) {
	k, p := &s.condition, &s.pauses
	if now.Sub(p.latest)-asleep <= starvedFor {
		p.previous, p.latest, p.length, p.longest = p.latest, now, asleep, max(p.longest, asleep)
		return
	}
	k.since = k.since.Add(min(asleep, now.Sub(k.since)))
	*p = pauses{first: now, latest: now, length: asleep, longest: asleep}
	for _, c := range s.candidates {
		// A source that sends in batches gets time for its next to be read, but not a whole gap more.
		if heard := now.Add(-max(c.Report.Gap-answerWithin, 0)); heard.After(c.heard) {
			c.heard = heard
		}
		c.CouldSend = now
	}
}

// read returns the time up to which the links have been read. What came during the
// latest pause may still be in the sockets.
func (p *pauses) read(now time.Time) time.Time {
	if p.previous.IsZero() || now.Sub(p.latest) > answerWithin {
		return now
	}
	return p.previous
}

// readUntil is the same for one route, which is up to date once a burst of its frames has come and gone.
func (s *Splicer) readUntil(now time.Time, c *candidate) time.Time {
	if !c.heard.Before(s.pauses.latest) && now.Sub(c.heard) > burstGap {
		return now
	}
	return s.pauses.read(now)
}

// cannotWaitToRead reports whether a standby must be asked though the active route's group may only be
// waiting in a socket. After one more pause, there would be no time left to fetch it.
func (s *Splicer) cannotWaitToRead(now time.Time) bool {
	c, next := s.active, s.output.Next
	if !s.output.Started || !s.edge.Steady || !c.Live() || !s.pauses.read(now).Before(now) {
		return false
	}
	g, after := c.Hold.Copy(next), now.Add(s.pauses.length)
	if g != nil && g.Whole {
		return false
	}
	return (g != nil && s.nearlyStale(after, s.bornOf(c, g)) || after.Sub(s.output.At) > s.edge.Period+longestWait-lastCall) && s.late(after, c)
}

// fallsBehind reports whether the next group is long overdue at a relay that keeps being
// paused. Silence alone would not do: if the sources have stalled, no other relay is better.
func (s *Splicer) fallsBehind(now time.Time) bool {
	p := &s.pauses
	return s.output.Started && s.edge.Steady && now.Sub(p.latest) < starvedFor && p.latest.Sub(p.first) > starvedFor &&
		now.Sub(s.output.At) > s.edge.Period+starvedFor
}
