package room

import "time"

// A crowd can be in before a small port has shown its rate. So many then share the port that no group gets through
// and too few probes are made, which would last for as long as they stay. But a load that has never been carried,
// and of which most groups are lost, is too much. The rate is guessed, and the newcomers beyond it are turned out.

// settling is how long it takes for those who are too many to go, and for the groups that were under way to be lost.
const settling = 5 * time.Second

// collapse follows the fate of viewers' groups.
type collapse struct {
	finished, givenUp int       // since the last reading
	bits              float64   // in those that were finished
	carried           float64   // the most a second between two readings, with few given up
	at                time.Time // when the rate was last guessed
}

// Finished takes a group of so many bits that a viewer has been sent.
func (r *Room) Finished(bits float64) {
	r.collapse.finished++
	r.collapse.bits += bits
}

// GaveUp takes a group that a viewer's connection did not carry in time, nor the one before. It reports whether
// that viewer, if it has only just come, should be turned out for the sake of the others.
func (r *Room) GaveUp(now time.Time) (turnOut bool) {
	r.collapse.givenUp++
	return now.Sub(r.collapse.at) < settling && r.leastPort(newcomerLimits, 0) > r.port.trusted()
}

// checkCollapse follows a reading that covered span seconds.
func (r *Room) checkCollapse(span float64, now time.Time) {
	// Above most, the slow start has given the probes time to find the port.
	const least, most = 10e6, 400e6
	c, p, load := &r.collapse, &r.port, r.mean.bits
	switch {
	case c.givenUp*witnesses <= c.finished:
		c.carried = max(c.carried, c.bits/span)
	case c.givenUp < witnesses || c.givenUp < 2*c.finished || load < 2*c.carried || load < least || load > most:
	case now.Sub(c.at) > settling:
		p.cut(lowest(p.rate, max(load/2, c.carried/newcomerLimits.mean)), now)
		c.at, r.filled = now, 0
	}
	c.finished, c.givenUp, c.bits = 0, 0, 0
}
