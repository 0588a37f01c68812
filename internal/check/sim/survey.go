package sim

import (
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/check/drill/scenario"
)

// surveyEvery is how often the models are looked at, besides at each fault.
const surveyEvery = 100 * time.Millisecond

// survey records what the models of sources, links and machines do that the schedule doesn't say.
// It never reads what a relay believes.
func (w *world) survey() {
	now := w.Elapsed()
	for _, s := range w.sources {
		for t := range s.tracks {
			healthy := s.healthy(t)
			if !healthy {
				s.tracks[t].failedAt = now
			}
			mark(&s.sent.Down[t], !healthy, w.surveyedAt, now)
			mark(&s.sent.Ambiguous[t], s.looksLate(t), w.surveyedAt, now)
		}
	}
	for i := range w.plan.Relays {
		// Two starvations at once leave a relay next to no time.
		if r := w.relays[i]; r.starved > 1 || w.outages[r] != nil {
			w.outage(r, r.starved > 1, scenario.Pause, plan.Fault{Relays: []int{i}})
		}
	}
	for i, spec := range w.plan.Links {
		// The model's relays dial only while both run without a break.
		l := w.Links[i]
		if down := w.relays[spec.From].starved+w.relays[spec.To].starved > 0 && !l.Up(); down || w.outages[l] != nil {
			w.outage(l, down, scenario.Cut, plan.Fault{Links: []plan.Way{{Link: i}}})
		}
	}
	w.surveyedAt = now
}

// mark adds now to the periods if something holds, and joins it to the survey before if it held then too.
func mark(periods *record.Periods, holds bool, before, now time.Duration) {
	switch last := len(*periods) - 1; {
	case !holds:
	case last >= 0 && (*periods)[last].To == before:
		(*periods)[last].To = now
	default:
		*periods = append(*periods, record.Period{From: now, To: now})
	}
}

// outage begins, prolongs or ends the outage of a relay or a link.
func (w *world) outage(of any, down bool, like scenario.Action, target plan.Fault) {
	if !down {
		delete(w.outages, of)
		return
	}
	if w.outages[of] == nil {
		w.outages[of] = w.addOutage(like, target)
	}
	w.outages[of].Undo = w.Elapsed()
}

func (w *world) addOutage(like scenario.Action, f plan.Fault) *plan.Fault {
	f.Fault, f.At = &scenario.Fault{Do: like}, w.Elapsed()
	w.result.Simulation.Outages = append(w.result.Simulation.Outages, &f)
	return &f
}

// closeRecord ends every subscription's record, and leaves down what is down.
func (w *world) closeRecord() {
	for _, s := range w.result.Simulation.Subscriptions {
		s.To = min(s.To, w.Elapsed())
	}
	for _, s := range w.sources {
		for t := range s.tracks {
			mark(&s.sent.Down[t], !s.healthy(t), w.surveyedAt, plan.Never)
		}
	}
}
