package grouping

import (
	"time"

	"github.com/hitless/hitless/internal/format/fmp4"
)

// FrameRate is the operator's word on whether the encoder skips pictures.
type FrameRate int

const (
	// AutoRate goes by the track's past.
	AutoRate FrameRate = iota
	// ConstantRate takes each gap for a loss.
	// In 168 runs with losses it let no short group pass, and AutoRate 92. It is off because
	// it would take a feed with uneven pictures off the air. Turn it on for an encoder that
	// never skips a picture, unless hitless mend marks its losses. See journal/bugs/group-that-lost-pictures-is-published-as-whole.md.
	ConstantRate
	// VariableRate takes each gap for the encoder's own, unless the codec or the feed shows otherwise.
	// It saves the up to two groups that AutoRate drops when a moving screen goes still. It is
	// off because losses then pass for whole. Turn it on for screens and slides. See the same entry.
	VariableRate
)

const (
	// A track's rate counts as constant once it has held for firstProof groups. One that
	// has been seen to change or pause by itself must hold for laterProof.
	firstProof, laterProof = 2, 30
	// This many odd steps in a row, or groups in a row with a gap, are the encoder's way and no loss.
	habit = 3
)

// rate tells pictures that the input has lost from those that were never made.
// Both leave a gap between decode times, so it goes by the operator's word, a count that the codec or the feed keeps, or the past.
type rate struct {
	declared   FrameRate
	references fmp4.References

	at    time.Duration // the latest decode time
	usual time.Duration // the step from one to the next
	held  time.Duration // since the last odd step
	odd   int           // steps in a row

	constant bool
	varied   bool // it has been constant, and then not

	signs
	gapped, suspected int // groups in a row
}

// signs are what the open group has shown.
type signs struct {
	gap   bool // at a constant rate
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
		r.constant = r.constant || r.held >= laterProof*group || r.held >= firstProof*group && !r.varied
		return
	}
	r.pause = r.pause || step > r.usual
	if r.odd, r.held = r.odd+1, 0; r.odd == habit {
		r.odd, r.usual = 0, step
		r.doubt()
	}
	// A busy encoder drops a picture now and then, and what it sends is whole.
	r.gap = r.gap || r.constant && step > r.usual*5/2
}

func (r *rate) doubt() { r.varied, r.constant, r.gap = r.varied || r.constant, false, false }

// suspects reports whether something may be lost beside the latest picture, so that a partner's copy of its group is better.
// Edges fetch that copy, so what comes in every group is let pass as the feed's way.
func (r *rate) suspects(s fmp4.Sample) bool {
	steady := r.declared == AutoRate && (r.constant || !r.varied)
	if r.suspect || !s.Break && (!steady || !r.pause && s.Length() <= r.usual*7/4) {
		return false
	}
	r.suspect = true
	return r.suspected < habit
}

// spoilt takes the end of a group, and reports whether it has lost pictures.
func (r *rate) spoilt() bool {
	if r.gapped++; !r.gap {
		r.gapped = 0
	}
	if r.suspected++; !r.suspect {
		r.suspected = 0
	}
	if r.gapped == habit {
		r.doubt()
	}
	return r.gap && r.declared == AutoRate || r.pause && (r.declared == ConstantRate || r.skip)
}
