package splice

import "time"

// Second copies are rationed over all of a relay's tracks. What delays one track
// usually delays hundreds, and if links or CPUs are what is short, a second copy of
// each keeps them short. The limits are shares of the tracks.
const (
	// leastTracks is what a relay with fewer is taken to have.
	leastTracks = 128

	// A hedge is owed for until it supplies a group. With much owed, a hedge needs
	// word that its route has the group, and with more, the group must be all but lost.
	blindHedges    = 0.25
	informedHedges = 0.75
	hedgesASecond  = 0.02

	trialsAtOnce  = 1.0 / 16
	trialsASecond = trialsAtOnce / float64(trialTime/time.Second)
)

// ration is a leaky bucket.
type ration struct {
	owed float64
	at   time.Time
}

// take books one more, unless limit are owed already.
func (r *ration) take(now time.Time, limit, perSecond float64) bool {
	r.owed, r.at = max(r.owed-now.Sub(r.at).Seconds()*perSecond, 0), now
	if r.owed+1 > limit {
		return false
	}
	r.owed++
	return true
}

func (r *ration) giveBack() { r.owed-- }

func (h *Host) share(of float64) float64 { return of * float64(max(h.tracks, leastTracks)) }

func (h *Host) takeHedge(now time.Time, limit float64) bool {
	return h.hedges.take(now, h.share(limit), h.share(hedgesASecond))
}

// takeDetour has a ration of its own. A detour is only watched at first, and is needed
// most when hedges have been doing no good.
func (h *Host) takeDetour(now time.Time) bool {
	return h.detours.take(now, h.share(1), h.share(hedgesASecond))
}

func (h *Host) takeTrial(now time.Time) bool {
	return h.trials.take(now, h.share(trialsAtOnce), h.share(trialsASecond))
}
