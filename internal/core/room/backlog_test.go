package room_test

import (
	"math"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/room"
)

// burst sends at a share of the port's rate, to turns that all fell due at its start.
func (e *edge) burst(share float64, lasts time.Duration) {
	const step = 10 * time.Millisecond
	for due, bits := e.now, share*0.95e9*step.Seconds(); e.now.Sub(due) < lasts; e.now = e.now.Add(step) {
		e.Waited(e.now.Sub(due), due, e.now)
		e.Send(room.Write{Bits: bits, Work: room.Work(bits, 1), Began: e.now}, false)
	}
}

func TestHalfABurstShowsHowManyViewersMustLeave(t *testing.T) {
	for name, c := range map[string]struct {
		speed, withheld float64
		lasts           time.Duration
		excess          float64
	}{
		"a failover's long burst":       {1, 0, 1500 * time.Millisecond, 0},
		"stolen time that harms none":   {1, 0.5, 900 * time.Millisecond, 0},
		"a hiccup":                      {0.1, 0, 400 * time.Millisecond, 0},
		"a little slow":                 {0.8, 0, 600 * time.Millisecond, 0},
		"a little slow on a slow host":  {0.8, 0.5, 600 * time.Millisecond, 0},
		"slow, but in time":             {0.6, 0.5, 1200 * time.Millisecond, 0},
		"half the speed on a slow host": {0.5, 0.5, 600 * time.Millisecond, 0.82},
		"half the speed":                {0.5, 0, 600 * time.Millisecond, 0.82},
	} {
		e := newEdge(250)
		e.strainAfter(4*time.Second, c.withheld)
		if e.burst(c.speed, c.lasts); math.Abs(e.Excess(e.now)-c.excess) > 0.03 {
			t.Errorf("%s: the excess is %.2f, want %.2f", name, e.Excess(e.now), c.excess)
		}
		if left := e.Excess(e.now.Add(3 * time.Second)); left != 0 {
			t.Errorf("%s: it is still %.2f after a burst that was in time", name, left)
		}
	}
}

// Its viewers are then handed over, and not called away at once.
func TestStolenTimeCostsSeatsOnlyOnceSendsAreHeldUp(t *testing.T) {
	for _, c := range []struct {
		withheld, speed float64
		drops           int
		least, most     int // seats
	}{{0, 0.8, 0, 200, 270}, {0, 1, 3, 200, 270}, {0.6, 0.8, 0, 200, 270}, {0.6, 1, 3, 70, 140}} {
		e := newEdge(250)
		e.strainAfter(4*time.Second, c.withheld)
		e.burst(c.speed, 600*time.Millisecond)
		for range c.drops {
			e.now = e.now.Add(room.GlanceEvery)
			e.Glance(room.Glance{Dropped: true}, e.now)
		}
		if seats := e.Seats(e.now); seats < c.least || seats > c.most {
			t.Errorf("%+v: it has %d seats", c, seats)
		}
	}
}

func TestAnIdleMachinesWaitsForItsHostDoNotMakeItSlow(t *testing.T) {
	e := newEdge(0)
	e.now = e.now.Add(room.ReadEvery)
	e.Read(room.Reading{CPU: 20 * ms, Stolen: 3, Withheld: 3 * 0.02 / 2 / 8}, e.now)
	if e.seat(200); e.Seats(e.now) != newEdge(200).Seats(e.now) {
		t.Errorf("it has only %d seats", e.Seats(e.now))
	}
}

func (e *edge) overflow() {
	for range 3 {
		e.now = e.now.Add(room.GlanceEvery)
		e.Glance(room.Glance{Dropped: true}, e.now)
	}
}

func TestAMachineThatDropsPacketsIsRelievedOnceItFallsBehind(t *testing.T) {
	for _, c := range []struct {
		speed    float64
		lasts    time.Duration
		relieved bool
	}{{0.8, 900 * ms, true}, {0.8, 600 * ms, false}, {1, 900 * ms, false}} {
		e := newEdge(250)
		e.burst(c.speed, c.lasts)
		if e.overflow(); e.Excess(e.now) > 0 != c.relieved || e.TakesSpares(e.now) == c.relieved {
			t.Errorf("%+v: the excess is %.2f, and that it takes spares is %v", c, e.Excess(e.now), e.TakesSpares(e.now))
		}
	}
}

func TestOnlyALongQueueBeyondTheMachineCountsAsAnOverflow(t *testing.T) {
	for _, queue := range []room.Queue{room.NoQueue, room.ShortQueue, room.LongQueue} {
		e := newEdge(250)
		began := e.now
		for range 10 {
			e.now = e.now.Add(room.GlanceEvery)
			e.Glance(room.Glance{Queue: queue}, e.now)
		}
		if e.Overflowed(began) != (queue == room.LongQueue) || e.Braking(e.now) != (queue != room.NoQueue) {
			t.Errorf("with queue %d, an overflow is %v and braking %v", queue, e.Overflowed(began), e.Braking(e.now))
		}
	}
}
