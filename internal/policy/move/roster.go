package move

import "slices"

const (
	// A relay that fails is left alone for this long at most, so that one that
	// restarts is found well within the three seconds that playback may take.
	firstBackoff, maxBackoff Time = 50, 1000
	// A relay that is draining, or that rejects the token, is left for longer.
	maxRefusedBackoff Time = 8000
	// A connection that lasted this long wipes its relay's record of failures.
	stableAfter Time = 3000
	// One failure in this many of a run is worth a line in the log.
	newsEvery = 30
)

// random is xorshift32, which is as short to write in TypeScript.
type random struct{ state uint32 }

// below returns a time from 0 up to limit.
func (r *random) below(limit Time) Time {
	r.state ^= r.state << 13
	r.state ^= r.state >> 17
	r.state ^= r.state << 5
	return Time(r.state) % limit
}

// Roster decides which listed relay to try next: the one tried longest ago, among
// those that are not being backed off from. Publishers use it too.
type Roster struct {
	queue   []string
	backoff map[string]backoff
	random  random
}

type backoff struct {
	until    Time
	failures int
}

// NewRoster returns a Roster that begins with the first of relays.
func NewRoster(relays []string, seed uint32) *Roster {
	return &Roster{queue: slices.Clone(relays), backoff: map[string]backoff{}, random: random{max(seed, 1)}}
}

// Len returns the number of relays.
func (r *Roster) Len() int { return len(r.queue) }

// Take returns the next relay that skip does not rule out. If there is none, it
// returns "" and when to ask again, or Never if waiting will not help.
func (r *Roster) Take(now Time, skip func(relay string) bool) (string, Time) {
	return r.takeFrom(r.queue, now, func(relay string) Time {
		if skip(relay) {
			return Never
		}
		return r.restsUntil(relay)
	})
}

// takeFrom returns the first of relays whose turn has come, or else "" and the soonest turn.
func (r *Roster) takeFrom(relays []string, now Time, turn func(relay string) Time) (string, Time) {
	again := Never
	for _, relay := range relays {
		if at := turn(relay); at > now {
			again = min(again, at)
			continue
		}
		if r.lists(relay) {
			r.putLast(relay)
		}
		return relay, Never
	}
	return "", again
}

func (r *Roster) putLast(relay string) { r.queue = append(without(r.queue, relay), relay) }

func (r *Roster) lists(relay string) bool { return slices.Contains(r.queue, relay) }

func (r *Roster) restsUntil(relay string) Time {
	if b, failed := r.backoff[relay]; failed {
		return b.until
	}
	return longAgo
}

// News reports whether a failure, of which Failed has not been told yet, is worth a line in the log.
func (r *Roster) News(relay string, since, now Time) bool {
	return r.backoff[relay].failures%newsEvery == 0 || now-since > stableAfter
}

// Failed backs off from a relay whose connection, dialled at since, is over.
func (r *Roster) Failed(relay string, since, now Time, refused bool) {
	failures := r.backoff[relay].failures
	if now-since > stableAfter {
		failures = 0
	}
	delay := doubled(firstBackoff, failures, maxBackoff)
	switch {
	case refused:
		delay = doubled(maxBackoff, failures, maxRefusedBackoff)
	case now-since > maxBackoff:
		delay = firstBackoff // a dial that timed out was its own pause
	}
	r.backoff[relay] = backoff{now + delay/2 + r.random.below(delay/2), failures + 1}
}

// Rest leaves a relay alone until then, in place of the back-off that Failed chose.
func (r *Roster) Rest(relay string, until Time) {
	r.backoff[relay] = backoff{until, r.backoff[relay].failures}
}

// Quorum is how many of n relays must reject a client before it gives up. One
// alone may merely have the wrong key or certificate.
func Quorum(n int) int { return min(n, 3) }

// doubled returns first, doubled so many times, up to limit.
func doubled(first Time, times int, limit Time) Time { return min(first<<min(times, 16), limit) }
