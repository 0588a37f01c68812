package splice

import (
	"cmp"
	"maps"
	"math"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/core/dating"
)

// A source that has failed must be on time for as long as its penalty before it is tried again. Each failure
// multiplies the penalty, and it decays, as in BGP's damping of flaps. See journal/one-penalty.md.
const (
	leastPenalty, mostPenalty = 6 * time.Second, 5 * time.Minute
	halfLife                  = 10 * time.Minute
	// forgotten: a penalty that has decayed to this counts no more.
	forgotten = time.Second
	// A stall that follows another weighs more. It costs viewers more than a crash, and routing damps only sources that disconnect.
	failureWeight, relapseWeight = 2.5, 24
	// outageAfter: a source that was this late has had an outage, and no brief stall.
	outageAfter = 2 * workingSlack
)

// penalty is what is remembered of failures.
type penalty struct {
	length  time.Duration
	at      time.Time // of the latest
	stalled bool
	// needless: the stall turned out to be a false alarm. asOutage is the length if this one turns out to be an outage, after such a stall.
	needless bool
	asOutage time.Duration
	queued   string // the key of the route that failed then, if its frames were waiting at a link
}

func (p penalty) left(now time.Time) time.Duration {
	return time.Duration(float64(p.length) * decay(now.Sub(p.at)))
}

func (p penalty) times(weight float64, now time.Time) time.Duration {
	return min(max(time.Duration(weight*float64(p.left(now))), leastPenalty), mostPenalty)
}

// decay returns the share of a memory that is left after some time.
func decay(after time.Duration) float64 { return math.Exp2(-after.Seconds() / halfLife.Seconds()) }

// culprit is a source, or only one path to it.
type culprit struct {
	source dating.SourceID
	path   string
}

// key survives the candidate, which goes when its route is withdrawn.
func (c *candidate) key() string { return c.route.Source + "\x00" + strings.Join(c.route.Hops, "\x00") }

// beside returns what answers for c, when the choice is between it and another route. A lost path that costs viewers no change
// of source is not held against that source. Other edges have not lost it, and a viewer who moves would get another source at each.
func (c *candidate) beside(other *candidate) culprit {
	if c.Source == other.Source {
		return culprit{c.Source, c.key()}
	}
	return culprit{source: c.Source}
}

// penalty returns what is held against a change to c.
func (s *Splicer) penalty(c *candidate) penalty { return s.failback.penalties[c.beside(s.active)] }

// blame records that c has failed, and that viewers go on with another route.
func (f *failback) blame(now time.Time, c, instead *candidate, stalled bool) {
	if f.penalties == nil {
		f.penalties = map[culprit]penalty{}
	}
	maps.DeleteFunc(f.penalties, func(_ culprit, old penalty) bool { return old.left(now) < forgotten })
	past := f.penalties[c.beside(instead)]
	p := penalty{length: past.times(failureWeight, now), at: now, stalled: stalled}
	if stalled && past.stalled {
		if past.needless {
			p.asOutage = p.length
		}
		p.length = past.times(relapseWeight, now)
	}
	if c.queues() {
		p.queued = c.key()
	}
	f.penalties[c.beside(instead)], c.healthySince = p, time.Time{}
}

// weigh takes how late a source that was left for a stall has turned out to be. An outage is no relapse of a false alarm.
func (f *failback) weigh(source dating.SourceID, late time.Duration) {
	who := culprit{source: source}
	if p, ok := f.penalties[who]; ok {
		if p.needless = late < longestWait; late > outageAfter {
			p.length = cmp.Or(p.asOutage, p.length)
		}
		f.penalties[who] = p
	}
}
