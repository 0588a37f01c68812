package grouping

import (
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// FrameRate is the operator's word on whether the encoder skips pictures.
type FrameRate int

const (
	// AutoRate takes a gap for the encoder's own, unless the codec or the feed shows otherwise. A partner's copy of its group is preferred.
	AutoRate FrameRate = iota
	// ConstantRate takes each gap for a loss.
	// It catches the losses that leave no other trace. It is off because it would take
	// a feed with uneven pictures off the air. Turn it on for an encoder that never
	// skips a picture, unless hitless mend marks its losses. See journal/bugs/group-that-lost-pictures-is-published-as-whole.md.
	ConstantRate
	// VariableRate is AutoRate, but doubts no gap. It saves a pair a change of source when a moving screen goes still.
	// It is off because viewers then miss the partner's fuller copy. Turn it on for screens and slides. See the same entry.
	VariableRate
)

const (
	// A rate that has been seen to change must hold for this many groups before a gap is doubted again.
	steadyGroups = 30
	// This many odd steps in a row, or groups in a row with a gap, are the encoder's way and no loss.
	habit = 3
)

// rate tells pictures that the input has lost from those that were never made.
// Both leave a gap between decode times, so it goes by the operator's word, or a count that the codec or the feed keeps.
type rate struct {
	declared   FrameRate
	references fmp4.References

	at    time.Duration // the latest decode time
	usual time.Duration // the step from one to the next
	held  time.Duration // since the last odd step
	odd   int           // steps in a row

	varies bool

	signs
	suspected int // groups in a row
}

// signs are what the open group has shown.
type signs struct {
	pause bool // a step with room for another picture
	skip  bool // in the codec's count or the feed's, which without a pause is the encoder's own doing or a splice

	suspect bool // see suspects
}

// picture takes a track's next sample, and the length that its samples have had.
func (r *rate) picture(s fmp4.Sample, frame, group time.Duration) {
	at := s.Track.Time(s.DTS)
	if r.usual == 0 {
		r.at, r.usual = at, frame
	}
	r.skip = r.references.Skips(s) || r.skip
	r.add(at, group)
}

// end takes the time at which a group's last picture ends. That may be stretched over lost ones, of this group or the next.
func (r *rate) end(at, start, group time.Duration) {
	if at-start-group > r.usual/2 { // less is only that frames don't divide the group
		at = start + group
	}
	r.add(at, group)
}

// add takes the time at which a picture is decoded or ends.
func (r *rate) add(at, group time.Duration) {
	step := at - r.at
	if step < leastStep {
		return
	}
	r.at = at
	if step >= r.usual/2 && step <= r.usual*7/4 {
		r.odd, r.held, r.usual = 0, r.held+step, r.usual+(step-r.usual)/8
		r.varies = r.varies && r.held < steadyGroups*group
		return
	}
	r.pause = r.pause || step > r.usual
	if r.odd, r.held = r.odd+1, 0; r.odd == habit {
		r.odd, r.usual, r.varies = 0, step, true
	}
}

// suspects reports whether something may be lost beside the latest picture, so that a partner's copy of its group is better.
// Edges fetch that copy, so what comes in every group is let pass as the feed's way, unless the partner's has no such habit.
func (r *rate) suspects(s fmp4.Sample, partnerHasGaps func() bool) bool {
	steady := r.declared == AutoRate && !r.varies
	if r.suspect || !s.Break && (!steady || !r.pause && s.Length() <= r.usual*7/4) {
		return false
	}
	r.suspect = true
	return !r.hasGaps() || !partnerHasGaps()
}

// hasGaps reports whether every group has lately had one.
func (r *rate) hasGaps() bool { return r.suspected >= habit }

// spoilt takes the end of a group, and reports whether it has lost pictures.
func (r *rate) spoilt() bool {
	if r.suspected++; !r.suspect {
		r.suspected = 0
	}
	return r.pause && (r.declared == ConstantRate || r.skip)
}
