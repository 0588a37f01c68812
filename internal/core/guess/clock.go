package guess

import (
	"time"

	"github.com/hitless/hitless/internal/core/timetable"
	"github.com/hitless/hitless/internal/format/media"
)

// clock says when a group should have begun, had its source kept to real time.
//
// It trusts no wall clock. The frame that arrived soonest after its timestamp
// fixes the relation between the two, and every later arrival is lateness, so a
// backlog is old however fast it comes. Timestamps start anew with a connection,
// and some sources stamp frames as they send them, so a steady track's numbers
// are a second witness. The earlier answer wins.
type clock struct {
	// A frame with this timestamp was on time at stampAt. Zero if unknown.
	stampAt time.Time
	stamp   time.Duration
	heardAt time.Time
	resumed time.Time     // the end of the latest silence
	highest time.Duration // timestamp
	gained  time.Duration // how much sooner than on time the latest frame came

	// The highest group so far. seqAt is zero if there is none.
	latest *Group
	seqAt  time.Time
	seq    media.Seq
	first  time.Duration
	came   time.Time     // its first frame
	longer time.Duration // than usual that group really was, once it is whole
	fresh  bool          // no group has begun in this life

	// A new count began no earlier than the old one stopped. Nothing else tells it from
	// a late copy of another source's count.
	reached time.Time     // when the latest frame was due by this source's own time,
	lag     time.Duration // which edges saw so far behind another's
	leeway  time.Duration // see wire.Report
	over    bool          // the source has said that this count has stopped

	// The run of groups that have all been about equally late.
	lateSince time.Time
	lateBy    time.Duration // at the start of the run
	lastLate  time.Duration
	// Only its numbers show that it is late, so they count until then, even if its groups turn uneven.
	countUntil time.Time
	// forgiven is the drift allowed since the source fell behind. It is held against
	// its groups, but kept out of seqAt, so that it is gone once the source catches up.
	forgiven time.Duration

	early earlyStalls
}

const (
	lateForGood = timetable.LateForGood
	lateAt      = 300 * time.Millisecond
	paceSlack   = time.Second

	// An encoder's clock may run slower than ours by one part in stampDrift, and
	// uneven groups may average longer than their median by one in numberDrift.
	stampDrift  = 1000
	numberDrift = 50
	// A larger step between frames is a broken timestamp, not the passing of time.
	maxFrameStep = 10 * time.Second
	// Shorter groups are single frames of sound, whose numbers pause when muted.
	minNumberPeriod = 250 * time.Millisecond
	// Numbers further apart than this say nothing about one another's age.
	maxNumberStep = 1000
	maxReplay     = 30
)

// CountOver takes the word of a source that is leaving: its next connection counts afresh.
func (k *Track) CountOver() { k.clock.over = k.clock.latest != nil }

func (c *clock) newLife() { c.stampAt, c.fresh, c.lateSince = time.Time{}, true, time.Time{} }

func (c *clock) frame(now time.Time, stamp time.Duration) {
	if c.stampAt.IsZero() {
		c.stampAt, c.stamp, c.highest = now, stamp, stamp
	}
	if !c.heardAt.IsZero() {
		c.stampAt = c.stampAt.Add(min(now.Sub(c.heardAt), time.Minute) / stampDrift)
	}
	if now.Sub(c.heardAt) > paceSlack/2 {
		c.resumed = now
	}
	c.heardAt, c.highest = now, max(c.highest, stamp)
	if c.gained = c.byStamp(stamp).Sub(now); c.gained > 0 {
		c.stampAt, c.stamp = now, stamp
	}
}

func (c *clock) byStamp(stamp time.Duration) time.Time { return c.stampAt.Add(stamp - c.stamp) }

// onTime is the timestamp of a frame that arrives now and is not late.
func (c *clock) onTime(now time.Time) time.Duration { return c.stamp + now.Sub(c.stampAt) }

// byNumber reports false if the numbers don't tell.
func (c *clock) byNumber(g *Group, k *cadence) (time.Time, bool) {
	steps := int64(g.seq - c.seq)
	if c.seqAt.IsZero() || !k.steady && !c.heardAt.Before(c.countUntil) || k.frames < 2 || k.period < minNumberPeriod || steps > maxNumberStep || steps < -maxReplay {
		return time.Time{}, false
	}
	since, ran := time.Duration(steps)*k.period, g.first-c.first
	if steps > 0 {
		since += since/stampDrift + time.Duration(steps)*k.drift()
		since += c.longer
		// Groups may be as long as the longest, as far as their timestamps bear that out.
		most := time.Duration(steps) * k.longest()
		if !c.fresh {
			most = min(most, ran)
		}
		since = max(since, most)
	}
	// Times of capture know better, unless they have jumped.
	if g.captured && !g.restarts && !c.fresh && (steps < 0 || ran-since <= k.period*3/4) {
		since = max(since, c.passed(g, since, ran))
	}
	return c.seqAt.Add(since), true
}

// passed returns how much of the time that timestamps ran since the highest group counts, if the numbers say less. A source that is
// late and no faster than its numbers has either leapt, or caught up during a still picture. Freshness wins: only what was waited for counts.
func (c *clock) passed(g *Group, byNumbers, ran time.Duration) time.Duration {
	waited := g.arrived.Sub(c.came)
	if g.seq > c.seq && c.lastLate >= lateAt && waited > byNumbers-lateAt/2 && waited < ran-lateAt {
		return waited
	}
	return ran
}

