package judge

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/check/drill/record"
)

func (t *trial) step(at time.Duration) *record.Step {
	return t.record.Timeline.At(t.world.Duration, at)
}

// trouble counts what went wrong for the viewer, by time and by relay.
func (t *trial) trouble(at time.Duration, relay int, what record.Trouble) {
	t.step(at).Add(what)
	t.record.AddSpot(t.world.Relays[relay].Name, record.Spot{Trouble: what, Period: record.Period{From: at, To: at}})
}

// chart adds the viewer to each step of the timeline that ends during its stay.
func (t *trial) chart() {
	for _, e := range t.deliveries {
		t.step(e.At).Delivered++
	}
	if t.Track > 0 {
		return
	}
	length, next := record.StepLength(t.world.Duration), 0
	for i := int(t.From / length); i < len(t.record.Timeline); i++ {
		end := min(time.Duration(i+1)*length, t.world.Duration)
		if end > t.To {
			return
		}
		for next < len(t.deliveries) && t.deliveries[next].At <= end {
			next++
		}
		step := &t.record.Timeline[i]
		step.Joined++
		if next > 0 && end-t.deliveries[next-1].At <= t.Channel.Group+playerMargin {
			step.Playing++
		}
	}
}

// Step is one row of the timeline.
type Step struct {
	From float64 `json:"from_s"`
	record.Tally
	LatenessP99 float64  `json:"lateness_p99_ms"`
	LoadLag     float64  `json:"load_generator_lag_ms"`
	Faults      []string `json:"faults"` // those that struck, or were undone
	// Harm is one of the step's skips or freezes.
	Harm record.Example `json:"harm,omitzero"`
}

func (w *world) timeline(r *record.Record) []Step {
	length := record.StepLength(w.Duration)
	steps := make([]Step, len(r.Timeline))
	for i, s := range r.Timeline {
		steps[i] = Step{From: (time.Duration(i) * length).Seconds(), Tally: s.Tally, LatenessP99: ms(s.Lateness.Quantile(0.99)), LoadLag: ms(s.Lag), Harm: s.Harm}
	}
	for _, e := range w.edges {
		name := e.Fault.Name + choose(e.Undo, ", undone", "")
		if i := int(e.At / length); i < len(steps) && !slices.Contains(steps[i].Faults, name) {
			steps[i].Faults = append(steps[i].Faults, name)
		}
	}
	return steps
}

// timelineRows are left out of a small drill in which nothing went wrong.
func (r *Report) timelineRows() []string {
	const large = 1000
	if r.Viewers < large && r.Held && r.Froze+r.Skipped+r.Refusals+len(r.Void) == 0 {
		return nil
	}
	rows := []string{"FROM\tJOINED\tPLAYING\tGROUPS\tSKIPS\tFREEZES\tLATE P99\tDIALS\tFAILED\tMOVES\tREFUSALS\tLOAD LAG\t"}
	for _, s := range r.Timeline {
		faults := strings.Join(s.Faults[:min(len(s.Faults), 2)], "; ") + choose(len(s.Faults) > 2, "; ...", "")
		rows = append(rows, fmt.Sprintf("%.0fs\t%d\t%d\t%d\t%d\t%d\t%.0f\t%d\t%d\t%d\t%d\t%.0f\t%s",
			s.From, s.Joined, s.Playing, s.Delivered, s.Skipped, s.Froze, s.LatenessP99, s.Dials, s.Failed, s.Moves, s.Refusals, s.LoadLag, faults))
	}
	return rows
}

// spotRows lists the relays whose viewers fared worst.
func (r *Report) spotRows() []string {
	names := slices.Sorted(maps.Keys(r.Spots))
	names = slices.DeleteFunc(names, func(name string) bool { s := r.Spots[name]; return s.Skipped+s.Froze+s.Refusals == 0 })
	slices.SortStableFunc(names, func(x, y string) int {
		a, b := r.Spots[x], r.Spots[y]
		return cmp.Or(cmp.Compare(b.Skipped+b.Froze, a.Skipped+a.Froze), cmp.Compare(b.Refusals, a.Refusals))
	})
	rows := []string{"VIEWERS OF\tSKIPS\tFREEZES\tMOVED AWAY\tREFUSALS\t"}
	for _, name := range names[:min(len(names), maxListed)] {
		s := r.Spots[name]
		rows = append(rows, fmt.Sprintf("%s\t%d\t%d\t%d\t%d\tfrom %.1fs to %.1fs", name, s.Skipped, s.Froze, s.Moves, s.Refusals, s.From.Seconds(), s.To.Seconds()))
	}
	return append(rows, more(len(names))...)
}
