package drill

import (
	"context"
	"net/http"

	"golang.org/x/sync/errgroup"

	"github.com/hitless/hitless/internal/check/drill/fleet"
	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/drill/load"
	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/check/localmesh"
)

// Machines stand in for the processes and the network of a drill.
type Machines interface {
	load.Network
	// StartRelay is a fleet.Launch.
	StartRelay(name string, args []string) (localmesh.Child, error)
	// StartSource runs one life of a source as a process.
	StartSource(s *plan.Source, life int, run func(context.Context) error) localmesh.Child
	// Admin reaches the relays' admin ports.
	Admin() *http.Client
	// Strike applies what a fault does to anything but a process.
	Strike(f *plan.Fault, undo bool)
	// Carried returns the bytes that have gone one way over a link.
	Carried(plan.Way) int64
}

// Hosted runs a whole drill within this process. The relays must be ready by j.Start.
func (j *Job) Hosted(ctx context.Context, on Machines, o RelayOptions) (*judge.Report, error) {
	if err := j.Credentials.Make(j.Plan, j.Hosts); err != nil {
		return nil, err
	}
	sources, err := j.mesh(publishToken)
	if err != nil {
		return nil, err
	}
	viewers, err := j.mesh(watchToken)
	if err != nil {
		return nil, err
	}
	config := j.fleet(o)
	sources.Network, viewers.Network, config.Launch, config.Admin = on, on, on.StartRelay, on.Admin()
	starting, cancel := context.WithDeadline(ctx, j.Start)
	defer cancel()
	relays, err := fleet.Start(starting, config)
	if err != nil {
		return nil, err
	}
	defer relays.Close()

	var sum, sent, seen record.Record
	clock := plan.NewClock(j.Start)
	parts, ctx := errgroup.WithContext(ctx)
	go clock.Follow(ctx, j.Plan.Faults, on.Strike)
	go j.announce(ctx, clock)
	parts.Go(func() error {
		return sources.Sources(ctx, j.Shard, func(s *plan.Source, life int) (localmesh.Child, error) {
			return on.StartSource(s, life, func(ctx context.Context) error { return sources.Live(ctx, s.Index, life) }), nil
		}, &sent)
	})
	parts.Go(func() error { return viewers.Viewers(ctx, j.Shard, j.say, &seen) })
	parts.Go(func() error { relays.Run(ctx, clock, &sum); return nil })
	links := countTraffic(ctx, j.Plan, clock, len(j.Plan.Links), on.Carried)
	if err := parts.Wait(); err != nil {
		return nil, err
	}
	sum.Merge(&sent)
	sum.Merge(&seen)
	sum.Links = links
	return judge.Verdict(j.Plan, &sum), nil
}
