package viewer

import "time"

// takePlace returns the turn of a viewer whose seat would give it free. One that has moved goes no
// later than at its last relay: its player is used to that, and the end of a burst would use up its margin.
// A place is a turn in milliseconds, counted from 1.
func (v *Viewer) takePlace(free time.Duration) time.Duration {
	if v.Place > 0 {
		free = min(free, time.Duration(v.Place-1)*time.Millisecond)
	}
	v.place.Store(uint64((free+time.Millisecond-1)/time.Millisecond) + 1)
	return free
}
