package timetable

import "time"

const (
	// An encoder's clock may run slower than ours by one part in slowClock.
	slowClock = 1000
	// driftWindow is long enough to hold a frame that nothing held up.
	driftWindow = 10 * time.Second
)

// drift moves a timetable later for an encoder's slow clock, which shows as lateness that creeps up.
// Lateness that stays as it is, or is more than jitter, is the source's own, and must not wear off.
type drift struct {
	elapsed      time.Duration // of the present window
	least, floor time.Duration // lateness in that, and in the one before
	lost         time.Duration // by a slow clock, in the present window
}

// frame takes the unforgiven lateness of a frame that came after some wait, and returns how far to move the timetable.
func (d *drift) frame(late, waited time.Duration) (step time.Duration) {
	if d.floor < lateAt {
		step = max(min(waited/slowClock, late-d.floor), -d.lost)
	}
	d.lost, d.least = d.lost+step, min(d.least, max(late-step, 0))
	if d.elapsed += waited; d.elapsed >= driftWindow {
		*d = drift{least: lateAt, floor: d.least}
	}
	return step
}
