package cursor

import (
	"time"

	"github.com/hitless/hitless/internal/session/fanout"
)

const (
	// A viewer's first batches are confirmed, to time its line. The quickest counts, since the
	// first are slowed by the connection's slow start. A line that takes less than quickLine for
	// a whole group adds little to a hold, and need not be timed again.
	lineTimings, quickLine = 5, 100 * time.Millisecond
	// On a slowLine, which takes this long for a group, one batch is a tenth of a player's margin. It is
	// clearly under the 500 ms of a line of four times the bitrate, which must not change sides by chance.
	slowLine = 450 * time.Millisecond
)

// Pace is the seconds that a line takes for a byte, or 0 if that is not known.
type Pace float64

func (p Pace) of(size int) time.Duration {
	return time.Duration(float64(p) * float64(size) * float64(time.Second))
}

// Line is the estimate of a viewer's line. All that it knows comes from how long writes took to be confirmed.
type Line struct {
	RTT time.Duration
	// Revocable says that a reset takes back the bytes that were written, as on QUIC.
	Revocable bool
	// Before is its pace on the viewer's last channel.
	Before Pace

	latest      Pace
	best        Pace          // of batches and whole groups; a trial may fit in a burst
	minRTT      time.Duration // when that was measured
	trip        time.Duration // to confirm the last small group: the round trip, through any proxy
	timings     int           // of batches
	padded      bool          // latest is from padding that no group has followed
	quickestPad Pace          // of all the padding since the last frames
	clogged     bool          // it may still be carrying a group that was given up

	wroteAt time.Time // when the latest write began
	wrote   int       // and its size
	free    time.Time // when it will have carried all that was written

	leastTrip time.Duration // of short groups; see roundTrip
	shared    int           // the credit that the last answer gave

	unmarked bool // it has been written to since the last Mark
}

// Pace returns the latest.
func (l *Line) Pace() Pace { return l.latest }

// needs returns the least time in which the line brings a group of size bytes, or 0 if it has not been timed.
func (l *Line) needs(size int) time.Duration { return l.minRTT + l.best.of(size) }

// arrival returns when the line will have carried n bytes more, of groups of size bytes.
func (l *Line) arrival(n, size int, now time.Time) time.Time {
	return later(now, l.free).Add(l.needs(size) * time.Duration(n) / time.Duration(max(size, 1)))
}

// write takes one that begins now.
func (l *Line) write(n, size int, now time.Time) {
	l.wroteAt, l.wrote, l.free, l.unmarked = now, n, l.arrival(n, size, now), true
}

// measure takes how long the latest write kept the line busy.
func (l *Line) measure(busy time.Duration) {
	l.latest = Pace(max(busy, 1).Seconds() / float64(max(l.wrote, 1)))
}

// confirmed takes the word that a batch or a whole group has arrived.
func (l *Line) confirmed(minRTT time.Duration, now time.Time) {
	if l.measure(now.Sub(l.wroteAt) - minRTT); l.best == 0 || l.latest < l.best {
		l.best, l.minRTT = l.latest, minRTT
	}
	l.free = now
}

// lineTime returns the time that a second copy would take on the line of a viewer whose ends are held, and 0 for any other.
func (c *Cursor) lineTime(v *fanout.View) time.Duration {
	if !c.SentAhead {
		return 0
	}
	return c.Line.needs(groupSize(v))
}

// onSlowLine does not go by a single batch, which a crowd may have held up.
func (t *Turn) onSlowLine() bool { return t.lineTime(&t.View) >= slowLine && t.Line.timings != 1 }

// forgetHopelessLine drops a timing by which the line can't carry the track, once that has left it idle. No write would renew it.
func (t *Turn) forgetHopelessLine() {
	if l, period := &t.Line, t.View.Period; t.lineTime(&t.View) > period && t.now.Sub(l.wroteAt) > 2*period {
		l.best, l.minRTT, l.timings = 0, 0, 0
	}
}

// groupSize returns the bytes that the next group is taken to have.
func groupSize(v *fanout.View) int {
	if g := v.Latest(); g != nil {
		return g.Size
	}
	return 0
}

// checkPacing restarts TCP's search for the rate of a slow line, if the kernel has settled on much less than the line
// has carried. On a lossy line BBR now and then ends its start-up at a quarter of the rate, and
// since it sends only in bursts it takes several groups to recover.
func (t *Turn) checkPacing() {
	const least = 0.7 // BBR itself goes down to three quarters, to drain a queue
	l, size := &t.Line, groupSize(&t.View)
	if !l.Revocable && l.best > 0 && max(t.took, l.needs(size)) > slowLine {
		t.do(Action{Kind: Restart, Size: int(least * float64(size) / max(l.needs(size), slowLine).Seconds())})
	}
}

// Restarted follows a Restart that took place. The line may really have slowed, but a hold must not change in a failover.
func (c *Cursor) Restarted() {
	if !c.SentAhead {
		c.Line.best, c.Line.minRTT = 0, 0
	}
}
