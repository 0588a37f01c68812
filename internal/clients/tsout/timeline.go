package tsout

const (
	// astray is how much later than its age asks a group may be sent. A channel whose times leap further has stepped.
	astray = 2 * second
	// The clock makes up for a drift over this long, and within the range that decoders follow.
	settleOver, maxHaste = 2000 * second, 100e-6
	// maxWander is the most that two groups' ages differ by without a step.
	maxWander = 100 * ms
	maxShifts = 4
)

// A timeline says what is added to the channel's times. Every track takes the same shift, so they stay in step.
// Earlier shifts are kept, since the tracks come to a step one by one.
type timeline struct {
	shifts []int64 // the newest first
	steps  int64
	end    int64 // the latest time that has been placed

	behind, drift int64
	haste         float64 // how much faster than the machine's the multiplex's clock runs
}

// find returns the newest shift within a range.
func (l *timeline) find(least, most int64) (int64, bool) {
	for _, shift := range l.shifts {
		if least <= shift && shift <= most {
			return shift, true
		}
	}
	return 0, false
}

// use notes that a group has been placed with a new shift.
func (l *timeline) use(shift int64) {
	if len(l.shifts) > 0 {
		l.steps++
	}
	l.shifts = append([]int64{shift}, l.shifts[:min(len(l.shifts), maxShifts-1)]...)
}

// steer makes the clock follow the encoder's, given how much later than its age asks a group has been placed.
func (l *timeline) steer(behind int64) {
	if change := behind - l.behind; max(change, -change) < maxWander {
		l.drift += change
	}
	l.behind = behind
	l.haste += (min(max(float64(l.drift)/settleOver, -maxHaste), maxHaste) - l.haste) / 32
}
