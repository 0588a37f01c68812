package client

import (
	"context"
	"slices"
	"time"
)

// A relay that drains is sound, and has the open group. A second copy of that would be a burst, which fills
// the queue of a narrow line before anything shows that it is one.

const (
	// handoverPeriod is the longest for which edges have two boundaries to change at while the draining relay lingers.
	handoverPeriod = 2500 * time.Millisecond
	handoverPoll   = 20 * time.Millisecond
)

// handsOver returns the uplink to a draining relay that can be left the open groups, if any. A pair's edges give a source 1 s
// to show up at its next relay, and then change to the standby. A relay that has never told of viewers would not tell of a partner.
// On QUIC, real relays skipped more groups with a handover than without.
func (k *keeper) handsOver() *uplink {
	if u := k.current; u != nil && u.state == uplinkDraining && u.watched && !k.p.paired.Load() && !u.sess.Kind().OverQUIC() {
		return u
	}
	return nil
}

// awaitHandover waits until a draining relay has all the groups that have begun, and returns the number above
// those. It returns 0 as soon as that relay fails, or is not being sent them.
func (u *uplink) awaitHandover(ctx context.Context, t *Track) uint64 {
	old, period := u.follows, t.declaration().Period
	if period == 0 || period > handoverPeriod {
		return 0
	}
	t.mu.Lock()
	next, began := t.next, time.Now()
	t.mu.Unlock()
	for old.ctx.Err() == nil && old.spokeWithin(silentProbes*probeInterval, time.Now()) && time.Since(began) < period+sideBehindAfter {
		old.mu.Lock()
		supplied, received := slices.Contains(old.supplies, t), old.received
		old.mu.Unlock()
		if t.beganBetween(began, received) {
			u.mu.Lock()
			defer u.mu.Unlock()
			u.tookOver = later(u.tookOver, began)
			return next
		}
		if !supplied {
			return 0
		}
		select {
		case <-time.After(handoverPoll):
		case <-u.p.closing:
			return 0
		case <-ctx.Done():
			return 0
		}
	}
	return 0
}

func (u *uplink) tookOverAt() time.Time {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.tookOver
}
