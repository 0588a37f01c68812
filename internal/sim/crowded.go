package sim

import (
	"slices"
	"strings"
	"time"
)

// Crowded returns a harder script on the same stage as Random's. Rare failures need
// several events within a few ms of each other, of a group's end or of a relay's
// timer, so it aims every fault, undoing and join at such a moment.
func Crowded(seed uint64) string {
	g := stage(seed)
	w, err := newWorld(g.script.String(), nil)
	if err != nil {
		panic(err) // the generator's own mistake
	}
	c := &crowd{generator: g, world: w, moments: []time.Duration{g.between(pick(g, time.Second, 10*time.Second), 14*time.Second)}}
	// A few kinds of fault, so that each meets itself and the others on both sources.
	kinds := make([]string, 2+g.IntN(3))
	for i := range kinds {
		kinds[i] = verbOf(g.fault())
	}
	for range pick(g, 2, 3, 3, 4, 4, 5, 6) {
		at, fault := c.moment(0), g.fault()
		for !slices.Contains(kinds, verbOf(fault)) {
			fault = g.fault()
		}
		fault, length, undone := strings.Cut(fault, " for ")
		if undone && g.IntN(2) == 0 {
			length = (c.moment(at+50*time.Millisecond) - at).String()
		} else if d, err := time.ParseDuration(length); err == nil {
			c.moments = append(c.moments, at+d)
		}
		g.line("%v %s%s", at, fault, only(undone, " for "+length))
	}
	for _, name := range g.top.Relays {
		if g.IntN(3) == 0 && !strings.Contains(g.script.String(), " watch "+name) {
			g.line("%v watch %s", c.moment(0), name)
		}
	}
	return g.script.String()
}

func verbOf(fault string) string { return strings.Fields(fault)[0] }

// crowd chooses the times of a script's events.
type crowd struct {
	*generator
	world   *world          // as the stage describes it
	moments []time.Duration // of the events so far
}

// moment returns a time near an earlier event, or a wait after it, and not before earliest.
func (c *crowd) moment(earliest time.Duration) time.Duration {
	const ms = time.Millisecond
	g, period := c.generator, c.world.period
	at := max(pick(g, c.moments...), earliest)
	// The waits are those of the promises, and so of a relay's timers.
	at += pick(g, 0, 0, 0, 0, time.Second, period, 2*period, countsAfter, shadow, g.between(0, shadow), pick(g, 0, lateForGood))
	if g.IntN(2) == 0 {
		end := pick(g, c.world.sources...).skew
		end += (at - end + period - 1).Truncate(period)
		at = end + g.between(-c.world.frameTime(2), c.world.frameTime(1))
	} else {
		at += pick(g, 0, g.between(-60*ms, 60*ms), g.between(0, 500*ms))
	}
	at = max(at, earliest, slices.Min(c.moments))
	c.moments = append(c.moments, at)
	return at
}
