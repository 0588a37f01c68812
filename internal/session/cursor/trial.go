package cursor

import (
	"cmp"
	"math"
	"time"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/fanout"
)

// Bytes that TCP has been given cannot be taken back. So where a slow line would make a late group hold up
// something that matters more, one part in so many goes first, and is timed.
const (
	resendTrial = 4
	firstTrial  = 8
)

// trial is a test of whether the rest of a group will arrive in time.
type trial struct {
	// steps is how many are left to bring a good verdict, of these three: a part; an answer on the empty line, which
	// on a busy machine takes far more than the round trip; and another part, since one lost packet can spoil the first.
	steps int
	end   int           // of the part's frames; 0 for padding, which is for a viewer who cannot take frames back
	scale float64       // of the time that the rest needs, to err one way or the other
	echo  time.Duration // what an answer takes
	busy  time.Duration // what the last part took, with its answer
	// mostEcho is what the padding left for its answer, going by its second half. One that takes longer was lost.
	mostEcho time.Duration
}

// framesFor returns how many frames it takes to pass size bytes, or 0 if they all do not.
func framesFor(frames []media.Frame, size int) int {
	for i, f := range frames {
		if size -= len(f); size < 0 {
			return i + 1
		}
	}
	return 0
}

// secondCopyInDoubt reports whether a group that was cut has too little of its
// budget left for a line that only just carries the track.
func (t *Turn) secondCopyInDoubt() bool {
	return !t.brokeOff.IsZero() && !t.State && t.left(t.Parcel.Born) < t.View.Period*5/4
}

// planResend tries, with so many frames, whether a streaming viewer's line is better left to the next group.
// A copy that is just too late costs the viewer two seconds, so it errs that way,
// unless the next group would itself come too long after the fault.
func (t *Turn) planResend(frames int) bool {
	const nextLate = 400 * time.Millisecond
	t.trial = trial{steps: min(frames, 1), end: frames, scale: 17.0 / 16}
	if next := t.Parcel.Born.Add(2*t.View.Period + nextLate); next.Sub(t.brokeOff) > fanout.ResumePromise {
		t.trial.scale = 15.0 / 16
	}
	return frames > 0
}

// planTrial decides whether a whole group needs one. A late one could hold up the next group of a joiner, of a streaming
// viewer or of one who has just lost a group, or the signal that a stock viewer will be owed. And a stock player would show a part.
func (t *Turn) planTrial() {
	p, l, early := &t.Parcel, &t.Line, t.Delivery == fanout.Early
	switch {
	case t.State || t.lineIsBlameless():
		return
	case early && t.joined && (l.latest == 0 || t.secondCopyInDoubt()):
		t.planResend(len(p.frames) / resendTrial)
		return
	case t.took > 0 || p.size <= fanout.SmallGroup || l.Revocable:
		return
	}
	least := t.View.Period * 5 / 8
	if early { // a stream suits lines that take nearly a period for a group, where one that fails costs the next too
		least = t.View.Period * 7 / 8
	}
	joinsLate := !t.placed && t.left(p.Born) < least
	plan := trial{steps: 3, scale: 1}
	if joinsLate {
		plan.steps = 2
	}
	if t.takesFramesBack() {
		switch plan.end = t.nextPart(); {
		case plan.end == 0:
			return
		case joinsLate:
		case l.clogged && !early && !t.host.Cleared():
			plan.scale = 8.0 / 9
		case t.OwedSignal():
			plan.scale = 0 // only the signal matters
		default:
			return
		}
	}
	t.trial = plan
}

// nextPart returns the end of the frames of the next part, or 0 if that would leave none.
func (t *Turn) nextPart() int {
	p := &t.Parcel
	if n := framesFor(p.frames[t.sent:len(p.frames)-1], p.size/firstTrial); n > 0 {
		return t.sent + n
	}
	return 0
}

func (t *Turn) try() {
	switch p, l := &t.Parcel, &t.Line; {
	case t.trial.end > 0:
		t.write(t.trial.end, Confirm, trying)
		p.size -= l.wrote
	case l.padded && l.latest.of(p.size)+l.RTT <= t.left(p.Born), t.onlyJustMissed():
		// A tight line has no time for both, so what cost it the last group stands for this one's trial.
		t.trial.steps = 0
		t.proceed()
	default:
		t.pad(p.size/firstTrial, trying)
	}
}

