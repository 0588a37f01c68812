package grouping

import "time"

const (
	// A track's rate counts as constant once it has held for firstProof groups. One that
	// has been seen to change or pause by itself must hold for laterProof.
	firstProof, laterProof = 2, 30
	// This many odd steps in a row, or groups in a row with a gap, are the encoder's way and no loss.
	habit = 3
)

// rate tells pictures that the input has lost from those that were never made.
// Only the past can: both leave a gap between decode times.
type rate struct {
	at    time.Duration // the latest decode time
	usual time.Duration // the step from one to the next
	held  time.Duration // since the last odd step
	odd   int           // steps in a row

	constant bool
	varied   bool // it has been constant, and then not

	gap    bool // the open group has one, at a constant rate
	gapped int  // groups in a row
}

// add takes the time at which a picture is decoded, or at which a group's last one ends.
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
	if r.odd, r.held = r.odd+1, 0; r.odd == habit {
		r.odd, r.usual = 0, step
		r.doubt()
	}
	// A busy encoder drops a picture now and then, and what it sends is whole.
	r.gap = r.gap || r.constant && step > r.usual*5/2
}

func (r *rate) doubt() { r.varied, r.constant, r.gap = r.varied || r.constant, false, false }

// spoilt takes the end of a group, and reports whether it has lost pictures.
func (r *rate) spoilt() bool {
	if r.gapped++; !r.gap {
		r.gapped = 0
	}
	if r.gapped == habit {
		r.doubt()
	}
	return r.gap
}
