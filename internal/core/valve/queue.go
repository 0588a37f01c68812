package valve

import "time"

const (
	// TickEvery is how often the writes that are followed should be looked at.
	TickEvery = 50 * time.Millisecond
	// Prompt is how soon, beyond its line's round trip, nearly every write is answered while no queue is even forming.
	Prompt = 50 * time.Millisecond
	// Quick is how soon one is if it met no queue to speak of. That allows for a delayed acknowledgement and a tick.
	Quick = 130 * time.Millisecond
	// Late is how long one must have had no answer to count towards a jam.
	Late = 400 * time.Millisecond

	// So many writes in a row must miss each of those limits. A jam also waits until witnesses have had hearing to disprove it.
	formingWrites, queuedWrites, jammedWrites, hearing = 6, 3, 16, 350 * time.Millisecond
	// A queue brings its answers in the end. With none for desertedAfter, which is short of doorsTurn, the clients have gone.
	desertedAfter = 2500 * time.Millisecond
	// forgotten is how long they count after the last write that was followed.
	forgotten = 3 * time.Second
	// A valve that is limiting opens only on proof that there is no queue, which holds for proofLasts.
	proofLasts = 700 * time.Millisecond
	// burstsApart is from one burst of groups to the next.
	burstsApart = 2500 * time.Millisecond
)

// State is what the latest answers show.
type State uint8

// The states.
const (
	Clear State = iota
	Queued
	Jammed
)

// gauge finds whether there is a queue that all clients share, and how long it is.
type gauge struct {
	tardy, slow, late evidence
	followed          time.Time
	deserted          time.Duration // for which there has been trouble, and nobody has been heard at all
	unheard           int           // ticks, since the last answer
	state             State
	since             time.Time // when it was last Clear, or last not Jammed if it is that

	quickest time.Duration    // of this tick's answers, or 0
	longest  [2]time.Duration // of those, since turned and before
	delay    time.Duration    // see Delay
	turned   time.Time
}

// evidence counts the writes that have missed some limit, since the latest that met it.
type evidence struct {
	met    time.Time
	missed []time.Time
}

func (e *evidence) note(written time.Time, met bool) {
	switch {
	case !written.After(e.met):
	case met:
		e.met = written
		for len(e.missed) > 0 && !e.missed[0].After(written) {
			e.missed = e.missed[1:]
		}
	default:
		e.missed = append(e.missed[max(len(e.missed)+1-jammedWrites, 0):], written)
	}
}

// Answered takes a write that has been acknowledged, at most so much later than its line's round trip.
func (g *gauge) Answered(written time.Time, delay time.Duration) {
	g.unheard = 0
	g.HeardLate(delay)
	if g.late.note(written, true); delay <= Quick {
		g.slow.note(written, true)
	}
	if delay <= Prompt+TickEvery {
		g.tardy.note(written, true)
	}
}

// Unanswered takes a write to an idle connection, once for each of Prompt, Quick and Late that it has waited for.
func (g *gauge) Unanswered(written time.Time, limit time.Duration) {
	switch limit {
	case Prompt:
		g.tardy.note(written, false)
	case Quick:
		g.slow.note(written, false)
	default:
		g.late.note(written, false)
	}
}

// HeardLate says that a client whose write was late is still there.
func (g *gauge) HeardLate(delay time.Duration) {
	if g.deserted, delay = 0, max(delay, 1); g.quickest == 0 || delay < g.quickest {
		g.quickest = delay
	}
}

// judge sets the state. With doubting, silence is no sign that the queue has gone.
func (g *gauge) judge(r Reading, doubting bool, now time.Time) {
	if g.unheard++; r.Following {
		g.followed = now
	}
	if g.state != Clear {
		g.deserted += TickEvery
	}
	switch {
	case g.blind(r, now):
		g.tardy.missed, g.slow.missed, g.late.missed = nil, nil, nil
		fallthrough
	case g.deserted >= desertedAfter, len(g.slow.missed) < queuedWrites && (!doubting || now.Sub(g.slow.met) < proofLasts):
		g.state, g.since = Clear, now
	case len(g.late.missed) < jammedWrites:
		g.state = Queued
	case g.state != Jammed && now.Sub(g.since) >= hearing:
		g.state, g.since = Jammed, now
	case g.state == Clear:
		g.state = Queued
	}
	if now.Sub(g.turned) >= burstsApart {
		g.longest, g.turned = [2]time.Duration{0, g.longest[0]}, now
	}
	if g.state != Clear && g.quickest > Quick {
		g.longest[0], g.delay = max(g.longest[0], g.quickest), g.quickest-Quick
	} else if g.state == Clear {
		g.delay = 0
	}
	g.quickest = 0
}

// blind reports whether there is nothing to go by.
func (g *gauge) blind(r Reading, now time.Time) bool {
	return !r.Crowded || now.Sub(g.followed) > forgotten
}

// State is that of the last tick.
func (g *gauge) State() State { return g.state }

// Forming reports whether a queue seems to be, or stands. That is early enough to slow the sends for the links' sake, but is no proof.
func (g *gauge) Forming() bool { return len(g.tardy.missed) >= formingWrites || g.state != Clear }

// Queue is the longest that all answers have been delayed together, in the last few seconds. It is 0 if there was no queue.
func (g *gauge) Queue() time.Duration { return max(g.longest[0], g.longest[1]) }

// Delay is by how much the queue that stands is now longer than Quick, or 0 if no answer has come through one.
func (g *gauge) Delay() time.Duration { return g.delay }
