package drill

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hitless/hitless/internal/check/drill/fleet"
	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/drill/lastmile"
	"github.com/hitless/hitless/internal/check/drill/load"
	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/check/localmesh"
)

const (
	startTime = time.Minute     // for the relays to become ready
	endTime   = 5 * time.Minute // for a part to judge its viewers and write its record
	leadTime  = 1500 * time.Millisecond
	// A viewer that moves holds two sockets, and a process may have 20,000.
	viewersPerProcess = 5000
	sourcesPerProcess = 2000
	// quietFaults is how many strikes of one entry the progress shows.
	quietFaults = 4
)

// Local runs a whole drill on this machine, with records and logs in dir. If the
// plan has ports or lines, the process must be one that lastmile.Isolated started.
func Local(ctx context.Context, p *plan.Plan, o RelayOptions, dir string, progress io.Writer) (*judge.Report, error) {
	j := &Job{Plan: p, Shard: plan.Shard{Count: 1}, Dir: dir, Progress: progress}
	j.HeedEgress(o.Args)
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	if earlier, _ := filepath.Glob(filepath.Join(dir, "*"+record.Suffix)); len(earlier) > 0 {
		return nil, fmt.Errorf("%s already holds a drill's records", dir)
	}
	ctx, release := context.WithCancel(ctx)
	defer release()
	place := j.onLoopback
	if lastmile.Needed(p) {
		place = j.behindLastMile
	}
	if err := place(ctx); err != nil {
		return nil, err
	}
	network, err := newNetwork(ctx, p, j.Hosts)
	defer network.close()
	if err != nil {
		return nil, err
	}
	config := j.fleet(o)
	config.Via = network.addrs()
	starting, cancel := context.WithTimeout(ctx, startTime)
	defer cancel()
	relays, err := fleet.Start(starting, config)
	if err != nil {
		return nil, err
	}
	defer relays.Close()
	j.Start = time.Now().Add(leadTime)
	j.say(fmt.Sprintf("%d relays are ready; the drill lasts %v, with logs in %s", len(p.Relays), p.Duration, dir))
	if err := j.play(ctx, relays, network); err != nil {
		return nil, err
	}
	return Judge(p, dir)
}

// onLoopback gives each relay a port, until ctx ends.
func (j *Job) onLoopback(ctx context.Context) error {
	for range j.Plan.Relays {
		addr, claim, err := localmesh.ReserveAddr()
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { _ = claim.Close() })
		j.Hosts = append(j.Hosts, addr)
	}
	return nil
}

// behindLastMile builds the ports and lines, until ctx ends. A --dev relay serves
// only loopback, so these relays get credentials.
func (j *Job) behindLastMile(ctx context.Context) (err error) {
	j.swamped = new(atomic.Bool)
	if j.atHome, err = lastmile.Open(ctx, j.Plan, func() { j.swamped.Store(true) }); err != nil {
		return err
	}
	j.Hosts, j.Credentials = lastmile.Hosts(j.Plan), Credentials(filepath.Join(j.Dir, "credentials"))
	return j.Credentials.Make(j.Plan, j.Hosts)
}

// play runs the load as child processes, so that it shares no scheduler with the
// proxies, and is the same code that runs on other machines.
func (j *Job) play(ctx context.Context, relays *fleet.Fleet, network *network) error {
	parts, ctx := errgroup.WithContext(ctx)
	viewers := 0
	for _, a := range j.Plan.Audiences {
		viewers += a.Count
	}
	for part, count := range map[string]int{"sources": 1 + len(j.Plan.Sources)/sourcesPerProcess, "viewers": 1 + viewers/viewersPerProcess} {
		for i := range count {
			child := *j
			child.Shard = plan.Shard{Index: i, Count: count}
			parts.Go(func() error { return child.supervise(ctx, part) })
		}
	}
	parts.Go(func() error {
		return j.run(ctx, "relays", func(r *record.Record) error {
			clock := plan.NewClock(j.Start)
			ctx, cancel := context.WithDeadline(ctx, j.Start.Add(j.Plan.Duration+load.Overrun))
			defer cancel()
			var running sync.WaitGroup
			running.Go(func() { clock.Follow(ctx, j.Plan.Faults, network.apply) })
			running.Go(func() { j.announce(ctx, clock) })
			running.Go(func() { r.Links = countTraffic(ctx, j.Plan, clock, len(network.links), network.carried) })
			relays.Run(ctx, clock, r)
			running.Wait()
			r.Swamped = j.swamped != nil && j.swamped.Load()
			return nil
		})
	})
	return parts.Wait()
}

func (j *Job) supervise(ctx context.Context, part string) error {
	process, err := j.spawn(part, fmt.Sprintf("%s-%d", part, j.Shard.Index), j.Progress)
	if err != nil {
		return err
	}
	defer process.Kill()
	ctx, cancel := context.WithDeadline(ctx, j.Start.Add(j.Plan.Duration+load.Overrun+endTime))
	defer cancel()
	if err := process.Wait(ctx); err != nil {
		return fmt.Errorf("%s %v: %w\n%s", part, j.Shard, err, process.Log())
	}
	return nil
}

// announce tells of each entry's first strikes as they come.
func (j *Job) announce(ctx context.Context, clock plan.Clock) {
	strikes := map[int]int{}
	clock.Follow(ctx, slices.DeleteFunc(slices.Clone(j.Plan.Faults), func(f *plan.Fault) bool {
		strikes[f.Entry]++
		return strikes[f.Entry] > quietFaults
	}), func(f *plan.Fault, undo bool) {
		if !undo {
			j.say(f.Name)
		}
	})
}
