package relay

import (
	"context"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/core"
	"github.com/hitless/hitless/internal/core/status"
)

const (
	// receiptsWithin is how long a take is given to cross the mesh and be confirmed.
	receiptsWithin = 2 * time.Second
	receiptsEvery  = 5 * time.Millisecond
)

// Take makes the whole mesh prefer a source of a channel, or ends that for "". It returns when every
// relay in reach has the take, or else names those that have not said so in time.
func (r *Relay) Take(ctx context.Context, channel, source, holder string) (take status.Take, unconfirmed []string, err error) {
	r.engine.router.do(func(c *core.Router, now time.Time) { take, err = c.Routes.Take(now, channel, source, holder) })
	ctx, cancel := context.WithTimeout(ctx, receiptsWithin)
	defer cancel()
	for replaced := false; err == nil; time.Sleep(receiptsEvery) {
		r.engine.router.do(func(c *core.Router, _ time.Time) {
			unconfirmed, replaced = c.Routes.Unconfirmed(channel), c.Routes.TakeOf(channel) != take
		})
		if replaced {
			return take, nil, nil
		}
		if len(unconfirmed) == 0 || ctx.Err() != nil {
			break
		}
	}
	return take, unconfirmed, err
}

// TakeOf returns a channel's latest take, or the zero Take. It waits for no part of the core.
func (r *Relay) TakeOf(channel string) status.Take {
	found, _ := r.takes.Load(channel)
	take, _ := found.(status.Take)
	return take
}

// sealedTakes implements session.Takes.
type sealedTakes struct {
	*Relay
	*auth.Store
}

// RestoreTake implements session.Takes.
func (r *Relay) RestoreTake(take status.Take) bool {
	if !r.Ready() {
		return false
	}
	r.engine.router.do(func(c *core.Router, now time.Time) { c.Routes.RestoreTake(now, take) })
	return true
}

// noteTakes returns the core's OnTake. report may be nil.
func (r *Relay) noteTakes(report func(status.Take)) func(status.Take) {
	return func(take status.Take) {
		if r.takes.Store(take.Channel, take); report != nil {
			report(take)
		}
	}
}
