package viewer

import (
	"sync"
	"sync/atomic"
	"time"
)

// audience is a track's subscriptions. Waking them takes time that grows with
// their number, so the core only raises a flag, and the track's goroutine does it.
type audience struct {
	allDue, streamersDue, demandChanged atomic.Bool
	streamers                           atomic.Int64

	mu      sync.Mutex
	members []*subscription

	share share // guarded by admission.mu
}

func (a *audience) add(s *subscription) {
	a.mu.Lock()
	defer a.mu.Unlock()
	s.seat = len(a.members)
	a.members = append(a.members, s)
	if s.streams {
		a.streamers.Add(1)
	}
}

func (a *audience) remove(s *subscription) {
	a.mu.Lock()
	defer a.mu.Unlock()
	last := len(a.members) - 1
	a.members[s.seat] = a.members[last]
	a.members[s.seat].seat = s.seat
	a.members[last] = nil
	a.members = a.members[:last]
	if s.streams {
		a.streamers.Add(-1)
	}
}

// rouse appends to woken the subscriptions that were idle, and now need a slot.
func (a *audience) rouse(woken []*subscription, all bool) []*subscription {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, s := range a.members {
		if (all || s.streams) && s.rouse() {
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
		all, streamers := a.allDue.Swap(false), a.streamersDue.Load()
		if wait := t.hub.batchInterval() - time.Since(lastBatch); streamers && !all && wait > 0 {
			batch.Reset(wait)
			streamers = false
		}
		if all || streamers {
			a.streamersDue.Store(false)
			lastBatch = time.Now()
			woken = a.rouse(woken[:0], all)
			u := turnEarly
			if all {
				u = turnDue
			}
			t.hub.slots.enqueue(u, woken...)
			clear(woken)
		}
		if all {
			v := t.look()
			t.hub.admission.reprice(&a.share, &v)
			if !proven && v.proven() {
				proven = true
				t.hub.mu.Lock()
				t.hub.settleGuess(t)
				t.hub.mu.Unlock()
			}
		}
		if a.demandChanged.Swap(false) {
			t.hub.reportDemand(t)
		}
	}
}
