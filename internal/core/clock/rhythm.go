package clock

import (
	"cmp"
	"slices"
	"time"
)

const (
	recentGroups = 7
	// longestFrame is more than any frame of picture or sound lasts.
	longestFrame = 3 * time.Second
	// fewFrames is the most in a caption or an event.
	fewFrames = 4
)

// rhythm measures a track's recent groups. It dates nothing: edges use the period to see what is overdue.
type rhythm struct {
	recent []*Group // the latest last
	period time.Duration
	frames int  // in a usual group
	alike  int  // recent groups that had just so many
	steady bool // most were within a tenth of period
}

// note takes a group that has ended.
func (r *rhythm) note(g *Group) {
	if len(r.recent) == recentGroups {
		r.recent = slices.Delete(r.recent, 0, 1)
	}
	r.recent = append(r.recent, g)
	r.measure()
}

// span is the time from g's start to the next group's, or until that is known, how long its frames last.
func (g *Group) span() time.Duration { return cmp.Or(g.turn, g.length()) }

func (r *rhythm) measure() {
	var lengthsBuf [recentGroups]time.Duration
	var countsBuf [recentGroups]int
	lengths, counts := lengthsBuf[:0], countsBuf[:0]
	for _, g := range r.recent {
		if counts = append(counts, g.Frames); g.span() > 0 {
			lengths = append(lengths, g.span())
		}
	}
	r.period, r.frames, r.alike = median(lengths), median(counts), 0
	near := 0
	for _, g := range r.recent {
		if g.span() > 0 && (g.span()-r.period).Abs() <= r.period/10 {
			near++
		}
		if g.Frames == r.frames {
			r.alike++
		}
	}
	// Two groups will do, unless both may have been cut short or they are single frames, which may be events.
	needed := 4
	if r.frames > 1 && counts[len(counts)-1] <= r.frames*3/2 {
		needed = 2
	}
	r.steady = near >= needed && near*2 > len(lengths)
}

// fixed reports whether every recent group had the same number of frames.
func (r *rhythm) fixed() bool { return r.alike == len(r.recent) }

// fill reports whether the frames of most recent groups lasted for a whole period.
func (r *rhythm) fill(period time.Duration) bool {
	filled := 0
	for _, g := range r.recent {
		if (g.length() - period).Abs() <= period/10 {
			filled++
		}
	}
	return filled*2 > len(r.recent)
}

// mostlyAlike reports whether most of them had.
func (r *rhythm) mostlyAlike() bool { return r.alike > max(len(r.recent)/2, 1) }

// median sorts values.
func median[T int | time.Duration](values []T) T {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[len(values)/2]
}
