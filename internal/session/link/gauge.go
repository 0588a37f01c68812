package link

import (
	"math"
	"sync"
	"time"
)

// What a lane has written can't be taken back or overtaken, and the sockets, routers and proxies of
// a narrow path may hold seconds of it. So a lane puts a Probe after some writes, the peer says how long
// that waited, and on a link that has been slow for a while the lane writes only a little ahead.
const (
	probeEvery = 100 * time.Millisecond
	// probeNoise is the wait that says nothing of a link's rate.
	probeNoise = 3 * time.Millisecond
	// The peer takes what heartbeats need off a probe's wait, but on a narrow line they wait behind the frames too, and
	// small writes would seem to cross at once. So up to heartbeatWaits is put back. More may be a path that has become longer.
	heartbeatWaits = 30 * time.Millisecond

	// A lane may be ahead by what the link carries in this time and two round trips, of which one is for a lost packet.
	aheadBy = 150 * time.Millisecond
	// That takes several writes, so that the answer to one makes room while the others cross.
	writesAhead = 4
	// leastAhead is in bytes. A link that earns mostAhead has no limit.
	leastAhead, mostAhead = 8 << 10, 1 << 20
	unlimited             = math.MaxInt

	// The best measure counts, for one to two spells. Each has this much time and so many measures.
	spellTime, spellMeasures = time.Second, 8
	// gaugeLasts outlasts a source's stall, after which the backlog comes.
	gaugeLasts = 30 * time.Second
	// deliverySpan is long enough that a lane's rate doesn't depend on how its reader was scheduled.
	deliverySpan = 500 * time.Millisecond
	// pausedGap between a peer's heartbeats, by its own clock, means that it has missed one.
	pausedGap = 2*ticksPerHeartbeat*tickInterval - 10*time.Millisecond
)

// A gauge knows how many bytes each lane of a link may have on their way.
type gauge struct {
	mu           sync.Mutex
	best, before int // in this spell and the last
	measures     int // in this one
	began, last  time.Duration
	beat         time.Duration // the peer's clock in its latest heartbeat
}

// limit returns those bytes, or unlimited.
func (g *gauge) limit(now time.Duration) int {
	g.mu.Lock()
	defer g.mu.Unlock()
	if best := max(g.best, g.before); best < mostAhead && g.known(now) {
		return max(best, leastAhead)
	}
	return unlimited
}

func (g *gauge) known(now time.Duration) bool { return g.measures > 0 && now-g.last < gaugeLasts }

// note takes a limit that the link has been seen to earn.
func (g *gauge) note(now time.Duration, bytes int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case !g.known(now):
		g.before, g.best, g.measures, g.began = mostAhead, 0, 0, now
	case g.measures >= spellMeasures && now-g.began >= spellTime:
		g.before, g.best, g.measures, g.began = g.best, 0, 0, now
	}
	g.best, g.measures, g.last = max(g.best, bytes), g.measures+1, now
}

// heartbeat takes a reading of the peer's clock. If the peer has been paused, the measures are forgotten: probes wait
// for such a peer however wide the link is, and it can take no more than the limit each time that it runs.
func (g *gauge) heartbeat(reading time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if reading-g.beat >= pausedGap {
		g.measures = 0
	}
	g.beat = reading
}

// An account is what one lane has written of feeds, and what of that is known to have arrived.
type account struct {
	gauge *gauge

	written    int64
	latest     probe
	unanswered []probe
	from       probe   // the answered one that rate will next be measured from, at its arrival
	rate       float64 // of arrival, in bytes a second
}

type probe struct {
	at      time.Duration
	written int64 // until then
	size    int   // of the write that it ends
}

// room returns how many more bytes may be written. The oldest write doesn't count,
// or the link would be idle for a round trip after every large frame.
func (a *account) room(limit int) int {
	crossing := a.latest
	if len(a.unanswered) > 0 {
		crossing = a.unanswered[0]
	}
	return limit - int(min(a.written-crossing.written, int64(limit)))
}

// wrote books a write, which may be empty, and reports whether a Probe must end it.
func (a *account) wrote(now time.Duration, size, limit int) bool {
	a.written += int64(size)
	due := size >= worthWriting && now-a.latest.at >= probeEvery || a.written-a.latest.written >= int64(limit/writesAhead)
	if !due {
		return false
	}
	a.latest = probe{now, a.written, size}
	a.unanswered = append(a.unanswered, a.latest)
	return true
}

// answered takes the wait of the oldest Probe and the link's least round trip, and reports false if there is no such Probe.
func (a *account) answered(now, wait, leastRoundTrip time.Duration) bool {
	if len(a.unanswered) == 0 {
		return false
	}
	p := a.unanswered[0]
	a.unanswered = a.unanswered[1:]
	wait = min(max(wait, 0), now-p.at)
	roundTrip := now - p.at - wait
	p.at += wait
	if span := p.at - a.from.at; span >= deliverySpan {
		a.rate, a.from = float64(p.written-a.from.written)/span.Seconds(), p
	}
	// The link is at least as fast as the lane has delivered, and as this write crossed. A small one crosses any link at once.
	rate := a.rate
	if p.size >= worthWriting {
		wait += min(max(roundTrip-leastRoundTrip, 0), heartbeatWaits)
		rate = max(rate, float64(p.size)/max(wait-probeNoise, time.Microsecond).Seconds())
	}
	a.gauge.note(now, int(min(rate*(aheadBy+2*roundTrip).Seconds(), mostAhead)))
	return true
}
