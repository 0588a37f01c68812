package fanout

import (
	"sync/atomic"
	"time"
)

// An Audience is a track's subscriptions. Its methods are never called under the core's lock.
type Audience interface {
	// Wake follows a change. If early frames are left to gather, it returns how soon it must be called again.
	Wake(change Change, v *View) (again time.Duration)
	// Reprice follows any change but one of the open group.
	Reprice(v *View)
}

// Change is what has happened to a track. Each includes those before it.
type Change uint8

// The changes.
const (
	NoChange  Change = iota
	NewFrames        // the open group has begun, grown or been cut
	NewBatch
	AnyChange
)

// news is what has changed since the track's goroutine last looked. Waking an Audience takes time
// that grows with its size, so the core only raises a flag, and that goroutine does it.
type news struct {
	all, batch, frames, demand atomic.Bool
}

func (n *news) take() Change {
	switch all, batch, frames := n.all.Swap(false), n.batch.Swap(false), n.frames.Swap(false); {
	case all:
		return AnyChange
	case batch:
		return NewBatch
	case frames:
		return NewFrames
	}
	return NoChange
}

// CountTakers adds n to the subscriptions that take a delivery. The open group's changes wake nobody if it has none.
func (t *Track) CountTakers(d Delivery, n int64) { t.takers[d].Add(n) }

// run passes the track's changes on to its Audience, until it is dropped.
func (t *Track) run() {
	proven, gathered := false, time.NewTimer(time.Hour)
	defer gathered.Stop()
	var v View
	for {
		select {
		case <-t.dropped:
			return
		case <-t.poked:
		case <-gathered.C:
		}
		change := t.news.take()
		v = t.Look()
		if again := t.Audience.Wake(change, &v); again > 0 {
			gathered.Reset(again)
		}
		if change == AnyChange {
			t.Audience.Reprice(&v)
			if !proven && v.Proven() {
				proven = true
				t.hub.mu.Lock()
				t.hub.removeUnproven(t)
				t.hub.mu.Unlock()
			}
		}
		if t.news.demand.Swap(false) {
			t.hub.reportDemand(t)
		}
	}
}
