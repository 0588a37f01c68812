package sim

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/check/drill/scenario"
)

// shadow is how long after a fault a viewer may still be feeling it.
const shadow = 6 * time.Second

// Crowded returns a harder draft on the same stage as Random's. Rare failures need
// several events within a few ms of each other, of a group's end or of a relay's
// timer, so it aims every fault, undoing and join at such a moment.
func Crowded(seed uint64) *scenario.Scenario {
	g := stage(seed)
	c := &crowd{generator: g, moments: []time.Duration{g.between(pick(g, time.Second, 10*time.Second), 14*time.Second)}}
	// A few kinds of fault, so that each meets itself and the others on both sources.
	kindOf := func(f scenario.Fault) string { return Kind(f) + f.Name }
	kinds := make([]string, 2+g.IntN(3))
	for i := range kinds {
		kinds[i] = kindOf(g.fault())
	}
	for range pick(g, 2, 3, 3, 4, 4, 5, 6) {
		at, f := c.moment(0), g.fault()
		for !slices.Contains(kinds, kindOf(f)) {
			f = g.fault()
		}
		switch {
		case f.For.Max == 0:
		case g.IntN(2) == 0:
			f.For = exactly(c.moment(at+50*time.Millisecond) - at)
		default:
			c.moments = append(c.moments, at+f.For.Max)
		}
		g.strike(at, f)
	}
	for _, name := range g.top.Relays {
		if g.IntN(3) == 0 && !slices.ContainsFunc(g.draft.Viewers, func(v scenario.Viewers) bool { return v.At[0] == name }) {
			g.watch(name, c.moment(0))
		}
	}
	return g.draft
}

// crowd chooses the times of a scenario's events.
type crowd struct {
	*generator
	moments []time.Duration // of the events so far
}

// moment returns a time near an earlier event, or a wait after it, and not before earliest.
func (c *crowd) moment(earliest time.Duration) time.Duration {
	const ms = time.Millisecond
	g, period := c.generator, c.channel.Group
	at := max(pick(g, c.moments...), earliest)
	// The waits are those of the promises, and so of a relay's timers.
	at += pick(g, 0, 0, 0, 0, time.Second, period, 2*period, countsAfter, shadow, g.between(0, shadow), pick(g, 0, lateForGood))
	if g.IntN(2) == 0 {
		end := pick(g, c.channel.Sources...).Skew.Max
		end += (at - end + period - 1).Truncate(period)
		at = end + g.between(-c.frameTime(2), c.frameTime(1))
	} else {
		at += pick(g, 0, g.between(-60*ms, 60*ms), g.between(0, 500*ms))
	}
	at = max(at, earliest, slices.Min(c.moments))
	c.moments = append(c.moments, at)
	return at
}
