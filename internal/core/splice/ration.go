package splice

import (
	"sync"
	"time"
)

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

	// A detour's reports load every relay on its path, which may be what is at fault. So a track gets about one, and is
	// paid back if a detour takes over. Tracks with time to spare leave some for those whose groups are due.
	earlyDetours, detoursAtOnce, detoursASecond = 0.5, 1, 0.02

	// Catalogs are merged under a shard's lock, at about 2 µs for each member of their objects. Ordinary ones are not rationed.
	ordinaryMembers, membersASecond = 512, 50_000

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

// Rations are a relay's. They are safe for concurrent use, and the zero value is ready.
type Rations struct {
	mu                      sync.Mutex
	tracks                  int
	hedges, detours, trials ration
	merges                  ration
}

func (r *Rations) addTracks(count int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.tracks += count
}

// take books one of a ration, whose limit and rate are shares of the tracks.
func (r *Rations) take(of *ration, now time.Time, limit, perSecond float64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	tracks := float64(max(r.tracks, leastTracks))
	return of.take(now, limit*tracks, perSecond*tracks)
}

func (r *Rations) takeHedge(now time.Time, limit float64) bool {
	return r.take(&r.hedges, now, limit, hedgesASecond)
}

func (r *Rations) giveBackHedge() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.hedges.owed--
}

// takeDetour has a ration of its own, since a detour is needed most when hedges have been doing no good.
func (r *Rations) takeDetour(now time.Time, limit float64) bool {
	return r.take(&r.detours, now, limit, detoursASecond)
}

func (r *Rations) giveBackDetours(count int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.detours.owed -= float64(count)
}

func (r *Rations) takeTrial(now time.Time) bool {
	return r.take(&r.trials, now, trialsAtOnce, trialsASecond)
}

// takeMerge books the merging of catalogs that have so many members.
func (r *Rations) takeMerge(now time.Time, members int) bool {
	if members <= ordinaryMembers {
		return true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.merges.take(now, membersASecond, membersASecond) {
		return false
	}
	r.merges.owed += float64(members)
	return true
}
