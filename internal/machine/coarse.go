package machine

import "time"

// Coarse lengthens a wait to end on a multiple of grain, so that many timers share
// one wake-up. Waking an idle process costs far more than most timers' work.
func Coarse(wait, grain time.Duration) time.Duration {
	end := time.Now().Add(wait)
	return wait + end.Add(grain-1).Truncate(grain).Sub(end.Round(0))
}
