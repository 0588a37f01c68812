package media

import "time"

// Mark ties a track's numbers to its pictures: one group, and the timestamp that it began with. The zero value is none.
type Mark struct {
	Seq       Seq           `json:"seq"`
	Timestamp time.Duration `json:"timestamp"`
}

// Lead returns how far m's numbers are ahead of other's for the same timestamps, as a time.
func (m Mark) Lead(other Mark, period time.Duration) time.Duration {
	return time.Duration(m.Seq-other.Seq)*period - (m.Timestamp - other.Timestamp)
}
