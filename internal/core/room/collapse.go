package room

import (
	"math"
	"time"
)

// A crowd can be in before a small port has shown its rate. So many then share the port that no group gets through
// and too few probes are made, which would last for as long as they stay. Viewers whose own lines are too slow look
// the same. So some of those who lose their groups anyway are sent none for a while, which helps the others only if
// they share a port, or if an outage ends just then. So all are then sent groups again. If they lose those, the rate
// is cut, and the newcomers beyond it are turned out.

// settling is how long it takes for the groups that were under way to be lost, and for the next to arrive.
const settling = 5 * time.Second

// Loser is what a Room remembers of a session that has lost groups. The zero value has lost none.
type Loser struct {
	rank   float64 // in (0, 1), spread evenly
	lostAt time.Time
	size   float64 // of the group that it lost then
}

// loses reports whether it has lately lost groups of about so many bits. A player may have gone over to smaller ones.
func (l *Loser) loses(bits float64, now time.Time) bool {
	return now.Sub(l.lostAt) < longestRest && bits > l.size*3/4
}

// fates is what became of the groups since the last reading, in bits. Those of sessions that are left out don't count.
type fates struct {
	finished, lost float64
	regained       float64 // the part of finished that went to those who were losing such groups
	unharmed       float64 // the largest steady group of anybody else
	groupsLost     int
	losers         int // sessions
	regainers      int // groups
}

// collapse follows the fate of viewers' groups.
type collapse struct {
	fates
	carried float64 // the most a second between two readings, with little lost
	rank    float64 // the last that was given

	leftOut  float64   // the share of the losers who are sent nothing, during a trial and just after one that succeeded
	helped   float64   // what that was when the rest played, while all are sent groups again
	triedAt  time.Time // when either last changed
	failedAt time.Time // when a trial last helped nobody
	at       time.Time // and when one last did
}

// Finished takes a group of so many bits that a session has been sent. It is steady if the one before was too.
func (r *Room) Finished(l *Loser, bits float64, steady bool, now time.Time) {
	c := &r.collapse
	switch {
	case r.LeavesOut(l, bits, now):
		return
	case l.loses(bits, now):
		c.regained += bits
		c.regainers++
	case steady:
		c.unharmed = max(c.unharmed, bits)
	}
	c.finished += bits
}

// GaveUp takes a group of so many bits that a session did not get in time, and not by chance. It reports whether
// that viewer, if it has only just come, should be turned out for the sake of the others.
func (r *Room) GaveUp(l *Loser, bits float64, now time.Time) (turnOut bool) {
	c := &r.collapse
	if l.rank == 0 {
		_, c.rank = math.Modf(c.rank + math.Phi)
		l.rank = c.rank
	}
	first := !l.lostAt.After(r.cores.readAt)
	if l.lostAt, l.size = now, bits; !r.LeavesOut(l, bits, now) {
		c.lost += bits
		if c.groupsLost++; first {
			c.losers++
		}
	}
	return now.Sub(c.at) < settling && r.LeavesOut(l, bits, now) && r.leastPort(newcomerLimits, 0) > r.port.trusted()
}

// LeavesOut reports whether a session should be sent no group of so many bits just now.
func (r *Room) LeavesOut(l *Loser, bits float64, now time.Time) bool {
	return l.loses(bits, now) && l.rank < r.collapse.leftOut
}

// checkCollapse follows a reading that covered span seconds.
func (r *Room) checkCollapse(span float64, now time.Time) {
	const mostLeftOut = 7.0 / 8
	c := &r.collapse
	switch {
	case now.Sub(c.at) < settling:
	case c.leftOut > 0 && c.at.After(c.triedAt):
		c.leftOut = 0
	case c.helped > 0 && c.losers >= witnesses && c.lost > c.finished/2 && !r.outdoesTrial(span):
		c.leftOut, c.helped = c.helped, 0
		r.port.cut(lowest(r.port.rate, max(r.mean.bits*(1-c.leftOut), c.carried/newcomerLimits.mean)), now)
		c.at, r.filled = now, 0
	case c.helped > 0:
		if now.Sub(c.triedAt) > 2*settling {
			c.helped = 0
		}
	case c.leftOut == 0 && c.lost*witnesses <= c.finished:
		c.carried = max(c.carried, c.finished/span)
	case c.leftOut == 0:
		if r.mayHaveCollapsed(now) {
			c.leftOut, c.triedAt = 0.5, now
		}
	case c.regainers >= witnesses/2 && c.regained > 2*c.lost:
		c.helped, c.leftOut, c.triedAt = c.leftOut, 0, now
	case now.Sub(c.triedAt) < settling:
	case c.leftOut < mostLeftOut:
		c.leftOut, c.triedAt = (1+c.leftOut)/2, now
	default:
		c.leftOut, c.failedAt = 0, now
	}
	c.fates = fates{}
}

// outdoesTrial reports whether more gets through, now that all are sent groups, than the trial let through.
// Then the port is wider than it seemed, and those who were tried had better lines than the rest by chance.
func (r *Room) outdoesTrial(span float64) bool {
	const margin = 1.1
	return r.collapse.finished/span > margin*r.mean.bits*(1-r.collapse.helped)
}

// mayHaveCollapsed reports whether many sessions lose most of a load that has never been carried, and nobody gets such groups unharmed.
func (r *Room) mayHaveCollapsed(now time.Time) bool {
	// Above most, the slow start has given the probes time to find the port.
	const least, most = 10e6, 400e6
	c, load := &r.collapse, r.mean.bits
	return r.cfg.Egress == 0 && now.Sub(c.failedAt) > longestRest && load >= max(least, 2*c.carried) && load <= most &&
		c.losers >= witnesses && c.lost >= 2*c.finished && c.unharmed < c.lost/float64(c.groupsLost)/2
}
