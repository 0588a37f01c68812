package room

import (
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
}

// outcomes are sorted by what they needed of the port.
type outcomes []outcome

// symptoms returns whether probes, which are sorted, were late and whether they lost packets.
func symptoms(probes []Probe) (delays, losses outcomes) {
	for _, probe := range probes {
		if probe.Late || probe.Timely {
			delays = append(delays, outcome{probe.at, probe.needs, probe.Late})
		}
		losses = append(losses, outcome{probe.at, probe.needs, probe.Lost})
	}
	return delays, losses
}

// mostFail tells a queue, which delays nearly every send, by the shares that fail below and above a rate.
func mostFail(below, above float64) bool { return above >= 0.6+0.4*below }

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

// threshold returns the rate that best parts the outcomes into those that fail by chance and
// those that clearly fail more. It returns 0 if none does, or if one hiccup could be the cause.
func (o outcomes) threshold(proof float64, clearly func(below, above float64) bool) float64 {
	all, failed, failedBelow := float64(len(o)), o.failures(), 0.0
	best := logLikelihood(failed, all) + proof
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
		return 0
	}
	return worst[0].needs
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
	var failed, below float64
	for ; len(probes) > 0 && probes[0].needs <= known; probes = probes[1:] {
		if below++; probes[0].Late || probes[0].Lost {
			failed++
		}
	}
	// Chance is allowed two standard deviations, but not a clear majority.
	usual := failed / max(below, 1)
	allowed := witnesses*usual + 2*math.Sqrt(witnesses*usual*(1-usual))
	for ; len(probes) >= witnesses; probes = probes[witnesses:] {
		failed = 0
		for _, probe := range probes[:witnesses] {
			if probe.Late || probe.Lost {
				failed++
			}
		}
		if failed > min(allowed, witnesses*5/8) {
			break
		}
		known = probes[witnesses/2].needs
	}
	return known
}
