package promises

import (
	"slices"
	"testing"
	"time"
)

func TestAHiccupExcusesOnlyWhatHappensNearIt(t *testing.T) {
	for name, c := range map[string]struct {
		from, to int // the slots that the viewer misses
		breached []string
	}{
		"one group":       {5, 6, nil},
		"dark for a time": {5, 12, []string{"P2", "P4"}},
		"dark for good":   {5, 20, []string{"P2", "P4"}},
	} {
		r, w := healthy()
		w.Events = slices.Delete(w.Events, c.from, c.to)
		r.Hiccups = []Span{{12 * sec, 12*sec + sec/5}, {20*sec + sec/2, 21 * sec}}
		var breached []string
		for _, f := range Judge(r) {
			if !f.Void {
				breached = append(breached, f.Promise)
			}
		}
		if slices.Sort(breached); !slices.Equal(slices.Compact(breached), c.breached) {
			t.Errorf("%s: %v", name, Judge(r))
		}
	}
}

func TestAnEarlierHiccupVoidsNothingAndIsAKnownBugOnlyForAShortBudgetWithNoClock(t *testing.T) {
	for name, c := range map[string]struct {
		noClock        bool
		budget, hiccup Time
		unknown        bool
	}{
		"misdated":       {true, 3 * sec, sec / 2, false},
		"a brief hiccup": {true, 3 * sec, sec / 5, true},
		"a usual budget": {true, defaultBudget, sec, true},
		"a clock":        {false, 3 * sec, sec, true},
	} {
		r, w := healthy()
		w.Events, w.Budget = slices.Delete(w.Events, 8, 11), c.budget
		r.Lives[0].NoClock, r.Hiccups = c.noClock, []Span{{3 * sec, 3*sec + c.hiccup}}
		unknown := slices.ContainsFunc(Judge(r), func(f Finding) bool { return f.Promise != "target" && !f.Known })
		if !isBreached(r) || unknown != c.unknown {
			t.Errorf("%s: %v", name, Judge(r))
		}
	}
}

// verdict stands in for the test of a run.
type verdict struct {
	testing.TB
	failed bool
}

func (v *verdict) Errorf(string, ...any) { v.failed = true }
func (*verdict) Logf(string, ...any)     {}
func (*verdict) Skip(...any)             {}

// It is not parallel, and so is over or yet to start whenever a run reads the flag.
func TestAVoidRunFailsAFullCheck(t *testing.T) {
	defer func(was bool, dir string) { *faults, *keep = was, dir }(*faults, *keep)
	for _, full := range []bool{false, true} {
		*faults, *keep = full, ""
		v := &verdict{TB: t}
		if report(v, "planted", &Record{}, []Finding{{Promise: "P2", Void: true}}); v.failed != full {
			t.Errorf("with -faults=%v, failed is %v", full, v.failed)
		}
	}
}

func TestAStockViewersOrderIsThatOfTheWire(t *testing.T) {
	for name, c := range map[string]struct {
		ranks  [2]uint64     // of groups 1 and 2
		late   time.Duration // how long after the second the first was read
		sorted bool
	}{
		"a late reader":         {[2]uint64{7, 8}, 700 * time.Millisecond, true},
		"one packet":            {[2]uint64{7, 7}, time.Millisecond, true},
		"swapped by an instant": {[2]uint64{8, 7}, time.Millisecond, false},
		"swapped, read in turn": {[2]uint64{8, 7}, -time.Millisecond, false},
	} {
		events := []Event{{Seq: 1, Rank: c.ranks[0], At: sec + c.late}, {Seq: 2, Rank: c.ranks[1], At: sec}}
		if late := sortBursts(events); (events[0].Seq == 1) != c.sorted || len(late) > 0 != (c.late > tolerance) {
			t.Errorf("%s: %+v, late in %v", name, events, late)
		}
	}
}
