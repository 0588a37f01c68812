package splice

import (
	"hash/crc32"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/dating"
	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/format/wire"
)

const (
	// A round of detours has this long to bring frames before the next, or half of it in a hurry.
	detourEvery = 400 * time.Millisecond
	// The rounds for each of a pair, and the planned routes, fit in maxCandidates.
	detourRounds  = 6
	maxCandidates = 16

	// The witness is chosen between one and two of these after a change of routes,
	// so that the searches of many tracks neither coincide nor hold up a failover.
	witnessAfter = 500 * time.Millisecond
	// witnessExtraHops bounds what a witness costs the mesh.
	witnessExtraHops = 2
)

// search is the look for other paths, which goes on while no route can be counted on.
type search struct {
	on     bool
	rounds int       // that have found a detour
	last   time.Time // of the latest round; zero if the next need not wait
}

// replanned takes note that other paths may now be the right ones to try.
func (s *Splicer) replanned(now time.Time) {
	f := &s.failover
	if f.search.rounds = 0; s.active == nil || !s.active.Report.Doubt {
		f.search.last = time.Time{} // behind a quiet link, routes change many times before any of them can work
	}
	if f.witnessAt.IsZero() {
		f.witnessAt = now.Add(witnessAfter + time.Duration(crc32.ChecksumIEEE([]byte(s.path)))%witnessAfter)
	}
}

// otherPath reports whether c is a working way to the active source, besides the active one.
func (s *Splicer) otherPath(c *candidate) bool {
	return c != s.active && c.Source == s.active.Source && c.healthy()
}

// crossesDrain reports whether a relay between this one and c's ingress is draining.
func (c *candidate) crossesDrain() bool {
	return c.splicer.channel.Drains(c.route.Hops[1:max(len(c.route.Hops)-1, 1)])
}

// lasting returns the route that takes the track if c wins it. That is c, unless it is a detour
// that is about to break while the planned path to its source has not. It then only lends groups.
func (s *Splicer) lasting(c *candidate) *candidate {
	if c.Role != dating.Detour || !c.crossesDrain() {
		return c
	}
	for _, planned := range s.candidates {
		if planned.Planned() && planned.Source == c.Source && planned.Usable() && !planned.Report.Doubt && !planned.crossesDrain() {
			return planned
		}
	}
	return c
}

// keepWitness watches a second path to the active source, unless the plan has one.
func (s *Splicer) keepWitness(now time.Time) {
	f, active := &s.failover, s.active
	if f.witness != nil && f.witness.Report.State == wire.Broken {
		f.witness = nil
		s.replanned(now)
	}
	if f.witnessAt.IsZero() || now.Before(f.witnessAt) {
		return
	}
	f.witness, f.witnessAt = nil, time.Time{}
	if len(active.route.Hops) == 1 || slices.ContainsFunc(s.candidates, func(c *candidate) bool {
		return c != active && c.Planned() && c.Source == active.Source
	}) {
		return
	}
	if r, ok := s.channel.Detour(active.route, []route.Route{active.route}); ok && len(r.Hops) <= len(active.route.Hops)+witnessExtraHops {
		if f.witness = s.find(r); f.witness == nil {
			f.witness = s.addDetour(now, r)
		}
		f.witness.Role = dating.Detour
	}
}

func (s *Splicer) addDetour(now time.Time, r route.Route) *candidate {
	d := s.newCandidate(now, r)
	d.Role = dating.Detour
	s.setCandidates(append(s.candidates, d))
	s.observe(now, d)
	return d
}

// hurried reports whether there is no time left to try paths one by one: a round of detours
// has failed too, or a standby has had its time and viewers are still waiting for the group.
func (s *Splicer) hurried(now time.Time) bool {
	f := &s.failover
	if f.search.rounds > 1 || s.isState {
		return f.search.rounds > 1
	}
	var due forecast
	s.bySchedule(now, s.active, &due)
	return now.Sub(f.since) > answerWithin && s.exceeds(now, due, slowAllowance) ||
		slices.ContainsFunc(s.candidates, func(c *candidate) bool { return c.hedged() && s.urgent(now) && s.late(now, c) })
}

// tryDetours adds paths that avoid the failed ones. Their links may well still
// pass heartbeats, so routing will not do this for us.
func (s *Splicer) tryDetours(now time.Time) (added bool) {
	search := &s.failover.search
	if search.rounds >= detourRounds || !s.passed(now, search.last.Add(detourEvery/2-1)) || !s.passed(now, search.last.Add(detourEvery-1)) && !s.hurried(now) {
		return false
	}
	search.on, search.last = true, now
	tried := map[dating.SourceID]bool{}
	for _, c := range s.candidates {
		reachable := c.Usable() || c.Report.State == wire.Broken || c.returned && c.Aligned()
		if !c.Planned() || tried[c.Source] || !reachable || len(s.candidates) >= maxCandidates && s.idleDetour(c.Source) == nil {
			continue
		}
		tried[c.Source] = true
		if s.mayLack(c) && !s.late(now, c) {
			continue // no path will bring the group
		}
		r, found := s.channel.Detour(c.route, s.shunned(now, c.Source))
		if found && s.mayOpen(now) {
			if len(s.candidates) >= maxCandidates {
				old := s.idleDetour(c.Source)
				old.Role, old.needed = dating.Retired, time.Time{} // it goes at the end of this step
			}
			s.addDetour(now, r)
			added = true
		}
	}
	if added {
		search.rounds++
	}
	return added
}

// idleDetour returns one that may make way for a detour to a source, or nil. Those to the only source may have taken every place before another came.
func (s *Splicer) idleDetour(source dating.SourceID) *candidate {
	own, others := 0, []*candidate(nil)
	for _, c := range s.candidates {
		if c.Source == source {
			own++
		} else if c.Role == dating.Detour && s.duty(c) == watching && c != s.failover.witness {
			others = append(others, c)
		}
	}
	if len(others) <= own {
		return nil
	}
	return others[0]
}

// mayOpen reports whether the ration allows a detour, and books it. A track that has lost its route needs none.
func (s *Splicer) mayOpen(now time.Time) bool {
	if s.active != nil && !s.active.Usable() {
		return true
	}
	limit := earlyDetours
	if s.active == nil || s.urgent(now) {
		limit = detoursAtOnce
	}
	allowed := s.host.takeDetour(now, limit)
	if allowed {
		s.failover.detours++
	}
	return allowed
}

// shunned returns the routes that a detour to a source should keep away from: those to it that have been
// tried, and those to other sources whose paths may be at fault.
func (s *Splicer) shunned(now time.Time, source dating.SourceID) (routes []route.Route) {
	for _, c := range s.candidates {
		if c.Source == source || s.pathSuspect(now, c) {
			routes = append(routes, c.route)
		}
	}
	return routes
}

// pathSuspect reports whether c's path, and not its source, may be what keeps the next group away.
func (s *Splicer) pathSuspect(now time.Time, c *candidate) bool {
	if _, finished := s.sourceFinished(c.Source); finished {
		return c.Want.Carry || s.late(now, c)
	}
	// Silence is taken to be the source's in one round, and the path's in the next.
	return s.failover.search.rounds%2 == 1 && (!s.mayLack(c) || s.late(now, c))
}
