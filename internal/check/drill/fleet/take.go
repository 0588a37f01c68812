package fleet

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/daemon/report"
	"github.com/hitless/hitless/internal/daemon/takefile"
)

// takesAtOnce bounds the open files. Each take waits for its receipts, so one at a time would be late.
const takesAtOnce = 128

// operate makes and ends the takes that are given to the relay.
func (r *relay) operate(ctx context.Context, clock plan.Clock) {
	f, name := r.fleet, r.fleet.Plan.Relays[r.index].Name
	var requests errgroup.Group
	requests.SetLimit(takesAtOnce)
	own := slices.DeleteFunc(slices.Clone(f.Plan.Takes), func(take *plan.Fault) bool { return take.To != name })
	clock.Follow(ctx, own, func(take *plan.Fault, undo bool) {
		for _, s := range take.Sources {
			request := report.TakeRequest{Channel: s.Channel.Path, Auto: undo}
			if !undo {
				request.Source = s.Name
			}
			requests.Go(func() error {
				_, err := r.admin.Take(ctx, f.OperatorToken, request)
				return err
			})
		}
	})
	if err := requests.Wait(); err != nil && ctx.Err() == nil {
		f.fail("a take at relay %s: %v", name, err)
	}
}

// forgetTakes removes what an earlier drill has saved with a relay's credentials.
func (f *Fleet) forgetTakes(relay string) error {
	if f.Credentials == nil {
		return nil
	}
	path := takefile.Path(f.Credentials(relay), relay)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) { // the directory may be read-only
		return nil
	}
	return os.Remove(path)
}
