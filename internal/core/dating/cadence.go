package dating

import (
	"cmp"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// cadence is the usual length of groups, and whether they keep to it.
type cadence struct {
	Period   time.Duration // 0 until a group has been finished
	Steady   bool
	Declared bool
}

// learnPeriod takes the track's cadence from a source that declares one, or else from one that
// is seen to keep to one, or else from any that has finished a group. The active source goes first.
func (e *Edge) learnPeriod(active *Clock) {
	e.discountSlowness()
	merit := func(k *Clock) int {
		switch {
		case k == nil || k.Period == 0 || k.misaligned:
			return 0
		case k.Declared:
			return 3
		case k.Steady:
			return 2
		default:
			return 1
		}
	}
	best := active
	for _, k := range e.clocks {
		if merit(k) > merit(best) {
			best = k
		}
	}
	if merit(best) > 0 {
		e.cadence, e.Unstamped = best.cadence, best.Unstamped && !best.Declared
	} else if active != nil && active.withdrawn && e.Period > 0 {
		e.cadence, e.Cover = cadence{}, 0
	}
}

// discountSlowness corrects a period by arrival times that shows only that its source has run
// slow. Sources cut their groups alike, so another's that is markedly shorter is the true one.
// A source that stopped some time ago is left alone: an error in the other's would grow with each group.
func (e *Edge) discountSlowness() {
	for _, k := range e.clocks {
		k.cadence = k.own
		if !k.Unstamped || k.Declared || e.Latest.Sub(k.progress) > 2*e.LikelyPeriod()+WorkingSlack {
			continue
		}
		for _, other := range e.clocks {
			if its := other.own; its.Steady && !other.misaligned && its.Period >= LongGroup && its.Period < k.Period-k.Period/10 {
				k.cadence = its
			}
		}
	}
}

// keptBy reports whether k keeps the track's cadence. A period far shorter than
// timestamps show was learnt from groups that were cut short.
func (e *Edge) keptBy(k *Clock) bool {
	return k.Steady && !e.offRate(k) && (k.Period >= e.Period-e.Period/10 || !e.Steady || e.Unstamped)
}

// offRate reports whether k's timestamps run at another rate than the track's, and so do its dates: sources cut their groups alike.
func (e *Edge) offRate(k *Clock) bool {
	slack := e.Period / 25
	if e.Declared {
		slack = e.Period / 100
	}
	return e.Steady && !e.Unstamped && !k.Unstamped && e.Period >= LongGroup && (k.Period-e.Period).Abs() > slack
}

// meanPeriod returns the mean length of groups in the longest run of them that has been watched.
func (e *Edge) meanPeriod() (mean time.Duration) {
	var most media.Seq
	for _, k := range e.clocks {
		if groups := media.Seq(e.Stride.Groups(k.First.Seq, k.Seq)); groups > most && !k.misaligned {
			most, mean = groups, k.Born.Sub(k.First.Born)/time.Duration(groups)
		}
	}
	return mean
}

// LikelyPeriod is the period, or a guess until the first group ends.
func (e *Edge) LikelyPeriod() time.Duration { return cmp.Or(e.Period, GuessedPeriod) }