// begin takes a group's first frame, and returns when the group was born.
func (c *clock) begin(now time.Time, g *Group, k *cadence) time.Time {
	recounts := c.over || timetable.Young(g.seq, k.period) && c.seq > g.seq+1
	c.over = false
	if c.fresh && (recounts || min(g.seq, c.seq) <= 1 || c.seq > g.seq+maxReplay) {
		c.seqAt = time.Time{} // the new life counts afresh, or the old count had barely begun
	}
	if c.fresh && now.Sub(c.heardAt) > lateForGood {
		c.seqAt, c.leeway = time.Time{}, 0 // it was away for longer than a late source has to wait
	}
	newest := c.seqAt.IsZero() || c.fresh || g.seq > c.seq
	born := now
	if g.frames > 0 {
		c.frame(now, g.first)
		born = c.byStamp(g.first)
	}
	at, counted := c.byNumber(g, k)
	if g.counted = counted; counted && at.Before(born) {
		born, g.numbered = at, true
	} else if back := min(at.Sub(born), now.Sub(born)); counted && back > lateAt && c.steppedBack(g, k) {
		c.stampAt, born = c.stampAt.Add(back), born.Add(back)
	}
	if !newest {
		return born
	}
	if !c.lateSince.IsZero() && now.Sub(c.lateSince) >= lateForGood && now.Sub(born) < c.lastLate+k.period+paceSlack {
		c.stampAt, c.stamp, c.lateSince, c.leeway, c.early.owed, born = now, g.first, time.Time{}, 0, 0, now
		c.gained = edgeSlack // it may have waited for a batch, whose later frames are then no jump ahead
	}
	if g.numbered && g.seq > c.seq {
		c.forgiven += time.Duration(g.seq-c.seq) * (k.drift() + k.period/stampDrift)
	}
	if recounts {
		c.leeway = max(born.Sub(c.reached)+c.lag, time.Millisecond)
	} else if g.seq > c.seq+maxNumberStep {
		c.leeway = 0
	}
	if c.seqAt.IsZero() {
		c.early = earlyStalls{seq: g.seq, born: born}
	}
	c.seq, c.seqAt, c.reached, c.first, c.longer, c.fresh = g.seq, born, born, g.first, 0, false
	c.latest, c.came = g, now
	return born
}

// steppedBack reports whether the group before g had all its frames, in far less than the usual time by their timestamps.
// When groups get shorter, the usual number of frames may follow before the period does.
func (c *clock) steppedBack(g *Group, k *cadence) bool {
	last := k.turns.last
	return k.steady && !c.fresh && g.seq == c.seq+1 && last.seq == c.seq && last.frames >= k.frames && g.first-c.first < min(k.period, k.step*time.Duration(last.frames))-lateAt
}

// advance takes a later frame of a group. It goes by their count, as a stall stretches arrival times.
func (c *clock) advance(g *Group, k *cadence) {
	if g.seq == c.seq && g.frames <= k.frames {
		c.reached = g.born.Add(k.period * time.Duration(g.frames-1) / time.Duration(k.frames))
	}
}

// pace takes the lateness of a group's last frame, since its first may have waited
// for a batch, and the time from which its frames came without a break.
func (c *clock) pace(since time.Time, late time.Duration) {
	switch {
	case late < lateAt:
		c.lateSince = time.Time{}
	case c.lateSince.IsZero() || (late-c.lateBy).Abs() > paceSlack || (late-c.lastLate).Abs() > paceSlack/2:
		c.lateSince, c.lateBy = since, late
	}
	c.lastLate = late
}

// finish returns a whole group's birth, which later frames may have moved earlier.
func (c *clock) finish(now time.Time, g *Group, k *cadence) time.Time {
	born := g.born
	// A jump in the timestamps after the group says nothing about it.
	if at := c.byStamp(g.first); g.frames > 0 && !c.stampAt.IsZero() && at.Before(born) && (g.seq == c.seq || c.follows(g, k)) {
		born = at
	}
	own := born
	if born = c.early.date(now, g, born, k); g.seq == c.seq {
		c.longer = k.excess(g)
		switch { // an estimate that errs must not make later groups late
		case g.burst.undated():
		case k.steady:
			c.seqAt, c.early = born, earlyStalls{seq: g.seq, born: born}
		default:
			c.seqAt = own
		}
		c.pace(now.Add(-min(g.last-g.first, now.Sub(c.resumed))), now.Sub(born)-(g.last-g.first))
		if !g.numbered || c.lastLate < lateAt || g.frames < k.frames*9/10 { // fewer frames explain a longer group
			c.countUntil = time.Time{}
		} else if k.steady {
			c.countUntil = now.Add(lateForGood)
		}
	}
	if g.numbered {
		born = born.Add(-c.forgiven)
	}
	if g.seq == c.seq && c.lastLate < lateAt {
		c.forgiven = 0
	}
	return born
}

// follows reports whether the highest group's timestamp is about where g's leads.
func (c *clock) follows(g *Group, k *cadence) bool {
	return g.seq < c.seq && c.first-g.first <= time.Duration(min(c.seq-g.seq, maxNumberStep))*max(k.period, g.length())+maxFrameStep
}
