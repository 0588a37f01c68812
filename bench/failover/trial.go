package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hitless/hitless/internal/check/localmesh"
	"github.com/hitless/hitless/internal/format/fmp4"
)

const (
	faultGroup  = 5
	totalGroups = faultGroup + 18 // longer than any timeout that either system has by default
)

type fault struct {
	name  string
	apply func(*trial)
}

var faults = []fault{
	{"source killed", func(t *trial) { t.processes["A"].Kill() }},
	{"source stalls", func(t *trial) { t.stall() }},
	{"ingress killed", func(t *trial) { t.processes["a"].Kill() }},
	{"ingress paused", func(t *trial) { t.processes["a"].Pause() }},
}

// A trial is one fault in one system.
type trial struct {
	system   system
	fault    fault
	position time.Duration // of the fault in its group
	video    *clip
	result   string

	mesh      *localmesh.Mesh // used for its addresses, logs and cleaning up
	processes map[string]*localmesh.Process
	stall     context.CancelFunc // stops A's input, and leaves its publisher connected
	start     time.Time

	// Written by watch.
	groups   [totalGroups]arrival
	restarts int
}

// An arrival is what the viewer wrote of one group.
type arrival struct {
	frames int // in order from the first, from one source
	source byte
	whole  time.Duration // since start; 0 if it never was
}

func (t *trial) run(ctx context.Context, logs string) error {
	dir, err := os.MkdirTemp(logs, "failover")
	if err != nil {
		return err
	}
	if logs == "" {
		defer func() { _ = os.RemoveAll(dir) }()
	}
	t.mesh, t.processes = localmesh.New("", dir), map[string]*localmesh.Process{}
	defer t.mesh.Close()
	if err := t.play(ctx); err != nil {
		return fmt.Errorf("%s/%s: %w", t.system.name, t.fault.name, err)
	}
	t.result = t.judge()
	return nil
}

func command(args []string) *exec.Cmd { return exec.Command(args[0], args[1:]...) }

func (t *trial) startRelay(name string, peers ...string) error {
	r, err := t.mesh.Add(name)
	if err != nil {
		return err
	}
	for i, p := range peers {
		peers[i] = t.mesh.Relay(p).Addr
	}
	t.processes[name], err = t.mesh.Run(name, command(t.system.relay(name, r.Addr, r.AdminAddr, peers)))
	return err
}

func (t *trial) startSource(name, relay string, cost int) (io.Writer, error) {
	cmd := command(t.system.publish(t.mesh.Relay(relay).Addr, name, cost))
	in, err := cmd.StdinPipe()
	if err == nil {
		t.processes[name], err = t.mesh.Run("source-"+name, cmd)
	}
	return in, err
}

func (t *trial) play(ctx context.Context) error {
	for _, relay := range [][]string{{"edge"}, {"via", "edge"}, {"a", "edge"}, {"b", "via"}} {
		if err := t.startRelay(relay[0], relay[1:]...); err != nil {
			return err
		}
		time.Sleep(500 * time.Millisecond)
	}
	a, err := t.startSource("A", "a", 0)
	if err != nil {
		return err
	}
	b, err := t.startSource("B", "b", 10)
	if err != nil {
		return err
	}
	t.start = time.Now().Add(time.Second)
	running, cancel := context.WithDeadline(ctx, t.start.Add(totalGroups*groupLength+time.Second/2))
	defer cancel()
	flowing, stall := context.WithCancel(running)
	defer stall()
	t.stall = stall

	var tasks errgroup.Group
	tasks.Go(func() error { return t.video.play(flowing, a, 'A', t.start) })
	tasks.Go(func() error { return t.video.play(running, b, 'B', t.start) })
	tasks.Go(func() error { return t.watch(running) })
	if sleepUntil(running, t.start.Add(t.faultTime())) {
		t.fault.apply(t)
	}
	<-running.Done()
	t.processes["A"].Kill() // its input may be blocked
	t.processes["B"].Kill()
	return errors.Join(tasks.Wait(), ctx.Err())
}

func (t *trial) faultTime() time.Duration { return faultGroup*groupLength + t.position }

// watch runs the viewer, and starts it again whenever it gives up, as a player would.
func (t *trial) watch(ctx context.Context) error {
	for next := t.start.Add(time.Second); sleepUntil(ctx, next); next = time.Now().Add(100 * time.Millisecond) {
		out, in, err := os.Pipe()
		if err != nil {
			return err
		}
		cmd := command(t.system.watch(t.mesh.Relay("edge").Addr))
		cmd.Stdout = in
		viewer, err := t.mesh.Run("viewer", cmd)
		_ = in.Close()
		if err == nil {
			release := context.AfterFunc(ctx, viewer.Kill)
			t.record(out)
			release()
			viewer.Kill()
		}
		_ = out.Close()
		if err != nil || ctx.Err() != nil {
			return err
		}
		t.restarts++
	}
	return nil
}

// record notes frames until the viewer's output ends.
func (t *trial) record(out io.Reader) {
	r, err := fmp4.NewReader(out)
	for err == nil {
		var samples []fmp4.Sample
		samples, err = r.Next()
		for _, s := range samples {
			if source, index := readTag(s); index/groupFrames < totalGroups {
				t.groups[index/groupFrames].add(source, index%groupFrames, time.Since(t.start))
			}
		}
	}
}

func (a *arrival) add(source byte, index int, at time.Duration) {
	if a.whole != 0 {
		return
	}
	if index == 0 {
		*a = arrival{source: source}
	}
	if index == a.frames && source == a.source {
		if a.frames++; a.frames == groupFrames {
			a.whole = at
		}
	}
}

// judge returns the trial's columns of the table. "Back after" runs from the
// fault to the first whole group that ended after it, so it is never less than
// what was left of the group. Lateness is beyond that of the groups before.
func (t *trial) judge() string {
	late := func(g int) time.Duration { return t.groups[g].whole - frameTime((g+1)*groupFrames-1) }
	var usual []time.Duration
	for g := faultGroup - 3; g < faultGroup; g++ {
		if t.groups[g].whole == 0 || t.groups[g].source != 'A' {
			return fmt.Sprintf("void: before the fault, group %d had %d frames from %q", g, t.groups[g].frames, t.groups[g].source)
		}
		usual = append(usual, late(g))
	}
	slices.Sort(usual)
	var back, worst time.Duration
	lost := 0
	for g := faultGroup; g < totalGroups; g++ {
		if t.groups[g].whole == 0 {
			lost++
			continue
		}
		back = cmp.Or(back, t.groups[g].whole-t.faultTime())
		worst = max(worst, late(g)-usual[1])
	}
	if back == 0 {
		return fmt.Sprintf("never\tall %d\t\t%d", lost, t.restarts)
	}
	return fmt.Sprintf("%v\t%d\t%v\t%d", back.Round(time.Millisecond), lost, worst.Round(time.Millisecond), t.restarts)
}
