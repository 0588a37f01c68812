package client

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/lite"
)

const (
	// unavailableAfter is how long a subscription goes without a group before it
	// says so, whatever the relays say.
	unavailableAfter = 8 * time.Second
	// secondOpinion is how long other relays get to do better than one that gave up.
	secondOpinion = 2 * time.Second
	// retryInterval spaces requests to a relay that answers each with a signal.
	retryInterval = time.Second

	// A new leg gets this long to answer, and again to bring a group that is due,
	// before more relays are tried. Silence or a cut may well have hit a whole site;
	// after a crash, a slow answer more likely means that everybody is moving.
	urgentPatience = 200 * time.Millisecond
	calmPatience   = 700 * time.Millisecond
	maxPatience    = 5 * time.Second
	// A first group may take a whole group's time, if nobody was watching.
	joinPatience = 3 * time.Second

	// The first tries of an urgent search go in waves of 1, 2 and 4. Later ones, and
	// all those of a calm search, are paced: from firstPace, doubling to maxPace.
	urgentTries = 7
	firstPace   = 250 * time.Millisecond
	maxPace     = 30 * time.Second
	maxLegs     = urgentTries + 1
)

// search is the part of a Subscription that finds a relay that works. It starts
// when every leg is lost or doubted, and ends when one brings a group.
type search struct {
	legs     []*leg
	deadline time.Time // of the Unavailable signal; zero while none is pending
	due      time.Time // of the next group, by the last relay's promise
	spread   float64   // this viewer's share of each delay, so that viewers don't move in step

	searching  bool
	urgent     bool // a relay went silent or was cut off
	overdue    bool // a relay sat on a group
	tries      int
	lastTry    time.Time
	lastErr    error
	rejecters  []string // relays that reject the token
	rejection  error
	renumbered *Signal // what a relay said, if it said that
}

func newSearch(now time.Time) search {
	return search{deadline: now.Add(unavailableAfter), spread: 0.5 + rand.Float64()}
}

func (s *search) jittered(d time.Duration) time.Duration {
	return time.Duration(float64(d) * s.spread)
}

// flowing records that l brought a fresh group, and ends the search if it is sound.
func (s *Subscription) flowing(l *leg, born, now time.Time) {
	s.w.crowding = crowding{played: now}
	clear(s.w.roster.backoff) // if this relay fails, every other gets one more chance
	s.deadline, s.due = now.Add(unavailableAfter), l.promise
	if s.state != nil {
		s.deadline = time.Time{}
	}
	l.proven, l.withholds, l.verdict, l.detail = true, false, 0, ""
	// A group from before the cut shows only that the relay had it in store. A later
	// one clears the channel's state tracks too, which may never bring another.
	for _, other := range l.conn.legs {
		if s.state == nil && born.After(other.cutOff) && (other == l || other.sub.state != nil && other.sub.channel == s.channel) {
			other.cutOff = time.Time{}
		}
	}
	if !l.doubted() {
		s.keep(l, now)
	}
}

// keep ends the search with l as the only leg.
func (s *Subscription) keep(l *leg, now time.Time) {
	for len(s.legs) > 1 {
		left := s.legs[slices.IndexFunc(s.legs, func(other *leg) bool { return other != l })]
		left.close()
		if s.state == nil {
			s.bringState(left.conn, l.conn, now)
		}
	}
	if s.searching {
		s.w.cfg.Logger.Info("playing", "channel", s.channel, "track", s.track, "relay", withoutQuery(l.conn.relay))
	}
	s.search = search{legs: s.legs, deadline: s.deadline, due: s.due, spread: s.spread}
	s.w.home = l.conn
}

// bringState moves the channel's state tracks after its media. No group of theirs is
// ever overdue, so they would keep a connection to a starved relay, and not see it die.
func (s *Subscription) bringState(from, to *conn, now time.Time) {
	for _, l := range slices.Clone(from.legs) {
		if state := l.sub; state.state != nil && state.channel == s.channel && l.proven {
			l.close()
			if !slices.ContainsFunc(state.legs, func(l *leg) bool { return l.conn == to }) {
				state.try(to, now)
			}
		}
	}
}

