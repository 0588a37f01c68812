package admit

import (
	"context"
	"time"

	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/core/valve"
)

const (
	// A relay with no crowd looks for one every restingTick.
	restingTick = 200 * time.Millisecond
	tightFor    = 30 * time.Second // see Gate.Tight
	// A pause of longPause has brought the relay's links down, so it has no groups to send just after.
	longPause = 1500 * time.Millisecond
)

// regulator runs a Gate's valve: deliveries measures for it, and door and hush apply it.
type regulator struct {
	*Gate
	valve          *valve.Valve
	last, queuedAt time.Time
	askers         float64 // about how many HLS players and callers there have lately been
}

// regulate runs the valve, until ctx ends.
func (g *Gate) regulate(ctx context.Context) {
	r := &regulator{Gate: g, valve: valve.New(g.cores), last: time.Now()}
	g.deliveries.shortest = time.Hour
	g.hush.served.Store(ranks)
	var tick func()
	tick = func() {
		if ctx.Err() == nil {
			time.AfterFunc(r.tick(time.Now()), tick)
		}
	}
	time.AfterFunc(restingTick, tick)
}

// tick returns the time until the next.
func (r *regulator) tick(now time.Time) time.Duration {
	d, v, took, asked := &r.deliveries, r.valve, now.Sub(r.last), float64(r.asked.Swap(0))
	// Each asks about once a second. After a collapse they are still there for a minute or so.
	r.last, r.askers = now, max(r.askers*max(1-took.Minutes(), 0), r.askers*max(1-took.Seconds(), 0)+asked)
	crowded := float64(r.lately())+r.askers >= crowd
	if crowded && took > longPause {
		v.Woke(now)
		r.hush.follow(v, now) // before anything slower
		r.fed.Store(false)
	}
	d.review(v, took, now)
	v.Tick(valve.Reading{Crowded: crowded, Following: len(d.followed) > 0 || asked > 0, Fed: r.fed.Swap(false), Begun: int(r.begun.Swap(0)), Returning: int(r.returning.Swap(0))}, now)
	r.door.follow(v)
	r.hush.follow(v, now)
	r.delay.Store(int64(v.Delay()))
	r.state.Store(uint32(lengthOf(v)))
	if d.ping(v.Witnesses(now), now); d.waits(now) {
		if s := r.holders.bystander(); s != nil {
			d.pingOne(s, now)
		}
	}
	if r.queue.Store(int64(v.Queue())); v.State() == valve.Jammed || v.Queue() > 0 {
		r.queuedAt = now
	}
	r.tight.Store(now.Sub(r.queuedAt) < tightFor)
	if crowded || v.Limiting() {
		return valve.TickEvery
	}
	return restingTick
}

func lengthOf(v *valve.Valve) room.Queue {
	switch {
	case v.State() == valve.Jammed:
		return room.LongQueue
	case v.State() == valve.Queued:
		return room.ShortQueue
	case v.Forming():
		return room.FormingQueue
	}
	return room.NoQueue
}
