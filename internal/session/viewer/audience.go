package viewer

import (
	"sync"
	"sync/atomic"
	"time"
)

// audience is a track's subscriptions. Waking them takes time that grows with
// their number, so the core only raises a flag, and the track's goroutine does it.
type audience struct {
	// What has changed since the track's goroutine last looked: something for every
	// subscription, a batch to send ahead, early frames, and who holds the track.
	allDue, batchDue, framesDue, demandChanged atomic.Bool

	takers [early + 1]atomic.Int64 // by delivery

	mu      sync.Mutex
	members []*subscription
}

func (a *audience) add(s *subscription) {
	a.mu.Lock()
	defer a.mu.Unlock()
	s.index = len(a.members)
	a.members = append(a.members, s)
	a.takers[s.delivery].Add(1)
}

func (a *audience) remove(s *subscription) {
	a.mu.Lock()
	defer a.mu.Unlock()
	last := len(a.members) - 1
	a.members[s.index] = a.members[last]
	a.members[s.index].index = s.index
	a.members[last] = nil
	a.members = a.members[:last]
	a.takers[s.delivery].Add(-1)
}

// rouse appends to woken the subscriptions that were idle, and now need a turn. It leaves
// out those whose delivery is less eager than least, unless they need a head start.
func (a *audience) rouse(woken []*subscription, least delivery, v *view) []*subscription {
	now := time.Now()
	_, resuming := v.leftToResume(now)
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, s := range a.members {
		if (s.delivery >= least || resuming && s.needsHeadStart(v, now)) && s.rouse() {
			woken = append(woken, s)
		}
	}
	return woken
}

// run passes the track's changes on to its subscriptions, until it is dropped.
func (t *track) run() {
	var (
		a         = &t.audience
		woken     []*subscription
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
		all, least := a.allDue.Swap(false), early
		if a.batchDue.Swap(false) {
			least = ahead
		}
		if all {
			least = whole
		}
		wait := t.hub.batchInterval() - time.Since(lastBatch)
		v := t.look()
		switch {
		case least == early && !a.framesDue.Load():
		case least == early && wait > 0:
			batch.Reset(wait)
		default:
			a.framesDue.Store(false)
			lastBatch = time.Now()
			woken = a.rouse(woken[:0], least, &v)
			t.hub.scheduler.enqueue(&v, woken...)
			clear(woken)
		}
		if all {
			t.reprice(&v)
			if !proven && v.proven() {
				proven = true
				t.hub.mu.Lock()
				t.hub.removeUnproven(t)
				t.hub.mu.Unlock()
			}
		}
		if a.demandChanged.Swap(false) {
			t.hub.reportDemand(t)
		}
	}
}
