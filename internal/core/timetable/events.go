package timetable

import "time"

// OnArrival is so little lateness that an event's arrival dates it.
const OnArrival = 100 * time.Millisecond

// Events dates the events of a pause by their timestamps, since they may come before the media's backlog or after it.
// Nothing vouches for those timestamps, so they count only once they have been seen to keep time.
type Events struct {
	born    time.Time // of the last event that was dated otherwise
	stamp   time.Duration
	trusted bool
}

// Due returns when an event was due by its timestamp, and whether that is markedly before it seems to have been born.
func (c *Events) Due(born time.Time, stamp time.Duration) (due time.Time, late bool) {
	due = c.born.Add(stamp - c.stamp)
	return due, c.trusted && stamp > c.stamp && born.Sub(due) > OnArrival
}

// Note takes an event whose birth is known. One that comes in a burst shows nothing about the timestamps.
func (c *Events) Note(born time.Time, stamp time.Duration) {
	if passed := born.Sub(c.born); passed > OnArrival {
		c.trusted = !c.born.IsZero() && (stamp-c.stamp-passed).Abs() < passed/2
	}
	c.born, c.stamp = born, stamp
}