// onlyJustMissed reports whether the line has since carried the one group that it lost, and at its best has no time for padding too.
func (t *Turn) onlyJustMissed() bool {
	p, l := &t.Parcel, &t.Line
	needs, left := l.needs(p.size), t.left(p.Born)
	return t.failures == 1 && !l.padded && l.best > 0 && needs <= left && needs+l.needs(p.size/firstTrial) > left
}

// withoutRepairs takes the wait for lost packets out of the time that padding took. Slow start overflows
// a short queue at the end of every padding, so that another try would fare no better.
func (t *Turn) withoutRepairs(took time.Duration) time.Duration {
	if !t.Padding.Resent {
		return took
	}
	return min(took, 2*t.Padding.Halfway-t.host.MinRTT())
}

func (t *Turn) measureTrial(paused bool) {
	l, tr := &t.Line, &t.trial
	trip := l.RTT
	if tr.end == 0 { // the padding's own queue swells that, and the error counts eight times over
		trip = cmp.Or(t.host.MinRTT(), trip)
	}
	l.measure(tr.busy - max(tr.echo, trip))
	if l.padded = tr.end == 0 && !paused; paused {
		l.latest = 0
	}
	if l.padded { // a stall at the end of so little would count eight times over
		l.latest = min(l.latest, cmp.Or(l.quickestPad, l.latest))
		l.quickestPad = l.latest
	}
}

// prepare pads an idle line that the next group would have to try, since a tight one has no time for both once that is whole.
func (t *Turn) prepare() {
	const mostTries = 2 // for each group
	v, l, size := &t.View, &t.Line, groupSize(&t.View)
	if t.takesFramesBack() || t.State || l.Revocable || l.clogged || t.took > 0 || size <= fanout.SmallGroup || !t.now.Before(v.Due) {
		return
	}
	if !t.preparedFor.Equal(v.Due) {
		t.preparedFor, t.preparations = v.Due, 0
	}
	born := v.Due.Add(-v.Period)
	needs := l.latest.of(size)
	if t.preparations == mostTries || l.padded && needs <= t.deadline(born).Sub(v.Due) || needs > 0 && l.RTT+needs/firstTrial > v.Due.Sub(t.now) || t.RelayToBlame(t.host) {
		return
	}
	t.preparations++
	t.Parcel.Born, t.trial = born, trial{}
	t.pad(size/firstTrial, preparing)
}

func (t *Turn) prepared(outcome Outcome, took time.Duration, paused bool) {
	if t.Result.More = true; outcome != Done {
		t.markClogged()
		return
	}
	t.trial.busy = t.withoutRepairs(took)
	t.measureTrial(paused)
}

// tried takes how long a step of the trial took.
func (t *Turn) tried(took time.Duration, paused bool) {
	p, l, tr := &t.Parcel, &t.Line, &t.trial
	if tr.steps--; t.awaits == echoing {
		tr.echo = min(took, tr.mostEcho)
	} else {
		tr.busy, tr.mostEcho = t.withoutRepairs(took), math.MaxInt64
		if half := t.Padding.Halfway; half > 0 && tr.end == 0 {
			tr.mostEcho = max(2*half-tr.busy, 0)
		}
	}
	t.measureTrial(paused)
	rest, spare := l.latest.of(p.size), t.left(p.Born)
	if tr.end == 0 { // a stock viewer's group needs time for its answer too
		spare -= l.RTT
		if !t.placed { // it can start with the next, and an end with no time for a repair can cost it the connection
			spare -= l.RTT + l.RTT/2
		}
	}
	late := float64(rest)*tr.scale > float64(spare)
	tooSlow := rest > spare && t.OwedSignal() && rest > t.untilSignal()
	if tooSlow {
		spare = t.untilSignal()
	}
	switch {
	case paused && tr.end == 0:
		t.giveUp(false)
	case !late && !tooSlow:
		tr.steps = 0
		t.proceed()
	case tr.steps > 0 && t.awaits == trying:
		l.latest, l.padded = 0, false // until the answer has been timed
		t.pad(0, echoing)
	case tr.steps == 0 || tr.busy+tr.echo > spare || tr.end > 0 && t.nextPart() == 0:
		t.giveUp(tooSlow)
	default:
		if tr.end > 0 {
			tr.end = t.nextPart()
		}
		t.proceed()
	}
}
