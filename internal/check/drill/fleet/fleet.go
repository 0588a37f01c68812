// Package fleet runs a drill's relays as child processes, strikes them as the
// schedule says, and reads their admin ports.
package fleet

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/check/localmesh"
)

const readyPoll = 20 * time.Millisecond

// Config says which relays of a plan to run, and how.
type Config struct {
	Plan   *plan.Plan
	Shard  plan.Shard
	Binary string
	Dir    string   // for the logs
	Hosts  []string // where each relay of the plan is reached
	// Via holds, for each link, an address to dial in place of the far relay's. It may be nil.
	Via []string
	// Credentials returns a relay's directory of certificates. Nil runs relays with --dev.
	Credentials   func(name string) string
	OperatorToken string // for takes, with Credentials
	// AdminPort is the admin port of the shard's first relay, counted up for the
	// others. 0 picks free ones.
	AdminPort int
	Args      []string // added to each relay's
	// Launch, if set, starts the relays in place of Binary, and Admin then reaches them.
	Launch Launch
	Admin  *http.Client
}

// Fleet is a shard's relays.
type Fleet struct {
	Config
	relays map[int]*relay

	mu       sync.Mutex
	claims   []io.Closer
	failures []string
}

// Start starts the relays, and returns when each says that it is ready.
func Start(ctx context.Context, c Config) (*Fleet, error) {
	f := &Fleet{Config: c, relays: map[int]*relay{}}
	if f.Launch == nil {
		f.Launch = f.execute
	}
	err := f.start()
	if err == nil {
		err = f.waitReady(ctx)
	}
	if err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

func (f *Fleet) start() error {
	if text := f.Plan.MeshFile(); text != nil {
		// The directory may be the operator's, or be shared with other shards.
		path := filepath.Join(f.Dir, fmt.Sprintf("drill-%.16s-%d.yaml", f.Plan.Digest, f.Shard.Index))
		if err := os.WriteFile(path, text, 0o644); err != nil {
			return err
		}
		f.Args = append([]string{"--config", path}, f.Args...)
	}
	c := f.Config
	from, to := c.Shard.Range(len(c.Plan.Relays))
	for i := from; i < to; i++ {
		r := &relay{fleet: f, index: i, summary: record.Relay{Name: c.Plan.Relays[i].Name, Metrics: map[string]float64{}}}
		r.admin.Web = c.Admin
		r.admin.Addr = net.JoinHostPort("127.0.0.1", strconv.Itoa(c.AdminPort+i-from))
		var err error
		if c.AdminPort == 0 {
			if r.admin.Addr, err = f.reserve(); err != nil {
				return err
			}
		}
		if err := f.forgetTakes(r.summary.Name); err != nil {
			return err
		}
		if err := r.start(); err != nil {
			return err
		}
		f.relays[i] = r
	}
	return nil
}

func (f *Fleet) reserve() (string, error) {
	addr, claim, err := localmesh.ReserveAddr()
	if err == nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.claims = append(f.claims, claim)
	}
	return addr, err
}

func (f *Fleet) fail(format string, args ...any) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.failures = append(f.failures, fmt.Sprintf(format, args...))
}

func (f *Fleet) waitReady(ctx context.Context) error {
	for _, r := range f.relays {
		for err := r.admin.Ready(ctx); err != nil; err = r.admin.Ready(ctx) {
			if process := r.life.process; process.Exited() || !plan.SleepUntil(ctx, time.Now().Add(readyPoll)) {
				return fmt.Errorf("relay %s did not become ready: %w\n%s", r.summary.Name, err, logTail(process))
			}
		}
	}
	return nil
}

// Run follows the schedule to the drill's end, and adds what it saw to out.
func (f *Fleet) Run(ctx context.Context, clock plan.Clock, out *record.Record) {
	ctx, cancel := context.WithDeadline(ctx, clock.Start().Add(f.Plan.Duration))
	defer cancel()
	j := judge.NewRoutes(f.Plan, out)
	var running sync.WaitGroup
	running.Go(func() { out.Mistimed = f.mistimed(ctx, clock) })
	for i, r := range f.relays {
		r.summary.Unanswered = max(r.life.started.Sub(clock.Start()), 0)
		faults := slices.DeleteFunc(slices.Clone(f.Plan.Faults), func(fault *plan.Fault) bool {
			return fault.Outside || !slices.Contains(fault.Relays, i)
		})
		running.Go(func() { r.follow(ctx, clock, faults) })
		running.Go(func() { r.operate(ctx, clock) })
		running.Go(func() { r.watch(ctx, clock, j) })
	}
	running.Wait()
	for i := range f.Plan.Relays {
		if r := f.relays[i]; r != nil {
			r.checkAlive()
			out.Relays = append(out.Relays, &r.summary)
		}
	}
	out.Failures = append(out.Failures, f.failures...)
}

// Close kills every process that the fleet started.
func (f *Fleet) Close() {
	var killing sync.WaitGroup
	for _, r := range f.relays {
		killing.Go(r.life.process.Kill)
	}
	killing.Wait()
	for _, claim := range f.claims {
		claim.Close()
	}
}
