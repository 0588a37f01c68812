package room

import "time"

// A player's timing is set when it joins, and a still picture then looks like any thin channel. So a viewer's
// slot also allows for the place that its copy would have if every picture began to move. See journal/slots-for-a-peak.md.
const (
	// A track may come to take mostRise times its bitrate, but no more than usualBitrate.
	mostRise, usualBitrate = 8, 3e6
)

// peakSlot is a place in the schedule of such copies.
type peakSlot struct {
	at   time.Duration
	bits float64
}

// bookPeak returns one. A relay keeps only as many viewers as fit by the last slot, so any more are spread over all of them.
func (r *Room) bookPeak(p Price) peakSlot {
	if p.Thin() { // its ends are not held
		return peakSlot{}
	}
	step := int(r.peaks.earliest(demand{r.port().Rate(), 1}) / slotStep)
	if step == len(r.peaks) {
		step = 0
		for i := range r.peaks {
			if r.peaks[i].bits <= r.peaks[step].bits {
				step = i
			}
		}
	}
	bits := max(p.Size+p.Lulled, min(mostRise*p.Size, usualBitrate*p.Period.Seconds()))
	r.peaks[step].bits += bits
	return peakSlot{time.Duration(step) * slotStep, bits}
}
