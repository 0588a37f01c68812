// Package drill checks the promises from outside. A drill has four parts: relays,
// sources, viewers and the judge. Local runs them all on this machine; a Job runs
// one of them, on any machine. See docs/drills.md.
//
// A scenario becomes a plan, which every part follows by the clock. Package
// fleet runs the relays, proxy their links, and load the sources and viewers,
// whose frames come from probe. Each part hands what it sees to a judge, which
// writes a record, and the records add up to the report.
package drill

import (
	"context"
	"fmt"
	"io"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/check/drill/fleet"
	"github.com/hitless/hitless/internal/check/drill/lastmile"
	"github.com/hitless/hitless/internal/check/drill/load"
	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/check/localmesh"
)

// Job is one process's part in a drill.
type Job struct {
	Plan  *plan.Plan
	Hosts []string // HOST:PORT of each relay of the plan
	Start time.Time
	Shard plan.Shard
	// Dir takes the record and the logs.
	Dir string
	// Credentials is a directory that Credentials.Make filled, or "" for --dev relays.
	Credentials Credentials
	Progress    io.Writer

	// atHome, if set, starts the viewers' processes behind their ports and lines.
	atHome func(start func() error) error
	// egressFlags tell those processes what HeedEgress found.
	egressFlags []string
	swamped     *atomic.Bool // see record.Record
}

func (j *Job) say(line string) {
	fmt.Fprintf(j.Progress, "%7.1fs  %s\n", time.Since(j.Start).Seconds(), line)
}

// run does one part of the drill, and saves its record.
func (j *Job) run(ctx context.Context, part string, do func(*record.Record) error) error {
	if err := os.MkdirAll(j.Dir, 0o755); err != nil {
		return err
	}
	r := &record.Record{Digest: j.Plan.Digest, Start: j.Start, Parts: []string{part + " " + j.Shard.String()}}
	if part != "sources" {
		r.Egress = []float64{float64(j.Plan.Mesh.Egress)}
	}
	if err := do(r); err != nil {
		return err
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if j.Shard.Audience != "" {
		part += "-" + url.PathEscape(j.Shard.Audience)
	}
	return r.Write(filepath.Join(j.Dir, fmt.Sprintf("%s-%d%s", part, j.Shard.Index, record.Suffix)))
}

// RelayOptions adjust the relays that a Job starts.
type RelayOptions struct {
	Binary    string
	AdminPort int
	Args      []string
}

func (j *Job) fleet(o RelayOptions) fleet.Config {
	c := fleet.Config{Plan: j.Plan, Shard: j.Shard, Binary: o.Binary, Dir: j.Dir, Hosts: j.Hosts, AdminPort: o.AdminPort, Args: o.Args}
	if j.Credentials != "" {
		c.Credentials = j.Credentials.relayDir
		_, c.OperatorToken, _ = j.Credentials.client(operateToken, j.Hosts) // without it, a take is refused and says why
	}
	return c
}

// Relays runs a shard of the relays, linked directly, and applies their faults.
func (j *Job) Relays(ctx context.Context, o RelayOptions) error {
	for _, f := range j.Plan.Faults {
		if len(f.Links) > 0 && !f.Outside {
			return j.Plan.Errorf(fmt.Sprintf("faults.%d", f.Entry), "there are no proxies between machines: apply it yourself, and add outside: true")
		}
	}
	j.HeedEgress(o.Args)
	return j.run(ctx, "relays", func(r *record.Record) error {
		starting, cancel := context.WithDeadline(ctx, j.Start.Add(startTime))
		defer cancel()
		relays, err := fleet.Start(starting, j.fleet(o))
		if err != nil {
			return err
		}
		defer relays.Close()
		j.say(fmt.Sprintf("relays %v: ready", j.Shard))
		clock := plan.NewClock(j.Start)
		relays.Run(ctx, clock, r)
		clock.Wait(ctx, j.Plan.Duration+load.Overrun)
		return nil
	})
}

func (j *Job) mesh(tokenFile string) (m *load.Mesh, err error) {
	m = &load.Mesh{Plan: j.Plan, Clock: plan.NewClock(j.Start), Hosts: j.Hosts}
	m.Homes = lastmile.IsIsolated()
	m.TLS, m.Token, err = j.Credentials.client(tokenFile, j.Hosts)
	return m, err
}

// Sources plays the sources that publish to a shard of the relays.
func (j *Job) Sources(ctx context.Context) error {
	m, err := j.mesh(publishToken)
	if err != nil {
		return err
	}
	return j.run(ctx, "sources", func(r *record.Record) error {
		return m.Sources(ctx, j.Shard, func(s *plan.Source, life int) (localmesh.Child, error) {
			return j.spawn("sources", fmt.Sprintf("source-%d", s.Index), nil, "--life", fmt.Sprintf("%d,%d", s.Index, life))
		}, r)
	})
}

// Life plays one life of a source that runs as a process of its own.
func (j *Job) Life(ctx context.Context, source, life int) error {
	m, err := j.mesh(publishToken)
	if err != nil {
		return err
	}
	return m.Live(ctx, source, life)
}

// Viewers plays and judges a shard of the viewers.
func (j *Job) Viewers(ctx context.Context) error {
	m, err := j.mesh(watchToken)
	if err != nil {
		return err
	}
	return j.run(ctx, "viewers", func(r *record.Record) error { return m.Viewers(ctx, j.Shard, j.say, r) })
}

// spawn starts a part of the same drill as a child process.
func (j *Job) spawn(part, log string, stdout io.Writer, args ...string) (*localmesh.Process, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	if part == "viewers" {
		args = append(args, j.egressFlags...)
	}
	cmd := exec.Command(self, append([]string{
		"drill", part, "/dev/stdin", "--hosts", strings.Join(j.Hosts, ","), "--start", j.Start.Format(time.RFC3339Nano),
		"--shard", j.Shard.String(), "--out", j.Dir, "--credentials", string(j.Credentials),
	}, args...)...)
	cmd.Stdin, cmd.Stdout = strings.NewReader(j.Plan.Text), stdout
	var process *localmesh.Process
	start := func() (err error) {
		process, err = localmesh.StartProcess(cmd, filepath.Join(j.Dir, log+".log"))
		return err
	}
	if part == "viewers" && j.atHome != nil {
		err = j.atHome(start)
	} else {
		err = start()
	}
	return process, err
}
