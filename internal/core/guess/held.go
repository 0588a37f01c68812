package guess

import "time"

// held dates the late groups of a track without timestamps that sends each one whole. They are born when they
// were due to be sent, though their first frames were made most of a period before. A group that is on time
// is spared that, as its source may send ahead. Of a late one, freshness wins.
type held struct {
	by time.Duration // how much of the period the latest punctual group's frames did not fill
}

// heldLate is more than such groups wander by, and less than the default budget leaves those of 3 s.
const heldLate = 900 * time.Millisecond

// charge takes a group that has ended, and returns how much older it may be than its birth says.
func (h *held) charge(g *Group, born time.Time, k *cadence, unstamped bool) time.Duration {
	switch late := g.arrived.Sub(born); {
	case !unstamped || !k.steady:
		h.by = 0
	case late >= heldLate:
		return h.by
	case late < lateAt && g.counted && g.last-g.first < k.period+lateAt: // it did not stall
		if h.by = 0; g.rushed() && g.frames >= k.frames {
			h.by = max(k.period-k.step-(g.last-g.first), 0)
		}
	}
	return 0
}
