package room

import "time"

// GlanceEvery is how often a Room should be given a Glance while it sends. Readings and probes take seconds, in which a full queue starves the links.
const GlanceEvery = 20 * time.Millisecond

// Glance is what has happened at the port since the last one.
type Glance struct {
	Forwarded float64 // bits that went to other relays
	Dropped   bool    // the machine's own transmit queue overflowed
}

// brake holds the pace below the port's rate for a moment.
type brake struct {
	glancedAt                   time.Time
	overflowBegan, overflowedAt time.Time
	dropping                    float64 // the share of the pace that is given up for drops
	stretch                     float64 // the further time for which each bit holds the port, as a share of its own
}

// Glance takes one.
func (r *Room) Glance(g Glance, now time.Time) {
	// The brake is off again before the next burst. A port that stays slow is for the probes to find.
	const step, most, recovery = 0.1, 0.9, 650 * time.Millisecond
	// Drops that outlast a brake of overflow are an overflow, which ends with a lull. One that outlasts longest is not cured by braking.
	const overflow, lull, lasting, longest = 0.25, time.Second, 300 * time.Millisecond, 5 * time.Second
	b, p := &r.brake, r.port()
	span, pace := now.Sub(b.glancedAt).Seconds(), p.Pace()
	if b.glancedAt, b.stretch = now, 0; pace == 0 || span <= 0 {
		return
	}
	if g.Dropped {
		if b.dropping = min(b.dropping+step, most); b.dropping > overflow {
			if now.Sub(b.overflowedAt) > lull {
				b.overflowBegan = now
			}
			b.overflowedAt = now
		}
	} else {
		b.dropping = max(b.dropping-most*span/recovery.Seconds(), 0)
	}
	left := pace*(1-b.dropping) - max(g.Forwarded/span-r.cores.forwarded, 0)
	least := max(r.mean.bits/moverLimits.mean, pace/4) // any slower, and the viewers fall behind
	if b.overflowedAt.Sub(b.overflowBegan) > lasting && now.Sub(b.overflowBegan) < longest {
		// They must for a moment. No pace holds the repairs of what was dropped, and those would keep the port full.
		least = min(least, pace*(1-b.dropping))
	}
	b.stretch = max(pace/max(left, least)-1, 0)
}
