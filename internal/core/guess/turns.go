package guess

import "time"

// turns measures groups. A group's turn runs from its start to the next one's, which is the best
// measure, as the errors of frames that were stamped on arrival then don't add up.
type turns struct {
	last       *Group        // the latest to finish
	startKnown bool          // its first frame was not stamped long after it was made
	lastRest   time.Duration // the turn before it, if the source rested in that
	rests      bool          // the source's frames don't last until the next group
}

// span is a measure of how long groups are.
type span struct {
	length     time.Duration // 0 if nothing could be measured
	frames     int           // that it held
	fromStarts bool          // it is the turn of the group before
}

// measure takes a group that has finished after t.last.
func (t *turns) measure(g *Group, period time.Duration, steady bool) span {
	last, own := t.last, span{frames: g.frames}
	if last == nil || g.seq != last.seq+1 || g.frames == 0 {
		if t.lastRest = 0; steady || !t.mayHaveRested(g) {
			own.length = t.ownLength(g)
		}
		return own
	}
	turn := span{g.first - last.first, max(last.frames, 1), true}
	if !t.startKnown {
		turn = span{g.last - last.last, g.frames, false}
	}
	usual := max(last.length(), g.length())
	if steady {
		usual = max(usual, period)
	}
	rested, again := t.noteRest(g, turn.length)
	stalled := max(g.moves, last.moves) > 0 && !g.captured && !again && turn.length > usual*3/2
	switch {
	case g.restarts && !t.startKnown && !last.joined: // it lies where it arrived, which says nothing beside a backlog
	case turn.length > 0 && (t.startKnown || rested) && !stalled:
		return turn
	case steady || !rested:
		own.length = t.ownLength(g)
	}
	return own
}

// noteRest reports whether no frames came for a part of the turn before g. Once, that may be a stall.
// If it did so again in a turn of about the same length, it is the source's way.
func (t *turns) noteRest(g *Group, turn time.Duration) (rested, again bool) {
	spread := g.moves > 0 || g.frames > fewFrames && t.last.moves > 0 // of groups that are sent at once, only some may come so
	rested = spread && g.first-t.last.last-g.longest[len(g.longest)-1] > max(turn/10, seamSlack)
	again = rested && (turn-t.lastRest).Abs() <= turn/4
	if t.lastRest, t.rests = 0, t.rests || again; rested {
		t.lastRest = turn
	}
	return rested, again
}

// mayHaveRested reports whether the turns from the last group to g, which is not the next, took far longer than g's frames.
func (t *turns) mayHaveRested(g *Group) bool {
	return t.last != nil && g.seq != t.last.seq && (g.first-t.last.first)/time.Duration(int64(g.seq-t.last.seq)) > g.length()*3/2
}

// ownLength is how long g lasts by its own frames, if they last until the next group.
func (t *turns) ownLength(g *Group) time.Duration {
	if t.rests {
		return 0
	}
	return g.length()
}
