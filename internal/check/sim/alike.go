package sim

import (
	"slices"
	"time"
)

// This file has the cases in which two worlds look alike to every relay, and need different
// answers. The record notes them for the judge. journal/age.md has the arguments.

const (
	// lateForGood is how long a late source takes to become the live edge, by P3.
	lateForGood = 20 * time.Second
	// countsAfter is how long a path or a source takes to count after it heals, by P2.
	countsAfter = 3 * time.Second
	// usualAfter is how many groups an ingress must see to know what length is usual. Until then only another source shows it.
	usualAfter = 3
)

// pacedAfter is how many groups a source without timestamps must send at full speed. Sooner than
// that, half speed looks like a source of longer groups that has finished catching up.
const pacedAfter = 4

// looksLate reports whether a source that is on time can't be told from a late copy of another,
// which restarted its count a little earlier and has lately been seen to send this track. It can
// be told if its ingress saw its old count go on after the other's new one had begun.
func (s *source) looksLate(t int) bool {
	const near = 5 * time.Minute
	k := &s.tracks[t]
	return s.offset != 0 && slices.ContainsFunc(s.sources, func(o *source) bool {
		for offset, until := range o.tracks[t].sentUntil {
			lead, began := s.frameTime((offset-s.offset)*s.frames), s.frameTime(-offset*s.frames)+o.shownSkew()
			overlapped := k.oldCountAt-began > 2*maxSkew && k.pulledAt < k.oldCountAt+s.period
			if o != s && offset != 0 && lead > 0 && lead <= near && !overlapped && s.Elapsed()-until < lateForGood+2*s.period+countsAfter {
				return true
			}
		}
		return false
	})
}

// noteRestart records what the ingress has seen of a count that is about to be replaced.
func (s *source) noteRestart() {
	for t := range s.tracks {
		k, now := &s.tracks[t], s.Elapsed()
		if k.oldCountAt = never; k.pulled && s.host.healthy() && now-max(k.pulledAt, k.failedAt) > pacedAfter*s.period {
			k.oldCountAt = now
		}
	}
}
