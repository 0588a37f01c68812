package drill

import (
	"context"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/proxy"
	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/check/drill/scenario"
)

// peakWindow is the time over which a link's peak rate is taken.
const peakWindow = 100 * time.Millisecond

// network is a proxy on each link of a plan, or on none if it links directly.
type network struct {
	links []*proxy.Link
}

// newNetwork's caller must close it, also after an error.
func newNetwork(ctx context.Context, p *plan.Plan, hosts []string) (*network, error) {
	n := new(network)
	if p.Mesh.Direct {
		return n, nil
	}
	for i, l := range p.Links {
		link, err := proxy.Listen(ctx, hosts[l.To], l.Line, p.Seed<<20+uint64(i))
		if err != nil {
			return n, err
		}
		n.links = append(n.links, link)
	}
	return n, nil
}

func (n *network) addrs() (addrs []string) {
	for _, l := range n.links {
		addrs = append(addrs, l.Addr())
	}
	return addrs
}

func (n *network) close() {
	for _, l := range n.links {
		l.Close()
	}
}

// apply strikes the links of a fault. On one machine that includes those that
// the scenario leaves to an outside hand, so that such a scenario can be rehearsed.
func (n *network) apply(f *plan.Fault, undo bool) {
	if n.links == nil {
		return
	}
	for _, way := range f.Links {
		l := n.links[way.Link]
		there, back := l.Forward, l.Reverse
		if way.Reverse {
			there, back = back, there
		}
		switch {
		case f.Do == scenario.Reset:
			if !undo {
				l.Reset()
			}
		case f.Do == scenario.Slow && undo:
			there.Slow(0, 0)
			back.Slow(0, 0)
		case f.Do == scenario.Slow:
			there.Slow(f.Rate, f.By)
			back.Slow(f.Rate, f.By)
		case f.Do == scenario.CutOneWay:
			there.Shut(undo)
		default:
			there.Shut(undo)
			back.Shut(undo)
		}
	}
}

func (n *network) carried(way plan.Way) int64 {
	if way.Reverse {
		return n.links[way.Link].Reverse.Bytes()
	}
	return n.links[way.Link].Forward.Bytes()
}

// countTraffic measures that of so many links, from the time when every viewer has settled in.
func countTraffic(ctx context.Context, p *plan.Plan, clock plan.Clock, links int, carried func(plan.Way) int64) (traffic record.Links) {
	for _, a := range p.Audiences {
		traffic.From = max(traffic.From, a.Join.Max+p.Channels[0].Group)
	}
	last, lastAt := map[plan.Way]int64{}, time.Duration(0)
	for t := traffic.From; t <= p.Duration && clock.Wait(ctx, t); t += peakWindow {
		now := clock.Now()
		for i := range links {
			for _, way := range []plan.Way{{Link: i}, {Link: i, Reverse: true}} {
				total := carried(way)
				added := total - last[way]
				last[way] = total
				if t == traffic.From {
					continue
				}
				traffic.Bytes += added
				if rate := float64(added) * 8 / max(now-lastAt, peakWindow).Seconds(); rate > traffic.Peak {
					traffic.Peak, traffic.PeakAt, traffic.PeakLink = rate, now, i
				}
			}
		}
		lastAt = now
	}
	return traffic
}