// lost drops a leg whose connection or request failed.
func (s *Subscription) lost(l *leg, err error) {
	relay := l.conn.relay
	l.close()
	s.searching, s.lastErr = true, fmt.Errorf("%s: %w", withoutQuery(relay), err)
	if rejected(err) && !slices.Contains(s.rejecters, relay) {
		s.rejecters, s.rejection = append(s.rejecters, relay), fmt.Errorf("%w by %w", ErrRefused, s.lastErr)
		if len(s.rejecters) >= quorum(len(s.w.roster.queue)) {
			s.end(s.rejection)
		}
	}
}

// told acts on a relay's signal. What may differ from relay to relay is first put to others.
func (s *Subscription) told(l *leg, signal Signal, now time.Time) {
	switch {
	case signal.Kind == Renumbered && (s.state != nil || s.next == 0):
		// No number that was handed over can fall, so simply ask again.
	case signal.Kind == Renumbered && s.signalled == 0 && len(s.w.roster.queue) > 1:
		// This relay may merely have lost its path to the sources that count as before.
		l.verdict, s.renumbered = lite.CodeUnavailable, &signal
		s.deadline = earlier(s.deadline, now.Add(secondOpinion))
	case signal.Kind != Unavailable:
		s.deadline = time.Time{}
		s.signal(signal)
	case s.signalled == Ended:
		l.verdict = lite.CodeEnded // relays forget a channel that has ended
	default:
		s.lastErr = fmt.Errorf("%s: %s", withoutQuery(l.conn.relay), cmp.Or(signal.Detail, "no usable source"))
		if s.deadline.IsZero() { // as on a state track
			s.deadline = now.Add(secondOpinion)
		}
		agree := 0
		for _, l := range s.legs {
			if l.verdict == lite.CodeUnavailable {
				agree++
			}
		}
		if agree == len(s.w.roster.queue) {
			s.deadline = now
		}
	}
}

// step does what is due, and returns when to step again.
func (s *Subscription) step(now time.Time) (again time.Time) {
	for _, l := range slices.Clone(s.legs) {
		if slices.Contains(s.legs, l) {
			again = earlier(again, l.step(now))
		}
	}
	s.releaseDraining()
	if s.err == nil && !s.deadline.IsZero() && !now.Before(s.deadline) {
		s.giveUp()
		again = now
	}
	if s.err != nil {
		return time.Time{}
	}
	again = earlier(again, s.seek(now))
	return earlier(again, s.deadline)
}

// releaseDraining waits for a channel that is off the air at a relay that will stay. No
// group comes to end that move, so the old relay would wait for the whole of its drain.
func (s *Subscription) releaseDraining() {
	if s.signalled == 0 || !slices.ContainsFunc(s.legs, func(l *leg) bool { return l.conn.usable() && !l.answered.IsZero() && l.cutOff.IsZero() }) {
		return
	}
	for _, l := range slices.Clone(s.legs) {
		if l.conn.draining && len(l.flights) == 0 {
			l.close()
		}
	}
}

// giveUp tells the application that there are no groups. The search goes on.
func (s *Subscription) giveUp() {
	s.deadline = time.Time{}
	if s.rejection != nil && !slices.ContainsFunc(s.legs, func(l *leg) bool { return !l.answered.IsZero() }) {
		s.end(s.rejection) // by every relay that can be reached
		return
	}
	if s.renumbered != nil {
		s.signal(*s.renumbered)
		return
	}
	if s.signalled == Unavailable {
		return
	}
	detail := fmt.Sprintf("for %v, no group has arrived within its budget of %v", unavailableAfter, s.budget)
	if s.lastErr != nil {
		detail = s.lastErr.Error()
	}
	s.signal(Signal{Unavailable, detail})
	for _, l := range s.legs {
		l.verdict, l.proven = lite.CodeUnavailable, false
		if l.bounded && s.start() == 0 {
			l.unsubscribe()
		}
	}
}

