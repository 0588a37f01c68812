package client

import "time"

const (
	// clockDrift is the most that two monotonic clocks are taken to drift apart:
	// one part in this many.
	clockDrift = 2000
	// clockDoubt is the uncertainty above which a relay is soon asked again.
	clockDoubt = 100 * time.Millisecond
	// leastSleep is more than the wall clock gains on the monotonic one between two readings of them.
	leastSleep = 100 * time.Millisecond
)

// relayClock maps a relay's monotonic clock onto ours. It keeps bounds on our
// time at the moment when the relay's clock read zero.
type relayClock struct {
	earliest time.Time // from the relay's answers; ages use it, and so err towards older
	latest   time.Time // from any notice; promises use it, and so err towards patience
	updated  time.Time

	probe uint64    // number of the last question
	asked time.Time // when it was sent; zero once it is answered
}

// read takes in a notice that the relay wrote at its time stamp.
func (c *relayClock) read(stamp time.Duration, now time.Time) {
	slack := now.Sub(c.updated) / clockDrift
	if !c.latest.IsZero() {
		c.latest = c.latest.Add(slack)
	}
	c.latest, c.updated = earlier(c.latest, now.Add(-stamp)), now
	if c.known() {
		c.earliest = earlier(c.earliest.Add(-slack), c.latest)
	}
}

// answered takes in a clock notice, after read, and reports whether it answers the last question.
func (c *relayClock) answered(probe uint64, stamp time.Duration) bool {
	if probe != c.probe || c.asked.IsZero() {
		return false
	}
	c.earliest, c.asked = later(c.earliest, c.asked.Add(-stamp)), time.Time{}
	return true
}

// loose reports whether a busy relay or a full socket delayed the answers. A long path would too.
func (c *relayClock) loose() bool { return c.latest.Sub(c.earliest) > clockDoubt }

func (c *relayClock) known() bool { return !c.earliest.IsZero() }
