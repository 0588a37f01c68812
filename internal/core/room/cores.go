package room

import (
	"time"

	"github.com/hitless/hitless/internal/core/egress"
)

// ReadEvery is how often a Room should be given a Reading. It spans a burst of the usual groups.
const ReadEvery = egress.RelaxEvery

// slowCore is the work that a core is taken to do in a second until it has shown more. Cores
// of today do two or three times this, so a crowd that comes between two readings is safe.
const slowCore = 4e9

// Reading is what a relay has done since the last one.
type Reading struct {
	// CPU is the process's time, less the most that handshakes can have taken. Those pass, and a crowd that is
	// turned away for its own handshakes only comes back. They may have taken less, by up to Doubt.
	CPU, Doubt time.Duration
	// Stolen is the time that the cores waited for their host, for each second that they ran, and Withheld is that as a share of all their time.
	Stolen, Withheld float64
	// Forwarded is the bits that went to other relays.
	Forwarded float64
	// ToPlayers is those that went to HLS players. PlayersLoad is those of them that count as load, and any that would have but for an outage.
	ToPlayers, PlayersLoad float64
	Players                Players
}

// cores learns what work costs. It compares the CPU time with the work that was really
// done, so that second copies and joins, which pass, do not count as load.
type cores struct {
	count  float64
	readAt time.Time
	done   float64 // work, since then

	// These are smoothed over a few readings.
	busy    float64 // share of the cores
	covered float64 // the work a second that they did for that

	stolen, lastStolen float64 // the lower of the last two readings, and the last

	sprint sprint

	// forwarded is the lower of the last two rates, since a failover's burst is no load either.
	forwarded, lastForwarded float64
}

// Read takes a reading.
func (r *Room) Read(m Reading, now time.Time) {
	c := &r.cores
	span := now.Sub(c.readAt).Seconds()
	if span <= 0 {
		return
	}
	r.readPlayers(m, span)
	weight := min(span/(2*ReadEvery).Seconds(), 1)
	const usuallyStolen = 0.2 // the limits leave room for this
	c.stolen, c.lastStolen = max(min(c.lastStolen, m.Stolen)-usuallyStolen, 0), m.Stolen
	share := func(d time.Duration) float64 { return max(d.Seconds(), 0) * (1 + c.stolen) / span / c.count }
	// What is known of the cores stands, unless the reading rules it out.
	c.busy += weight * (min(max(c.use(c.done/span), share(m.CPU)), share(m.CPU+m.Doubt)) - c.busy)
	c.covered += weight * (c.done/span - c.covered)
	c.forwarded, c.lastForwarded = min(c.lastForwarded, m.Forwarded/span), m.Forwarded/span
	r.readCalm(c.readAt)
	c.readAt, c.done = now, 0
	c.sprint.best = [2]float64{0, c.sprint.best[0]}
	r.egress.Relax(now)
	r.stalled, r.sent = r.Stormed(now) && c.busy > slowedCores/leastReserve && r.sent/span < max(r.mean.bits, r.calm.bits)/3, 0
	waitBefore := r.usualWait
	_, r.usualWait = r.waits.read(now)
	r.readSlowing(m.Withheld, min(waitBefore, r.usualWait), span, now)
	r.readPackets(now)
	r.stale, r.pastBits = true, [2]float64{r.mean.bits, r.pastBits[0]}
	load := r.needs(asIs).bits
	r.lastingLoad, r.lastLoad = min(r.lastLoad, load), load
}

const (
	leastBusy = 0.02 // below this the clock's grain would decide
	luck      = 0.9  // the quickest of several spans is quicker than the whole
)

// rate is the work that the cores do in a second. Whatever else keeps them busy makes the
// readings too low, as a crowd that is joining does.
func (c *cores) rate() float64 {
	// Batches cost more for each bit than whole groups, and a burst leaves its acknowledgements for later.
	const lasting = 0.65
	return max(c.covered/max(c.busy, leastBusy), lasting*c.sprint.rate(), slowCore*c.count/(1+c.stolen))
}

// shown is the work that they have been seen to do in a second of a burst.
func (c *cores) shown() float64 { return max(c.covered/max(c.busy, leastBusy), luck*c.sprint.rate()) }

// burstRate is that which they are counted on for.
func (c *cores) burstRate() float64 { return max(c.rate(), c.shown()) }

// refetching is the work of the links' second copies, as a share of the viewers', who cause so much work a second.
// Links go first, in a burst too. So theirs is the time that the readings have beyond what a burst's speed explains.
func (c *cores) refetching(work float64) float64 {
	const repeated = 0.5 // of that time: a copy that comes in one piece costs no wake-ups or ticks
	use := c.use(work)
	if work == 0 || use >= 1 {
		return 0
	}
	// Some of it may be sources'. Each track has a viewer, so the links take in no more bits than are sent.
	return min(repeated*max(use*c.burstRate()/work-1, 0)/(1-use), forwardWork)
}

// behind reports whether the readings have yet to see much of so much work a second.
func (c *cores) behind(work float64) bool { return c.covered < 0.8*work }

// use is the share of the cores that would be busy with so much work a second.
func (c *cores) use(work float64) float64 { return max(c.busy+(work-c.covered)/c.rate(), 0) }

// sprint finds how fast the cores are at the least, from the writes that began and returned within
// one span. Unlike the readings, it needs only one burst.
type sprint struct {
	began time.Time
	work  float64
	best  [2]float64 // since the latest reading, and before it
}

func (s *sprint) add(work float64, began, now time.Time) {
	const span = 200 * time.Millisecond // twice the period in which a container's CPU is rationed
	if !began.Before(s.began) {
		s.work += work
	}
	if took := now.Sub(s.began); took >= span {
		s.best[0] = max(s.best[0], s.work/took.Seconds())
		s.began, s.work = now, 0
	}
}

func (s *sprint) rate() float64 { return max(s.best[0], s.best[1]) }
