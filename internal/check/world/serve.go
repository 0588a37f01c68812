package world

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"syscall"
	"time"

	"github.com/hitless/hitless/internal/check/drill"
	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/scenario"
)

const (
	// A bubble's clock begins at midnight. The drill starts on the hour, so that logs read as its own time.
	drillStarts = time.Hour
	// leadTime is how long before that the relays start.
	leadTime = 5 * time.Second
	// aftermath is how long a run goes on once its only fault is undone.
	aftermath = 12 * time.Second
	// firstAdminPort is that of the first relay.
	firstAdminPort = 1000
)

// Serve is the main function of an Engine.
func Serve(simulate func(seed uint64, f func()), newThreads func() Threads) {
	var r Run
	check(json.Unmarshal([]byte(os.Args[1]), &r))
	if r.Profile != "" {
		file, err := os.Create(r.Profile)
		check(err)
		check(pprof.StartCPUProfile(file))
	}
	defer runtime.KeepAlive(make([]byte, 128<<20)) // which spares a small world most collections
	// Relays ask for this signal, and the goroutine that waits for it must not be born in the bubble.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	simulate(r.Seed, func() {
		check(r.play(os.Args[2], newThreads))
		os.Exit(0) // the goroutines of a killed process never end
	})
}

func check(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func (r Run) plan() (*plan.Plan, error) {
	s, err := scenario.Read(r.Scenario)
	if err != nil {
		return nil, err
	}
	if err := s.CheckWorld(); err != nil {
		return nil, err
	}
	if s.Seed += r.Seed; r.Only != "" {
		i := slices.IndexFunc(s.Faults, func(f scenario.Fault) bool { return f.Name == r.Only })
		if i < 0 {
			return nil, s.Errorf("faults", "none is called %q", r.Only)
		}
		f := s.Faults[i]
		f.At = s.Faults[0].At
		s.Faults, s.Duration = []scenario.Fault{f}, f.At+f.For.Max+aftermath
	}
	return plan.New(s)
}

// play runs the drill, and prints its report.
func (r Run) play(scratch string, newThreads func() Threads) error {
	p, err := r.plan()
	if err != nil {
		return err
	}
	ctx, start := context.Background(), time.Now().Add(drillStarts)
	time.Sleep(drillStarts - leadTime)
	m := newMachines(ctx, p, newThreads, r.Dir != "")
	go m.chart(ctx, plan.NewClock(start))
	job := drill.Job{
		Plan: p, Hosts: m.addresses(), Start: start, Shard: plan.Shard{Count: 1},
		Dir: scratch, Credentials: drill.Credentials(filepath.Join(scratch, "credentials")), Progress: os.Stderr,
	}
	var flags []string
	if egress := p.Mesh.Machine.Egress; egress > 0 {
		flags = []string{"--egress", fmt.Sprintf("%fMbit/s", egress/1e6)}
	}
	report, err := job.Hosted(ctx, m, drill.RelayOptions{AdminPort: firstAdminPort, Args: append(flags, r.Flags...)})
	if pprof.StopCPUProfile(); r.Dir != "" {
		check(m.logs.save(r.Dir))
	}
	if err != nil {
		return err
	}
	for _, relay := range report.Relays { // what its metrics said of these was the whole world's
		relay.CPU, relay.Usage = m.relays[p.RelayIndex(relay.Name)].spent.Seconds(), nil
	}
	return json.NewEncoder(os.Stdout).Encode(report)
}
