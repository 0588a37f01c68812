package grouping

import (
	"slices"
	"time"
)

const (
	// slack lets a keyframe whose time was rounded down still open its group.
	slack = 15 * time.Millisecond
	// jitter is slack for pictures that are stamped by a clock as they come, as a phone's are.
	jitter = 40 * time.Millisecond
	// rounding is what two timestamps that passed through milliseconds can be off by.
	rounding = 1500 * time.Microsecond
)

// grid says when each group begins. All tracks share one, so that groups with the
// same number cover the same time.
type grid struct {
	seq    int64 // a group,
	start  time.Duration
	length time.Duration
}

func (g grid) boundary(seq int64) time.Duration {
	return g.start + time.Duration(seq-g.seq)*g.length
}

// at returns the group that covers t.
func (g grid) at(t time.Duration) int64 {
	n := (t - g.start) / g.length
	if (t-g.start)%g.length < 0 {
		n--
	}
	return g.seq + int64(n)
}

func (g grid) nearest(t time.Duration) int64 { return g.at(t + g.length/2) }

// tolerance is how far from a boundary a keyframe may be: frames don't divide
// every length of group.
func tolerance(frame, length time.Duration) time.Duration {
	return min(frame*3/2, length/4)
}

// fit finds the grid of a track whose keyframes so far are keys, if the last one
// ends a group of about the given length. It depends on timestamps alone, and not
// on where the input began, so two publishers of one feed find the same.
func fit(keys []time.Duration, frame, early, length time.Duration) (grid, bool) {
	last := keys[len(keys)-1]
	for i, key := range keys[:len(keys)-1] {
		if (last - key - length).Abs() > tolerance(frame, length) {
			continue
		}
		g := grid{length: length}
		// Where a group holds several keyframes, it begins at the first.
		previous := key - (keys[1] - key)
		if i > 0 {
			previous = keys[i-1]
		}
		seq := g.at(key + slack)
		recurs := slices.ContainsFunc(keys[:len(keys)-1], func(k time.Duration) bool { return (k - previous - length).Abs() <= tolerance(frame, length) })
		if g.at(previous+early) == seq && len(keys) > 2 && recurs {
			continue
		}
		if phase := key - g.boundary(g.at(key+early)); phase > frame {
			return grid{seq, key, length}, true
		}
		return grid{seq, g.boundary(seq), length}, true
	}
	return grid{}, false
}
