package media

import "time"

// Mark ties a track's numbers to its pictures: one group, and the timestamp that it began with. The zero value is none.
type Mark struct {
	Seq       Seq           `json:"seq"`
	Timestamp time.Duration `json:"timestamp"`
	// Shift and Origin are the Timeline's, if the source states them.
	Shift  time.Duration `json:"shift,omitempty"`
	Origin int64         `json:"origin,omitempty"`
}

// Lead returns how far m's numbers are ahead of other's for the same timestamps, as a time.
func (m Mark) Lead(other Mark, period time.Duration) time.Duration {
	return time.Duration(m.Seq-other.Seq)*period - (m.Timestamp - other.Timestamp)
}

// Foretells reports whether a partner that goes by m would number its groups as a later mark does.
func (m Mark) Foretells(later Mark, period time.Duration) bool {
	const wander = 100 * time.Millisecond // of keyframes, and of blocks of sound
	return m != Mark{} && m.Shift == later.Shift && m.Origin == later.Origin && later.Lead(m, period).Abs() < max(period/8, min(wander, period/2))
}

// Timeline is where a channel's timestamps stand. The zero value says that nothing is known.
type Timeline struct {
	Reached time.Duration // the timestamp that a source has reached, or would have if it had gone on
	Live    bool          // it is on the air,
	Idle    time.Duration // or was last known to be so long ago
	Shift   time.Duration // what it adds to its feed's times
	Origin  int64         // the Unix time, in ms, that it gives to timestamp 0
}
