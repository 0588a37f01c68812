package lite

import (
	"math"
	"time"
)

const paceStep = 20 * time.Millisecond

// PacePriority is the priority by which a viewer who resumes states the least age at which a group has been sent to it.
// Its player runs a fixed margin behind that. The younger, the higher the priority.
func PacePriority(age time.Duration) uint8 {
	return math.MaxUint8 - uint8(min(max(age/paceStep, 0), math.MaxUint8-1))
}

// Pace undoes PacePriority.
func (m Terms) Pace() (age time.Duration, stated bool) {
	return time.Duration(math.MaxUint8-m.Priority) * paceStep, m.Priority != 0 && m.Start != 0
}
