package tsout

import "slices"

const (
	// astray is how much later than its age asks a group may be sent. A channel whose times leap further has stepped.
	astray = 2 * second
	// The clock follows an encoder's within the range that decoders do, as measured over some stretches of this length.
	stretch, stretches, maxHaste = 240 * second, 5, 100e-6
	// It makes up for what it has fallen behind over this long, and by little of the 30 ppm that the standard allows.
	settleOver, maxSettling = 4000 * second, 5e-6
	// Its rate changes by no more than the standard's 0.075 Hz a second, of 27 MHz, unless it is further out than a standard encoder can put it.
	maxSlew, maxDrift = 0.07 / 27e6 / second, 250 * ms
	// maxWander is the most that two groups' ages differ by without a step.
	maxWander = 100 * ms
	maxShifts = 4
)

// A timeline says what is added to the channel's times. Every track takes the same shift, so they stay in step.
// Earlier shifts are kept, since the tracks come to a step one by one.
type timeline struct {
	shifts []int64 // the newest first
	from   uint64  // the number of the group that began it
	steps  int64
	spread int64 // the furthest that tracks have come apart
	end    int64 // the latest time that has been placed

	behind, drift int64
	haste         float64 // how much faster than the machine's the multiplex's clock runs,
	gained        float64 // and what that has come to
	steered       int64   // by then

	last, open reading            // of two stretches
	paces      [stretches]float64 // the encoder's against the machine's, between the latest
}

// A reading adds up when groups came, and how far the encoder's clock had then gained on the machine's.
type reading struct {
	from             int64
	groups, at, lead float64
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
// It goes by the middle pace of several stretches, since a feed that begins to come sooner is no faster.
func (l *timeline) steer(now, behind int64) {
	if l.open.groups == 0 {
		l.open.from, l.steered, l.behind = now, now, behind
	}
	if change := behind - l.behind; max(change, -change) < maxWander {
		l.drift += change
	}
	passed := float64(now - l.steered)
	l.gained += l.haste * passed
	l.behind, l.steered = behind, now
	if o := l.open; now-o.from >= stretch {
		if l.last.groups > 0 {
			copy(l.paces[1:], l.paces[:])
			l.paces[0] = (o.lead/o.groups - l.last.lead/l.last.groups) / (o.at/o.groups - l.last.at/l.last.groups)
		}
		l.last, l.open = o, reading{from: now}
	}
	l.open.groups, l.open.at, l.open.lead = l.open.groups+1, l.open.at+float64(now), l.open.lead+float64(l.drift)+l.gained

	pace := slices.Sorted(slices.Values(l.paces[:]))[stretches/2]
	wanted := pace + min(max(float64(l.drift)/settleOver, -maxSettling), maxSettling)
	change := (min(max(wanted, -maxHaste), maxHaste) - l.haste) / 128
	if max(l.drift, -l.drift) < maxDrift {
		change = min(max(change, -maxSlew*passed), maxSlew*passed)
	}
	l.haste += change
}
