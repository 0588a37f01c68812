package splice

import (
	"slices"
	"time"
)

// survey lists the sources whose lead is unknown. One that died, stalled or was cut
// off just before this relay began to watch still sets the live edge, for witnessFor.
func (s *Splicer) survey(now time.Time) {
	e := &s.edge
	if e.unsighted = e.unsighted[:0]; now.Sub(e.since) > witnessFor {
		return
	}
	for _, k := range e.clocks {
		k.sighted = k.sighted || k.period > 0 && (k.steady || e.steady) && !k.misaligned &&
			k.born.Sub(e.born(k.seq, k.born)) <= maxSkew+lagStep
	}
	e.unsighted = append(e.unsighted, s.host.Absent(s.path, now.Add(-witnessFor))...)
	alone := true
	for _, c := range s.candidates {
		e.unsighted = append(e.unsighted, c.source.name)
		alone = alone && c.source == s.active.source
	}
	if alone && now.Sub(s.host.Started) < witnessFor {
		e.unsighted = append(e.unsighted, "") // its partner may have left before this relay started
	}
	e.unsighted = slices.DeleteFunc(e.unsighted, func(name string) bool {
		return slices.ContainsFunc(e.clocks, func(k *clock) bool { return k.sighted && k.source.name == name })
	})
}

// doubt is how much earlier than born a group of c's may have begun, at a source
// whose lead is unknown. own is when it began at c's.
func (e *liveEdge) doubt(c *candidate, own, born time.Time) time.Duration {
	if !slices.ContainsFunc(e.unsighted, func(name string) bool { return name != c.source.name }) {
		return 0
	}
	return max(maxSkew-own.Sub(born), 0)
}
