package sim

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/port"
	"github.com/hitless/hitless/internal/route"
	"github.com/hitless/hitless/internal/sim/routing"
	"github.com/hitless/hitless/internal/sim/simnet"
	"github.com/hitless/hitless/internal/status"
)

const (
	// settleTime outlasts damping, and a late source's wait to be called live.
	settleTime = 32 * time.Second
	// emptyTime outlasts what a relay keeps for a source that may be back.
	emptyTime = 24 * time.Second
)

// checkSettled lets the last fault play out. Then routes must be the shortest, every
// viewer who can be playing must be, and no frames may flow that nobody needs.
func (w *world) checkSettled() {
	spare := "unchecked"
	for range settleTime / time.Second {
		w.pass(time.Second)
		// The trial of a better route needs a second copy for a while, so look often.
		if spare != "" && w.Elapsed() > w.lastEvent+settleTime/2 {
			spare = w.spareFeed()
		}
	}
	if w.result.Breach != nil {
		return
	}
	if spare != "" && w.lasting == 0 {
		w.breach("bytes", "%s goes on carrying", spare)
	}
	if w.lasting == 0 {
		w.checkHoldings()
	}
	var live []routing.Source
	for _, s := range w.sources {
		if s.conn != nil {
			live = append(live, routing.Source{Host: s.host.Host, Channel: channel, Name: s.name, Cost: s.cost})
		}
	}
	for _, r := range w.relays {
		if !r.Working() {
			continue
		}
		if err := routing.Check(w.Net, r.Host, r.node.Routes.Routes(channel), live); err != nil {
			w.breach("P5 routes", "%v", err)
		}
		for _, v := range r.viewers {
			v.checkPlaying(r.node.Routes.Routes(channel))
		}
	}
}

// checkPlaying is for the sources that P2 leaves out, whose numbers differ.
func (v *viewer) checkPlaying(routes []route.Route) {
	if v.track == catalog || !slices.ContainsFunc(v.sources, func(s *source) bool {
		return v.Elapsed()-s.tracks[v.track].failedAt > settleTime/2 &&
			slices.ContainsFunc(routes, func(r route.Route) bool { return r.Source == s.name })
	}) || slices.ContainsFunc(v.Links, (*simnet.Link).Slow) {
		return
	}
	if v.last == nil || v.Elapsed()-v.last.at > v.period+time.Second || v.condition != port.Flowing || !v.relay.announced {
		v.failf("P4 no return", "it is %s, and announced is %v", conditionNames[v.condition], v.relay.announced)
	}
}

// checkHoldings fails if failovers have left feeds or groups behind. Each viewer
// accounts for a feed at each hop of its plan, each source for one of each track at its
// ingress, and each feed for a budget of groups.
func (w *world) checkHoldings() {
	feeds, needed, monitored, budget := 0, 0, 0, time.Duration(0)
	for _, r := range w.relays {
		if r.Working() {
			budget = max(budget, r.budget)
			monitored += r.node.Sources.Len() * len(trackNames)
			for _, planned := range r.node.Routes.Plan(channel) {
				needed += len(r.viewers) * len(planned.Hops)
			}
		}
	}
	for _, r := range w.relays {
		if !r.Working() {
			continue
		}
		for _, f := range r.node.Feeds.Feeds() {
			if feeds++; len(f.Copies()) > int(budget/w.period)+2 {
				w.breach("pinned state", "%v holds %d groups", f, len(f.Copies()))
			}
		}
	}
	// A route that has left the plan may stay active, while its successor's hold lasts.
	if feeds > 2*needed+monitored {
		w.breach("pinned state", "%d feeds are open, and the plans need %d", feeds, needed)
	}
}

// spareFeed names a feed that carries media but is no part of an active route.
func (w *world) spareFeed() string {
	var tracks []status.Track
	for _, r := range w.relays {
		if r.Working() {
			tracks = append(tracks, r.node.Tracks()...)
		}
	}
	for _, r := range w.relays {
		if !r.Working() {
			continue
		}
		for _, f := range r.node.Feeds.Feeds() {
			id, hops := f.Track(), f.Hops()
			needs := func(t status.Track) bool {
				return t.Track == id.Name && slices.ContainsFunc(t.Feeds, func(a status.Route) bool {
					return a.State == "active" && a.Source == id.Source && slices.Equal(a.Hops[max(len(a.Hops)-len(hops), 0):], hops)
				})
			}
			if f.Carrying() && len(hops) > 1 && id.Name != trackNames[catalog] && !slices.ContainsFunc(tracks, needs) {
				return f.String()
			}
		}
	}
	return ""
}

// checkEmptied takes the viewers and the sources away. Nothing may be left of them.
func (w *world) checkEmptied() {
	if w.result.Breach != nil {
		return
	}
	w.logf("> the viewers and the sources leave")
	for _, r := range w.relays {
		r.budget = 0
		r.unwatch()
	}
	for _, s := range w.sources {
		s.kill()
	}
	w.TickEvery *= 5 // nothing is urgent now
	w.Run(emptyTime)
	for _, r := range w.relays {
		if !r.Working() {
			continue
		}
		n := r.node
		if len(n.Feeds.Feeds())+len(n.Tracks())+n.Sources.Len()+n.Routes.Stats().Sources > 0 || r.announced {
			w.breach("pinned state", "%s still has feeds %v, tracks %v, routes %v; announced is %v",
				r.Name, n.Feeds.Feeds(), n.Tracks(), n.Routes.Routes(channel), r.announced)
		}
	}
}
