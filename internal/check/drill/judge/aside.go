package judge

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
)

// A run is void if more than these shares were set aside.
const (
	maxAsideTime = 0.02 // of all viewers' time
	maxAsideHits = 0.10 // of the viewers whom one entry's faults touch in one way
)

// aftermath is how long samples stay unfair after a stall, for any move that it provoked.
// It explains no harm, since a move must do none.
const aftermath = time.Second

// felt returns the time for which a late process holds things up: it needs as long again to catch up.
func felt(late record.Period) record.Period {
	return record.Period{From: late.From, To: late.To + (late.To - late.From)}
}

// ViewersLate says that the process of the viewers being judged ran late.
func (j *Judge) ViewersLate(late record.Period) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.viewersLate = j.viewersLate.With(felt(late))
}

// SourceLate says that a source's process ran late.
func (j *Judge) SourceLate(s *plan.Source, late record.Period) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.sourcesLate[s.Runner()] = j.sourcesLate[s.Runner()].With(felt(late))
}

func (t *trial) findLateness() {
	for _, s := range t.Channel.Sources {
		t.channelLate = t.channelLate.With(t.sourcesLate[s.Runner()]...)
	}
	t.heldUp = t.channelLate.With(t.viewersLate...)
	for _, p := range t.heldUp {
		t.spoilt = t.spoilt.With(record.Period{From: p.From, To: p.To + aftermath})
	}
	if t.Track == 0 {
		t.record.ViewerTime += t.To - t.From
		t.record.Aside.ViewerTime += t.spoilt.Within(t.From, t.To)
	}
}

// ranLate reports whether the viewer's process, or a source's, spoilt any of a time.
func (t *trial) ranLate(from, to time.Duration) bool { return t.spoilt.Within(from, to) > 0 }

// explains reports whether the load held things up, during a time, for as long as a delay.
func (t *trial) explains(delay, from, to time.Duration) bool {
	heldUp := t.heldUp.Within(from, to)
	return heldUp > 0 && heldUp >= delay
}

// harmAside reports whether a breach, a skip or a freeze was set aside.
func (r *Report) harmAside() bool {
	return r.Aside.Skipped+r.Aside.Froze > 0 || slices.ContainsFunc(r.Promises, func(p Promise) bool { return len(p.Aside) > 0 })
}

// LatePart is a process of the load that ran late.
type LatePart struct {
	Part  string         `json:"part"`
	Max   float64        `json:"max_ms"`
	When  record.Periods `json:"when"`
	Worst record.Stall   `json:"worst"`
	// Withheld is as in record.Lag.
	Withheld float64 `json:"withheld"`
}

// judgeLoad says how late the load ran, and whether too much was set aside for that.
func (r *Report) judgeLoad(sum *record.Record) {
	for _, part := range slices.Sorted(maps.Keys(sum.Lags)) {
		lag := sum.Lags[part]
		r.LoadLag, r.LoadLagP99 = max(r.LoadLag, ms(lag.Timers.Max)), max(r.LoadLagP99, ms(lag.Timers.Quantile(0.99)))
		if len(lag.Late) > 0 {
			r.Late = append(r.Late, LatePart{part, ms(lag.Timers.Max), lag.Late, lag.Worst, lag.Withheld})
		}
	}
	if share := r.asideShare(); share > maxAsideTime {
		r.Void = append(r.Void, fmt.Sprintf("the load ran late for %.1f%% of the viewers' time; the limit is %g%%", 100*share, 100*maxAsideTime))
	}
	for _, h := range r.Hits {
		if all := h.Samples + h.Aside; h.Class != targets[untouched].name && float64(h.Aside) > maxAsideHits*float64(all) {
			r.Void = append(r.Void, fmt.Sprintf("the load ran late for %d of the %d hits of %q (%s); the limit is %g%%",
				h.Aside, all, h.Fault, h.Class, 100*maxAsideHits))
		}
	}
}

func (r *Report) asideShare() float64 {
	return float64(r.Aside.ViewerTime) / float64(max(r.ViewerTime, 1))
}

// asideRows says what was set aside, and why.
func (r *Report) asideRows() []string {
	a, breaches := r.Aside, 0
	for _, p := range r.Promises {
		for _, b := range p.Aside {
			breaches += b.Count
		}
	}
	if a == (record.Aside{}) && breaches+len(r.Late) == 0 {
		return nil
	}
	var raw record.Trouble
	for _, step := range r.Timeline {
		raw.Add(step.Trouble)
	}
	rows := []string{
		fmt.Sprintf("SET ASIDE, as the load ran late: %.0f of %.0f viewer-seconds (%.2f%%; void over %g%%)",
			a.ViewerTime.Seconds(), r.ViewerTime.Seconds(), 100*r.asideShare(), 100*maxAsideTime),
		fmt.Sprintf("  %d breaches, %d needless switches, and %d groups, of which %d were skipped and %d froze a player",
			breaches, a.Needless, a.Groups, a.Skipped, a.Froze),
		fmt.Sprintf("  with those, %d groups were skipped and %d froze a player", raw.Skipped, raw.Froze),
	}
	for _, l := range r.Late[:min(len(r.Late), maxListed)] {
		rows = append(rows, fmt.Sprintf("  %s ran late %d times from %.1fs to %.1fs, by up to %.0f ms and with up to %.0f%% of its cores withheld; at %.1fs it used %.0f%% of its cores and the kernel %.0f%%, with %d page faults, %d reads from disk and %d collections",
			l.Part, len(l.When), l.When[0].From.Seconds(), l.When[len(l.When)-1].To.Seconds(), l.Max, 100*l.Withheld,
			l.Worst.From.Seconds(), 100*l.Worst.User, 100*l.Worst.Kernel, l.Worst.PageFaults, l.Worst.PageReads, l.Worst.Collections))
	}
	return append(rows, more(len(r.Late))...)
}
