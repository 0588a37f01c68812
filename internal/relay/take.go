package relay

import (
	"context"
	"log/slog"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/core"
	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/core/status"
)

const (
	// receiptsWithin is how long a take is given to cross the mesh, be saved and be confirmed.
	receiptsWithin = 2 * time.Second
	receiptsEvery  = 5 * time.Millisecond
	// saveAgainAfter is the time between attempts while the disk refuses them.
	saveAgainAfter = 5 * time.Second
)

// Take makes the whole mesh prefer a source of a channel, or ends that for "". It returns when every
// relay in reach has saved the take or failed to, or else names those that have not said so in time.
func (r *Relay) Take(ctx context.Context, take status.Take) (got status.Receipts, err error) {
	r.engine.router.do(func(c *core.Router, now time.Time) { got.Take, err = c.Routes.Take(now, take) })
	ctx, cancel := context.WithTimeout(ctx, receiptsWithin)
	defer cancel()
	for ; err == nil; time.Sleep(receiptsEvery) {
		r.engine.router.do(func(c *core.Router, _ time.Time) {
			if got.Unconfirmed, got.Unsaved = c.Routes.Unconfirmed(take.Channel), c.Routes.Unsaved(take.Channel); c.Routes.TakeOf(take.Channel) != got.Take {
				err = route.ErrLaterTake
			}
		})
		if len(got.Unconfirmed) == 0 || ctx.Err() != nil {
			break
		}
	}
	return got, err
}

// StateBlank takes an outside monitor's word on the picture of a source that enters here; see core.Shard.StateBlank.
func (r *Relay) StateBlank(channel, source string, blank bool, stands time.Duration) (err error) {
	r.engine.shardOf(channel).do(func(s *core.Shard, now time.Time) { err = s.StateBlank(now, channel, source, blank, stands) })
	return err
}

// TakeOf returns a channel's latest take, or the zero Take. It waits for no part of the core.
func (r *Relay) TakeOf(channel string) status.Take {
	found, _ := r.takes.Load(channel)
	take, _ := found.(status.Take)
	return take
}

// Choices returns every take and failure, ended ones too.
func (r *Relay) Choices() status.Choices {
	return readRouter(r.engine.router, func(c *core.Router) status.Choices { return c.Routes.Choices() })
}

// sealedTakes implements session.Takes.
type sealedTakes struct {
	*Relay
	*auth.Store
}

// RestoreTake implements session.Takes.
func (r *Relay) RestoreTake(take status.Take) {
	r.engine.router.post(func(c *core.Router, now time.Time) { c.Routes.Recall(now, take) })
}

// restore takes effect before anything that the router is told afterwards.
func (r *Relay) restore(kept status.Choices) {
	r.engine.router.post(func(c *core.Router, now time.Time) { c.Routes.Restore(now, kept) })
}

// noteTakes returns the core's OnTake. report may be nil.
func (r *Relay) noteTakes(report func(status.Take)) func(status.Take) {
	return func(take status.Take) {
		r.takes.Store(take.Channel, take)
		if r.SaveTakes(); report != nil {
			report(take)
		}
	}
}

// noteFailures returns the core's OnFailure. report may be nil.
func (r *Relay) noteFailures(report func(status.Failure)) func(status.Failure) {
	return func(failure status.Failure) {
		if r.SaveTakes(); report != nil {
			report(failure)
		}
	}
}

// SaveTakes has Config.Save called soon, if there is anything to save.
func (r *Relay) SaveTakes() { poke(r.unsaved) }

// keepSaved saves the takes after each change, until ctx ends. All the changes made during one write share the next.
func (r *Relay) keepSaved(ctx context.Context, save func(status.Choices) error, log *slog.Logger) {
	var again <-chan time.Time // set while the disk refuses
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.unsaved:
		case <-again:
		}
		all := r.Choices()
		if len(all.Takes)+len(all.Failures) == 0 { // as when the router has stopped
			continue
		}
		saved := false
		if save != nil {
			err := save(all)
			if err != nil && again == nil {
				log.Error("cannot save the takes; they still apply, and the relay keeps trying", "error", err)
			}
			if saved, again = err == nil, nil; !saved {
				again = time.After(saveAgainAfter)
			}
		}
		r.engine.router.post(func(c *core.Router, now time.Time) { c.Routes.Saved(now, all.Takes, saved) })
	}
}