// seek tries more relays if no leg gives hope, and returns when to look again.
func (s *Subscription) seek(now time.Time) time.Time {
	var hope time.Time
	connected, pending := false, 0
	for _, l := range s.legs {
		if !l.doubted() {
			pending++
		}
	}
	for _, l := range s.legs {
		connected = connected || !l.answered.IsZero() && !l.conn.silent
		if l.doubted() {
			if !s.searching {
				what := "trying other relays"
				if len(s.w.roster.queue) == 1 {
					what = "waiting for the relay"
				}
				s.w.cfg.Logger.Info(what, "channel", s.channel, "track", s.track,
					"relay", withoutQuery(l.conn.relay), "silent", l.conn.silent, "draining", l.conn.draining, "no_path_to_a_source", !l.cutOff.IsZero(), "overdue", l.withholds)
				s.searching, s.tries, s.lastTry = true, 0, now
				if l.withholds {
					s.lastTry = time.Time{} // no time is left to spread viewers over
				}
			}
			s.urgent = s.urgent || l.conn.silent || !l.cutOff.IsZero()
			continue
		}
		if s.state != nil && l.proven && s.searching {
			s.deadline = time.Time{} // a false alarm, and no group will come to say so
			s.keep(l, now)
			return time.Time{}
		}
		until := s.patience(l, pending)
		if until.IsZero() {
			return time.Time{}
		}
		hope = later(hope, until)
	}
	if s.state != nil && s.signalled == 0 && s.deadline.IsZero() && !connected {
		s.deadline = now.Add(unavailableAfter)
	}
	if at := later(hope, s.lastTry.Add(s.pace(connected))); now.Before(at) {
		return at
	}
	wave := 1
	if s.urgent && s.tries < urgentTries && !s.w.crowded(now) {
		wave = min(s.tries+1, urgentTries-s.tries)
	}
	for i := range wave {
		c, again := s.w.pick(s, now)
		if c == nil && i == 0 {
			return again
		}
		if c != nil {
			s.try(c, now)
		}
	}
	return now // to start the new legs
}

// patience returns until when a leg that is not in doubt makes other relays
// needless. The zero time means for as long as it lasts. It doubles with each
// such leg: when several are slow they are more likely busy than dead, and more
// dials would make them busier.
func (s *Subscription) patience(l *leg, pending int) time.Time {
	wait := calmPatience
	if s.urgent {
		wait = max(urgentPatience, s.w.handshake*5/4)
	}
	wait = min(wait<<(pending-1), maxPatience)
	switch {
	case l.answered.IsZero():
		return later(l.opened.Add(wait), s.w.awake)
	case l.proven || l.verdict != 0 || len(l.flights) > 0:
		return time.Time{}
	case s.due.IsZero() && !s.urgent && len(s.legs) == 1:
		wait = joinPatience
	case !slices.ContainsFunc(s.legs, func(l *leg) bool { return !l.cutOff.IsZero() }):
		// It lives, and nothing suggests that it is cut off. It may have to fetch the channel.
		wait = max(wait, calmPatience)
	}
	return later(later(l.answered, s.due).Add(wait), s.w.awake)
}

// pace returns the least time from one try to the next. While a relay is in touch,
// a channel that nobody can serve must not send every viewer round the whole list.
func (s *Subscription) pace(connected bool) time.Duration {
	paced := s.tries
	if s.urgent || !connected {
		paced -= urgentTries
	}
	switch {
	case paced < 0:
		return 0
	case !connected:
		return s.jittered(firstPace / 2)
	}
	return s.jittered(min(firstPace<<min(paced, 8), maxPace))
}

func (s *Subscription) try(c *conn, now time.Time) {
	// The first leg stays: that relay is the likeliest to come back. In a long outage
	// few others do.
	for len(s.legs) > 2 {
		i := slices.IndexFunc(s.legs[1:], func(l *leg) bool { return l.doubted() })
		if len(s.legs) < maxLegs && (i < 0 || s.signalled == 0) {
			break
		}
		s.legs[1+max(i, 0)].close()
	}
	l := &leg{sub: s, conn: c, opened: now}
	s.legs, c.legs = append(s.legs, l), append(c.legs, l)
	s.tries, s.lastTry = s.tries+1, now
}
