package splice

import (
	"slices"
	"time"
)

// joinTime covers the groups that a relay finds already whole when it begins to watch.
const joinTime = 2 * time.Second

// leadUnknown reports whether some source has yet to show how early it is. One that died,
// stalled or was cut off just before this relay began to watch never will, and still
// sets the live edge for witnessFor.
func (s *Splicer) leadUnknown(now time.Time) bool {
	e := &s.edge
	if now.Sub(e.since) > witnessFor+2*e.likelyPeriod() { // it may have stopped in the two groups that it needs to show it
		return false
	}
	for _, k := range e.clocks {
		// A source that was alone may yet turn out to have been late. One that is
		// behind now may have been so ever since its ingress first heard it.
		if k.steady && !k.misaligned {
			// Only a group that ends on time has a date that is more than an estimate.
			punctual := now.Sub(k.born) < 2*k.period+workingSlack && k.whole && k.progress.Sub(k.born) < k.period+maxSkew
			k.sighted = (k.sighted || punctual) && k.born.Sub(e.born(k.seq, k.born)) <= maxSkew+lagStep
		}
	}
	unsighted := func(name string) bool {
		return !slices.ContainsFunc(e.clocks, func(k *clock) bool { return k.sighted && !k.misaligned && k.source.name == name })
	}
	alone := true
	for _, c := range s.candidates {
		if unsighted(c.source.name) {
			return true
		}
		alone = alone && c.source == s.active.source
	}
	// Routing knows of no source that left before this relay started.
	young := now.Sub(s.host.Started) < witnessFor && (alone || now.Sub(e.since) < joinTime)
	return young || slices.ContainsFunc(s.host.Absent(s.path, now.Add(-witnessFor)), unsighted)
}
