package record

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
)

// Two recorders may get a channel from two encoders that share no clock. Their groups of one number then have other pictures,
// so the recording stays with one encoder for as long as a recorder saves that. See journal/bugs/two-recorders-repeat-pictures.md.

var errRepeats = fmt.Errorf("%w: it has pictures of the last, which another encoder made", errMisplaced)

// yield reports whether another recorder has saved a group's number. If that one had another copy of the group before,
// it waits until this one is overdue, and then fails with errRepeats if this one would show some pictures again.
// A slate is no rival.
func (c *channel) yield(ctx context.Context, a *arrival) (taken bool, _ error) {
	const patience, every, jitter = time.Second, 400 * time.Millisecond, 150 * time.Millisecond
	if !a.ownClock {
		return false, nil
	}
	best := func(number media.Seq) (*listed, error) {
		groups, err := c.readTrack(ctx, number, a.track)
		if i := slices.IndexFunc(groups, func(g listed) bool { return g.number == number && !g.damaged && !g.slate }); i >= 0 {
			return &groups[i], nil
		}
		return nil, err
	}
	before, err := best(a.number - 1)
	if before == nil || before.sum == a.previous {
		return false, err
	}
	// How long after this copy came the other recorder's is due.
	due := before.saved.Add(a.duration).Sub(c.storeDate(a))
	for {
		if rival, err := best(a.number); rival != nil || err != nil {
			return rival != nil, err
		} else if due > 2*a.duration { // the store has been slow, so its dates say nothing
			return false, nil
		}
		if time.Since(a.came) > due+patience {
			break
		} else if !sleep(ctx, every) {
			return false, ctx.Err()
		}
	}
	if due > jitter {
		return false, errRepeats
	}
	return false, nil
}
