package clock

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/timetable"
	"github.com/hitless/hitless/internal/format/media"
)

// longestResume bounds how far a new connection's numbers may lie from the last one's, and be of the same count.
const longestResume = 3 * timetable.LateForGood

// beginByStamps places g after last, which may be nil, and returns how far it lies beyond all frames before it.
func (t *Track) beginByStamps(now time.Time, last, g *Group) time.Duration {
	if last != nil && t.resumes {
		if at, ok := t.resumeAt(now, last, g); ok {
			t.stamps.Resume(now, g.First, at)
			g.at, t.opening.counted = at, true
			return 0
		}
		last = nil
	}
	switch {
	case last == nil:
		t.stamps, t.line = timetable.Stamps{}, t.line+1
	case g.Seq <= last.Seq: // it was overtaken
		if g.at = last.at - (last.First - g.First); g.at >= last.at || last.at-g.at > longestResume {
			g.at = last.at - time.Duration(last.Place-g.Place)*t.period()
		}
		return 0
	case t.stamps.Pardon(now, now.Sub(last.Begun) <= t.period()+lateAt):
		t.recount.leeway = 0
	}
	next := last != nil && g.Place == last.Place+1
	suspect, junk := false, false
	if next {
		suspect, junk = t.weighTurn(last, g.First-last.First)
	} else if last != nil {
		counted := media.Stride(0).Span(last.Place, g.Place, t.period())
		suspect = counted > 0 && g.First-last.First > counted*3/2+lateAt && t.rhythm.steady
	}
	step := t.stamps.Begin(now, g.First, suspect, junk)
	if g.at = t.stamps.Highest(); step.Unproven {
		t.opening.await(now)
	}
	if next {
		t.noteTurn(last, g.at-last.at)
	}
	return step.Rise
}

// weighTurn holds the timestamps' step from a group's start to the next one's against their numbers and frames.
// It returns the arguments of Stamps.Begin.
func (t *Track) weighTurn(g *Group, turn time.Duration) (suspect, junk bool) {
	r, period := &t.rhythm, t.period()
	regular := r.steady || t.claims.believed()
	if regular && timetable.Keeps(turn, period, g.frame()) {
		// A late source that drops frames takes long steps too, but its groups are still a period apart.
		t.stamps.Mend(max(g.shift, 0))
		// They may fall short of a declared period by the frame that overhung a boundary. More is a wrong timescale.
		if frame := max(g.frame(), period/50); t.claims.believed() {
			t.lack = max(t.lack+period-turn, 0)
			t.stamps.Mend(max(t.lack-frame, 0))
			t.lack = min(t.lack, frame)
		}
		return false, false
	}
	overtaken := g.Ended.IsZero() && g.Frames < r.frames
	steppedBack := r.steady && g.Frames >= max(r.frames, 2) && turn-g.shift < period-lateAt
	return !overtaken, steppedBack || turn < time.Duration(g.Frames)*media.LeastFrame
}

// noteTurn takes the time from a group's start to the next one's.
func (t *Track) noteTurn(g *Group, turn time.Duration) {
	r := &t.rhythm
	paused := turn > longestFrame || r.steady && turn > r.period+lateAt
	t.sparse = t.sparse || paused && !t.word.Video && r.frames <= fewFrames && (r.period >= leastTail || !r.steady)
	if g.turn = turn; len(r.recent) > 0 {
		r.measure()
	}
}

// resumeAt returns where a new connection's first group lies. Its timestamps may go on from the last
// connection's. If they start anew, only the numbers of a steady track carry its lateness over.
func (t *Track) resumeAt(now time.Time, last, g *Group) (at time.Duration, ok bool) {
	steps, period := int64(g.Place-last.Place), t.period()
	if t.claims.believed() {
		steps = int64(g.Seq - last.Seq)
	}
	if t.recount.away(now) || period == 0 || timetable.Young(min(g.Seq, last.Seq), period) || max(steps, -steps) > int64(longestResume/period) {
		return 0, false
	}
	if i := slices.IndexFunc(t.rhythm.recent, func(o *Group) bool { return o.Seq == g.Seq && o.kind == Stamps && o.line == t.line }); i >= 0 {
		return t.rhythm.recent[i].at, true // it is sending that again
	}
	counted, ran := time.Duration(steps)*period, g.First-last.First
	// They may run far beyond the numbers across a rest, but no frame comes before its time.
	if steps > 0 && ran >= counted/2 && ran < max(now.Sub(t.due(last))+lateAt, counted*3/2) {
		return last.at + max(ran, counted), true
	}
	steady := t.claims.believed() || t.rhythm.steady && !t.sparse
	return last.at + counted, steps == 0 || steady && (steps > 0 || t.rhythm.fixed())
}
