package egress

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// A limit must have these odds over chance, as natural logs. A million to one is soon reached by
// a port that is overfull. A rate that is known is tested ten times a second for hours, and needs more.
const firstProof, laterProof = 14, 20

// outcome is whether one probe had one symptom.
type outcome struct {
	at     time.Time
	needs  float64
	failed bool
	first  bool // it may have failed only because it is Probe.First
}

// outcomes are sorted by what they needed of the port.
type outcomes []outcome

// sorted holds probes by what they needed of the port. It is reused, since there are ten fits a second.
type sorted struct {
	all []Probe
	// Whether those at the usual pace were late, and whether they lost packets.
	delays, losses outcomes
	// Whether those of the latest trial lost packets.
	tried outcomes
}

func (s *sorted) sort(probes []Probe, trialAt time.Time) {
	*s = sorted{append(s.all[:0], probes...), s.delays[:0], s.losses[:0], s.tried[:0]}
	slices.SortFunc(s.all, func(a, b Probe) int { return cmp.Compare(a.needs, b.needs) })
	for _, probe := range s.all {
		if !probe.inTrial && (probe.Late || probe.Timely) {
			s.delays = append(s.delays, outcome{probe.at, probe.needs, probe.Late, false})
		}
		if loss := (outcome{probe.at, probe.needs, probe.Lost, probe.First}); !probe.inTrial {
			s.losses = append(s.losses, loss)
		} else if !probe.at.Before(trialAt) {
			s.tried = append(s.tried, loss)
		}
	}
}

// needsBelow returns the most that any probe needed below a rate, or 0.
func (s *sorted) needsBelow(rate float64) (needs float64) {
	for _, probe := range s.all {
		if probe.needs < rate {
			needs = probe.needs
		}
	}
	return needs
}

// mostFail tells a queue, which delays nearly every send, by the shares that fail below and above a rate.
func mostFail(below, above float64) bool { return above >= 0.6+0.4*below }

// someFail tells a pace that is a little too high. Its queue forms only at the end of a long burst,
// and the pacer then rests, so most sends pass.
func someFail(below, above float64) bool { return above >= 0.2+2*below }

// moreFail tells a queue that overflows, which drops only the excess.
func moreFail(below, above float64) bool { return above >= 0.05+2*below || mostFail(below, above) }

func (o outcomes) failures() (n float64) {
	for _, one := range o {
		if one.failed {
			n++
		}
	}
	return n
}

// beyond returns the outcomes above the rate that best parts those that fail by chance from
// those that clearly fail more. It returns none if no rate does, or if one hiccup could be the cause.
func (o outcomes) beyond(proof float64, clearly func(below, above float64) bool) outcomes {
	all, failed, failedBelow := float64(len(o)), o.failures(), 0.0
	best := o.byChance() + proof
	var worst outcomes
	for i, one := range o {
		if !one.failed {
			continue
		}
		below, above := float64(i), all-float64(i)
		if i > 0 && clearly(failedBelow/below, (failed-failedBelow)/above) {
			if fit := logLikelihood(failedBelow, below) + logLikelihood(failed-failedBelow, above); fit > best {
				best, worst = fit, o[i:]
			}
		}
		failedBelow++
	}
	if !worst.lasting() {
		return nil
	}
	return worst
}

// least returns what the first outcome needed, or 0.
func (o outcomes) least() float64 {
	if len(o) == 0 {
		return 0
	}
	return o[0].needs
}

// medianFailure returns what the middle one of the failures needed, or 0.
func (o outcomes) medianFailure() float64 {
	left := o.failures() / 2
	for _, one := range o {
		if one.failed {
			if left--; left <= 0 {
				return one.needs
			}
		}
	}
	return 0
}

// byChance is the log likelihood of the outcomes if what they needed of the port is no cause of them.
func (o outcomes) byChance() float64 {
	var firsts, failed float64
	for _, one := range o {
		if one.first {
			if firsts++; one.failed {
				failed++
			}
		}
	}
	return logLikelihood(failed, firsts) + logLikelihood(o.failures()-failed, float64(len(o))-firsts)
}

// logLikelihood is that of k failures in n tries, at the chance which explains them best.
func logLikelihood(k, n float64) float64 {
	if k == 0 || k == n {
		return 0
	}
	return k*math.Log(k/n) + (n-k)*math.Log(1-k/n)
}

// lasting reports whether the failures are spread over time. One hiccup fails many probes in
// a row, which are much alike in what they need.
func (o outcomes) lasting() bool {
	const hiccup = 100 * time.Millisecond
	var times []time.Time
	for _, one := range o {
		if one.failed {
			times = append(times, one.at)
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	return len(times) > 0 && times[len(times)*4/5].Sub(times[len(times)/5]) > hiccup
}

// passes returns the highest rate up to which probes, which are sorted, fare as well above
// known as below it. Some get through even a port that holds up most, so each witnesses in a row must.
func passes(probes []Probe, known float64) float64 {
	below, _ := slices.BinarySearchFunc(probes, known, func(probe Probe, rate float64) int { return cmp.Compare(probe.needs, rate) })
	// If known is too high, the probes just below it fail for that, and not by chance.
	usual := failedShare(probes[:below/2])
	probes = probes[below:]
	// Chance is allowed two standard deviations, but not a clear majority.
	allowed := min(usual+2*math.Sqrt(usual*(1-usual)/witnesses), 5.0/8)
	// One run that fails by chance would stand in the way for as long as it is kept, so the next few may clear it.
	fares := func() bool {
		const runs = 4
		return failedShare(probes[:witnesses]) <= allowed || len(probes) >= runs*witnesses && failedShare(probes[:runs*witnesses]) <= (usual+allowed)/2
	}
	for ; len(probes) >= witnesses && fares(); probes = probes[witnesses:] {
		// Large writes that begin together seem to need more than the pace, but their connections spread them out.
		middle := probes[witnesses/2]
		known = max(known, min(middle.needs, middle.pace))
	}
	return known
}

func failedShare(probes []Probe) (share float64) {
	for _, probe := range probes {
		if probe.Late || probe.Lost {
			share++
		}
	}
	return share / float64(max(len(probes), 1))
}
