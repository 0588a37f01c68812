package record

import (
	"cmp"
	"slices"
	"time"
)

// TooLate is how late a process of the load must run before what it saw is set
// aside. Anything less counts against the mesh.
const TooLate = 250 * time.Millisecond

// TooWithheld is the share of a second for which a host must withhold its machine's cores, and for which the process
// must be held up too, for the same. Packets then wait on that machine, though no one timer is TooLate.
const TooWithheld = 1.0 / 3

// HeldUp is how late a timer must be for its wait to count towards TooWithheld.
const HeldUp = 50 * time.Millisecond

// Period is a stretch of a drill's time.
type Period struct {
	From time.Duration `json:"from_ns"`
	To   time.Duration `json:"to_ns"`
}

// Periods are disjoint and in order of time.
type Periods []Period

// With returns the union with more periods, and leaves ps as it is.
func (ps Periods) With(more ...Period) (union Periods) {
	all := slices.Concat(ps, more)
	slices.SortFunc(all, func(a, b Period) int { return cmp.Compare(a.From, b.From) })
	for _, p := range all {
		if last := len(union) - 1; last >= 0 && p.From <= union[last].To {
			union[last].To = max(union[last].To, p.To)
		} else {
			union = append(union, p)
		}
	}
	return union
}

// Within returns how much of a stretch of time the periods cover.
func (ps Periods) Within(from, to time.Duration) (sum time.Duration) {
	for _, p := range ps {
		sum += max(min(p.To, to)-max(p.From, from), 0)
	}
	return sum
}

// Count returns how many of the periods touch a stretch of time.
func (ps Periods) Count(from, to time.Duration) (n int) {
	for _, p := range ps {
		if p.From < to && from < p.To {
			n++
		}
	}
	return n
}

// Touch reports whether a period begins by one time and ends after another, earlier one.
func (ps Periods) Touch(from, to time.Duration) bool {
	return slices.ContainsFunc(ps, func(p Period) bool { return p.From <= to && from < p.To })
}

// Latest returns the last period that begins by a time.
func (ps Periods) Latest(at time.Duration) (Period, bool) {
	for _, p := range slices.Backward(ps) {
		if p.From <= at {
			return p, true
		}
	}
	return Period{}, false
}

// Lag tells how late one process of the load ran its timers.
type Lag struct {
	Timers Histogram `json:"timers"`
	// Late is when they were overdue by TooLate or more, or held up for TooWithheld of a second by their host.
	Late Periods `json:"late"`
	// Worst is the longest that one was overdue.
	Worst Stall `json:"worst"`
	// Withheld is the largest share of its machine's cores that the host withheld in a second.
	Withheld float64 `json:"withheld,omitempty"`
}

// Stall says what a process did while its timers waited. One that used little of
// its cores was not run by its machine.
type Stall struct {
	Period
	// User and Kernel are shares of the process's cores.
	User        float64 `json:"user"`
	Kernel      float64 `json:"kernel"`
	PageFaults  int64   `json:"page_faults"`
	PageReads   int64   `json:"page_reads"` // faults that waited for a disk
	Collections int     `json:"garbage_collections"`
}

// Aside sums up what was seen while the load ran late, and so proves nothing.
type Aside struct {
	ViewerTime time.Duration `json:"viewer_ns"`
	Groups     int           `json:"groups"` // owed, whatever became of them
	Skipped    int           `json:"groups_skipped"`
	Froze      int           `json:"freezes"`
	Needless   int           `json:"needless_source_switches"`
}

func (a *Aside) add(o Aside) {
	a.ViewerTime += o.ViewerTime
	a.Groups += o.Groups
	a.Skipped += o.Skipped
	a.Froze += o.Froze
	a.Needless += o.Needless
}
