package link

import (
	"math/rand/v2"
	"time"
)

// Each interval is stretched or shrunk at random, by up to half.
const (
	redialSoon  = 40 * time.Millisecond  // after a link that had been working
	redialFirst = 300 * time.Millisecond // between attempts, before any back-off
	// redialLongest leaves half of the 3 s within which a healed path must count for setting the link up.
	redialLongest = time.Second
	redialRefused = 2 * time.Second // after a refusal that needs an operator

	// briefOutage is how long attempts that reach nobody, and so cost a peer nothing, keep the first interval.
	briefOutage = 10 * time.Second
	// provenAfter is how long a link must last to end the back-off.
	provenAfter = 5 * time.Second
)

func jitter(d time.Duration) time.Duration { return d/2 + rand.N(d) }

func (d *dialer) resetBackOff() {
	d.since, d.attempts, d.patience = time.Now(), 0, handshakeTimeout
	d.reached.Store(0)
}

// interval returns the time to the next attempt. It doubles with each after the first that cost the peer work.
func (d *dialer) interval() time.Duration {
	if time.Since(d.since) > briefOutage {
		return jitter(redialLongest)
	}
	const doublings = 2 // reach redialLongest
	return jitter(min(redialFirst<<min(max(d.reached.Load()-1, 0), doublings), redialLongest))
}
