package timetable

import "time"

const (
	// LateForGood is how long a late source must keep real-time pace before its
	// groups count as live again.
	LateForGood = 20 * time.Second
	// lateAt is more than the jitter of a source that is on time.
	lateAt = 300 * time.Millisecond
	// paceSlack is how far a late source's lateness may wander while it counts as keeping pace.
	paceSlack = time.Second
	// maxGrants bounds how many pardons in a row can be taken back one by one.
	maxGrants = 8
)

// pace follows how late a source's frames are, and forgives one that is late for good.
//
// All forgiveness is on probation. A source that then gains time, faster than the wander that
// let it pass for keeping pace, had a backlog: its dates go back to what they were before.
type pace struct {
	late     time.Duration // the latest frame
	forgiven time.Duration // lateness that has become the source's usual
	drift    drift

	// The run of frames that are all about equally late. since is zero if there is none.
	since     time.Time
	by, least time.Duration // how late the first was, and the least late

	grants  [maxGrants]time.Duration // the lateness that each pardon counts on, the latest last
	granted int

	excused    time.Duration // a gain that is no backlog,
	excusedFor int           // until so many more groups have ended
}

// owed is the lateness of the latest frame that has not been forgiven.
func (p *pace) owed() time.Duration { return p.late - p.forgiven }

// frame takes the lateness of a frame that came after some wait.
func (p *pace) frame(late, waited time.Duration) {
	p.late, p.least = late, min(p.least, late)
	var moved time.Duration
	if p.excusedFor > 0 && p.granted > 0 {
		moved = min(max(p.grants[p.granted-1]-late, 0), p.excused)
		p.excused -= moved
	}
	for i, grant := range p.grants[:p.granted] {
		grant = max(grant-moved, 0)
		p.grants[i] = min(grant, max(grant-waited/(LateForGood/paceSlack), late))
	}
	for p.granted > 0 && late < p.grants[p.granted-1]-lateAt {
		if p.granted--; p.granted == 0 {
			p.forgiven = 0
		} else {
			p.forgiven = p.grants[p.granted-1]
		}
		p.since = time.Time{}
	}
	if p.forgiven = min(p.forgiven, late); p.owed() < max(lateAt, p.by-paceSlack) {
		p.since = time.Time{} // it has caught up, if only for a moment
	}
}

// judge takes the latest frame as the last of its batch, since earlier ones may have waited for that.
// If it starts a run, the run is counted from the given time.
func (p *pace) judge(from time.Time) {
	if p.owed() >= lateAt && !p.steady() {
		p.since, p.by, p.least = from, p.owed(), p.late
	}
}

// steady reports whether the latest frame was about as late as the run that it follows.
func (p *pace) steady() bool { return !p.since.IsZero() && (p.owed()-p.by).Abs() <= paceSlack }

// forgive makes the source the live edge if it has kept pace for long enough by some time, and reports whether it did.
func (p *pace) forgive(now time.Time) bool {
	if !p.steady() || now.Sub(p.since) < LateForGood {
		return false
	}
	p.grant(p.late, p.least)
	return true
}

// ForgivenAt returns the lateness that the date of a group which begins at some time leaves out.
func (p *pace) ForgivenAt(now time.Time) time.Duration {
	next := *p
	next.forgive(now)
	return next.forgiven
}

// Pardon forgives, without that wait, some more lateness.
func (p *pace) Pardon(more time.Duration) { p.grant(p.forgiven+more, p.forgiven+more) }

// Excuse says that the source's timestamps have been moved, and may have gained up to so much on the clock.
// That shows in the group that is open, or in the next.
func (p *pace) Excuse(most time.Duration) { p.excused, p.excusedFor = most, 2 }

// grant forgives some lateness, for as long as frames are about as late as least.
func (p *pace) grant(late, least time.Duration) {
	p.granted = min(p.granted+1, maxGrants)
	p.forgiven, p.since, p.grants[p.granted-1] = late, time.Time{}, least
}
