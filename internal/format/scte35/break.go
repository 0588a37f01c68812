package scte35

import "time"

// Longest returns how long after an Out its break is taken to be over, if no In has come.
func (c Cue) Longest() time.Duration {
	const overrun, unplanned = 10 * time.Second, 15 * time.Minute
	if c.Duration == 0 {
		return unplanned
	}
	return c.Duration + overrun
}
