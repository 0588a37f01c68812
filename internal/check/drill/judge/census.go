package judge

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/scenario"
)

// census is what the plan says of all viewers, on every machine.
type census struct {
	viewers int
	// watched holds, for each channel and relay, the times at which it has viewers.
	watched []map[int][]period
	// burst is what each relay sends for one group of each viewer's first channel.
	burst []int
	// joined is when the last viewer first joins.
	joined time.Duration
}

type period struct{ from, to time.Duration }

func takeCensus(p *plan.Plan) *census {
	c := &census{watched: make([]map[int][]period, len(p.Channels)), burst: make([]int, len(p.Relays))}
	for i := range c.watched {
		c.watched[i] = map[int][]period{}
	}
	for v := range p.EachViewer(plan.Shard{Count: 1}) {
		relay, first := v.Relays[0], v.Stays[0]
		c.viewers++
		c.joined = max(c.joined, first.From)
		c.burst[relay] += first.Channel.PeriodSize()
		for _, stay := range v.Stays {
			at := c.watched[stay.Channel.Index]
			at[relay] = unite(at[relay], period{stay.From, stay.To})
		}
	}
	return c
}

// unite adds a period to disjoint ones.
func unite(periods []period, p period) []period {
	periods = slices.DeleteFunc(periods, func(q period) bool {
		if q.from > p.to || p.from > q.to {
			return false
		}
		p = period{min(p.from, q.from), max(p.to, q.to)}
		return true
	})
	return append(periods, p)
}

func covers(periods []period, from, to time.Duration) bool {
	return slices.ContainsFunc(periods, func(p period) bool { return p.from <= from && to <= p.to })
}

// carried reports whether the mesh has had a viewer of the channel for long
// enough before t to hold a whole group.
func (c *census) carried(channel *plan.Channel, t time.Duration) bool {
	for _, periods := range c.watched[channel.Index] {
		if covers(periods, t-2*channel.Group, t) {
			return true
		}
	}
	return false
}

// hop is one source's data on one link.
type hop struct {
	source *plan.Source
	link   int
}

// tree returns what one copy of a channel crosses to reach the relays that
// watch it at t.
func (w *world) tree(c *plan.Channel, t time.Duration) map[hop]bool {
	hops := map[hop]bool{}
	for relay, periods := range w.census.watched[c.Index] {
		if s := w.best(c, c.Tracks[0], relay, t); s != nil && covers(periods, t, t) {
			for _, link := range w.working.at(t).path(w.ingress(s, t), relay) {
				hops[hop{s, link}] = true
			}
		}
	}
	return hops
}

// oneCopy returns the payload bytes that the watched channels need on their
// cheapest trees, from a time to the end.
func (w *world) oneCopy(from time.Duration) (bytes float64) {
	step := max((w.Duration-from)/32, time.Millisecond)
	for t := from + step/2; t < w.Duration; t += step {
		for _, c := range w.Channels {
			bytes += float64(len(w.tree(c, t))*c.PeriodSize()) * float64(step) / float64(c.Group)
		}
	}
	return bytes
}

// refetch is the time that the slowest link needs for the unfinished groups
// that a fault makes it carry.
type refetch struct {
	time time.Duration
	rate scenario.Rate
}

func (w *world) refetch(f *plan.Fault) refetch {
	r, known := w.refetches[f]
	if known || !slices.ContainsFunc(w.Links, func(l plan.Link) bool { return l.Rate > 0 }) {
		return r
	}
	bytes := make([]float64, len(w.Links))
	for _, c := range w.Channels {
		before := w.tree(c, f.At-1)
		for h := range w.tree(c, f.At) {
			if _, position := c.GroupAt(max(f.At-h.source.Skew, 0)); !before[h] {
				bytes[h.link] += position * float64(c.PeriodSize())
			}
		}
	}
	for i, l := range w.Links {
		if t := l.Rate.Time(int(bytes[i])); t > r.time {
			r = refetch{t, l.Rate}
		}
	}
	w.refetches[f] = r
	return r
}
