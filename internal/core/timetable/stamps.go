package timetable

import "time"

const (
	// longestSkip bounds a step in the timestamps that is taken for the passing of time.
	longestSkip = time.Hour
	// firstReorder is how far frames may be out of order before any step has shown how far they are.
	firstReorder = time.Second
)

// Stamps dates a track by its timestamps, which are the media's own. It puts them on a line that only goes
// forward: where they step back or leap ahead, the source stays as late as it was. The zero value is ready to use.
type Stamps struct {
	pace

	// The highest frame so far.
	stamp time.Duration
	at    time.Duration // where it lies on the line
	due   time.Time     // zero before the first frame
	heard time.Time

	rise, usual time.Duration // the step to it, and the shorter of the last two
	paced       bool          // it took about as long to come as that step
	gained      time.Duration // how far the frames up to it, each well before its time, have moved the timetable
}

// Step is what a frame showed.
type Step struct {
	Rise  time.Duration // how far it lies beyond all before it
	Broke bool          // its timestamp told no time, so it lies where its arrival puts it
	// Unproven says that it came in a backlog, far beyond the last. The backlog's end shows whether that was a still picture or a leap.
	Unproven bool
}

// Started reports whether any frame has come.
func (t *Stamps) Started() bool { return !t.due.IsZero() }

// Highest returns where the highest frame lies.
func (t *Stamps) Highest() time.Duration { return t.at }

// Due returns when the frame at some place was due.
func (t *Stamps) Due(at time.Duration) time.Time { return t.due.Add(at - t.at + t.forgiven) }

// Begin takes the first frame of a new highest group. suspect says that its number explains no long step,
// and junk that its timestamp is known to tell no time.
func (t *Stamps) Begin(now time.Time, stamp time.Duration, suspect, junk bool) Step {
	if !t.Started() {
		t.stamp, t.due, t.heard, t.rise, t.gained = stamp, now, now, firstReorder, lateAt
		return Step{}
	}
	return t.advance(now, stamp, junk || stamp-t.stamp <= 0, suspect)
}

// Frame takes a later frame of the highest group.
func (t *Stamps) Frame(now time.Time, stamp time.Duration) Step {
	rise := stamp - t.stamp
	if rise <= 0 && rise >= -t.rise {
		return Step{} // a B-frame lies between the last two frames that rose
	}
	return t.advance(now, stamp, rise < 0, true)
}

// Mend says that the highest group took so much longer than the line has it. Begin must follow.
func (t *Stamps) Mend(longer time.Duration) { t.stamp -= longer }

// Resume takes the first frame of another connection, which lies at a known place whatever its timestamp.
func (t *Stamps) Resume(now time.Time, stamp, at time.Duration) {
	t.stamp, t.since, t.paced, t.gained = stamp, time.Time{}, false, lateAt
	t.arrive(now, at-t.at)
}

func (t *Stamps) advance(now time.Time, stamp time.Duration, back, suspect bool) Step {
	waited := now.Sub(t.heard)
	step, likely, paced := Step{Rise: stamp - t.stamp}, max(waited, t.usual), waited >= t.usual*3/4
	switch late := t.late + waited - step.Rise; {
	case back || step.Rise > longestSkip:
		step.Broke = true
	case step.Rise <= likely+lateAt:
	case late < -lateAt && t.gained < lateAt && suspect: // no frame comes before its time, once one has come on time
		step.Broke = true
	case late > lateAt && paced && t.paced && suspect && t.usual > 0: // a source that is no faster than its frames has not caught up
		step.Broke = true
	default:
		step.Unproven = true
	}
	if step.Broke {
		step.Rise = likely
	}
	if waited >= min(step.Rise, t.usual)/2 { // the frame before ended a batch
		t.judge(t.heard)
	}
	if early := step.Rise - t.late - waited; early > step.Rise/2 {
		t.gained += early
	} else {
		t.gained = 0
	}
	t.stamp, t.paced = stamp, paced
	t.rise, t.usual = step.Rise, min(step.Rise, t.rise)
	t.arrive(now, step.Rise)
	return step
}

// arrive enters a frame that lies so far beyond the last.
func (t *Stamps) arrive(now time.Time, rise time.Duration) {
	waited := min(now.Sub(t.heard), time.Minute)
	t.at, t.due, t.heard = t.at+rise, t.due.Add(rise), now
	if t.due = t.due.Add(t.drift.frame(now.Sub(t.due)-t.forgiven, waited)); t.due.After(now) {
		t.due = now
	}
	t.frame(now.Sub(t.due), waited)
}

// Pardon makes a source that has been late for good the live edge, and reports whether it did. Call it between groups, as it makes dates later.
// The wait since the last frame counts if the next group has begun on time, as a source of whole groups waits for nearly all of each.
func (t *Stamps) Pardon(now time.Time, onTime bool) bool {
	if !onTime {
		now = t.heard
	}
	return t.forgive(now)
}
