package splice

import (
	"hash/crc32"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/format/wire"
)

const (
	detourEvery   = 400 * time.Millisecond
	detourRounds  = 6
	maxCandidates = 16

	// The witness is chosen between one and two of these after a change of routes,
	// so that the searches of many tracks neither coincide nor hold up a failover.
	witnessAfter = 500 * time.Millisecond
	// witnessAllowance replaces gapAllowance when the witness is silent too.
	witnessAllowance = 35 * time.Millisecond
	// witnessExtraHops bounds what a witness costs the mesh.
	witnessExtraHops = 2
)

// replanned takes note that other paths may now be the right ones to try.
func (s *Splicer) replanned(now time.Time) {
	f := &s.failover
	if f.rounds = 0; f.stuck() {
		f.detourAt = now
	}
	if f.witnessAt.IsZero() {
		f.witnessAt = now.Add(witnessAfter + time.Duration(crc32.ChecksumIEEE([]byte(s.path)))%witnessAfter)
	}
}

// otherPath reports whether c is a working way to the active source, besides the active one.
func (s *Splicer) otherPath(c *candidate) bool {
	return c != s.active && c.source == s.active.source && c.sound()
}

// witnessOverdue reports whether another path has no word of the next group's end either.
func (s *Splicer) witnessOverdue(now time.Time) bool {
	return s.edge.steady && slices.ContainsFunc(s.candidates, func(c *candidate) bool {
		born, known := s.began(c, nil)
		return s.otherPath(c) && known && !c.finished(s.output.next) && s.passed(now, s.dueBy(c, born).Add(witnessAllowance))
	})
}

// keepWitness watches a second path to the active source, unless the plan has one.
func (s *Splicer) keepWitness(now time.Time) {
	f, active := &s.failover, s.active
	if f.witness != nil && f.witness.report.State == wire.Broken {
		f.witness = nil
		s.replanned(now)
	}
	if f.witnessAt.IsZero() || now.Before(f.witnessAt) {
		return
	}
	f.witness, f.witnessAt = nil, time.Time{}
	if len(active.route.Hops) == 1 || slices.ContainsFunc(s.candidates, func(c *candidate) bool {
		return c != active && c.role == planned && c.source == active.source
	}) {
		return
	}
	if r, ok := s.channel.Detour(active.route, []route.Route{active.route}); ok && len(r.Hops) <= len(active.route.Hops)+witnessExtraHops {
		if f.witness = s.find(r); f.witness == nil {
			f.witness = s.addDetour(now, r)
		}
		f.witness.role = detour
	}
}

func (s *Splicer) addDetour(now time.Time, r route.Route) *candidate {
	d := s.newCandidate(now, r)
	d.role = detour
	s.candidates = append(s.candidates, d)
	s.observe(now, d)
	return d
}

// hurried reports whether there is no time left to try paths one by one: a round of detours
// has failed too, or the group is overdue and a standby has failed to bring it.
func (s *Splicer) hurried(now time.Time) bool {
	f := &s.failover
	return f.rounds > 1 || !s.isState && now.Sub(f.since) > answerWithin && s.overdue(now, s.active, s.awaited(s.active))
}

// tryDetours adds paths that avoid the failed ones. Their links may well still
// pass heartbeats, so routing will not do this for us.
func (s *Splicer) tryDetours(now time.Time) (added bool) {
	f := &s.failover
	if f.rounds >= detourRounds || now.Before(f.detourAt) {
		return false
	}
	f.detourAt = now.Add(detourEvery)
	tried := map[sourceID]bool{}
	for _, c := range s.candidates {
		reachable := c.usable() || c.report.State == wire.Broken || c.returned && c.aligned()
		if c.role != planned || tried[c.source] || !reachable || len(s.candidates) >= maxCandidates {
			continue
		}
		tried[c.source] = true
		r, found := s.findDetour(c)
		if found && (s.active != nil && !s.active.usable() || s.host.takeDetour(now)) {
			s.addDetour(now, r)
			added = true
		}
	}
	if added {
		f.rounds++
	}
	if s.hurried(now) {
		f.detourAt = now.Add(detourEvery / 2)
	}
	return added
}

// findDetour returns a path to c's source that has not been tried. Another
// source's silence is taken to be its own in one round, and its path's in the next.
func (s *Splicer) findDetour(c *candidate) (route.Route, bool) {
	var own, all []route.Route
	for _, failed := range s.candidates {
		if all = append(all, failed.route); failed.source == c.source {
			own = append(own, failed.route)
		}
	}
	if s.failover.rounds%2 == 0 {
		all = own
	}
	return s.channel.Detour(c.route, all)
}
