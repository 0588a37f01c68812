package fanout

import (
	"sync/atomic"
	"time"
)

// An Audience is a track's subscriptions. Its methods are never called under the core's lock.
type Audience interface {
	// Wake follows a change that concerns the deliveries from least on.
	Wake(least Delivery, v *View)
	// Reprice follows any change but one of the open group.
	Reprice(v *View)
	// FrameInterval is how long early frames gather between two calls of Wake.
	FrameInterval() time.Duration
}

// news is what has changed since the track's goroutine last looked. Waking an Audience takes time
// that grows with its size, so the core only raises a flag, and that goroutine does it.
type news struct {
	all, batch, frames, demand atomic.Bool
}

// CountTakers adds n to the subscriptions that take a delivery. The open group's changes wake nobody if it has none.
func (t *Track) CountTakers(d Delivery, n int64) { t.takers[d].Add(n) }

// run passes the track's changes on to its Audience, until it is dropped.
func (t *Track) run() {
	var (
		lastBatch time.Time
		proven    bool
		batch     = time.NewTimer(time.Hour) // set when a batch has to wait
	)
	defer batch.Stop()
	for {
		select {
		case <-t.dropped:
			return
		case <-t.poked:
		case <-batch.C:
		}
		all, least := t.news.all.Swap(false), Early
		if t.news.batch.Swap(false) {
			least = Ahead
		}
		if all {
			least = Whole
		}
		wait := t.Audience.FrameInterval() - time.Since(lastBatch)
		v := t.Look()
		switch {
		case least == Early && !t.news.frames.Load():
		case least == Early && wait > 0:
			batch.Reset(wait)
		default:
			t.news.frames.Store(false)
			lastBatch = time.Now()
			t.Audience.Wake(least, &v)
		}
		if all {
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
