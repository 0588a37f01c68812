//go:build linux

package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/hitless/hitless/internal/check/localmesh"
)

// job is what a child process of the benchmark is told to do.
type job struct {
	Role string
	work
	URL       string
	Cert, Key string
	Batches   int // in which the bare loop sends a group

	Viewers, FirstViewer int
	Groups               uint64
	Notices, TimeFrames  bool
}

// trial is one run of one subject.
type trial struct {
	*options
	mesh              *localmesh.Mesh
	binary, dir, addr string
	probes            []*worker // before and after the measured hop, if it is timed
	// The load's cores, by use. They are all the same ones unless a hop is timed.
	sourceCores, probeCores, viewerCores []int
}

// result is what a trial measured.
type result struct {
	viewers       int
	cores         float64         // of the server, kernel time included
	memory        float64         // bytes that each viewer added to the peak of resident memory
	late, hop     []time.Duration // sorted
	missing       int             // groups
	refused       int             // subscriptions that were then asked for again
	packets, acks int64           // on QUIC
	problem, log  string
}

func pinned(cores []int, args ...string) *exec.Cmd {
	list := strings.ReplaceAll(strings.Trim(fmt.Sprint(cores), "[]"), " ", ",")
	return exec.Command("taskset", append([]string{"-c", list}, args...)...)
}

// child returns the command line that runs j.
func (t *trial) child(j job) []string {
	j.work = t.work
	spec, _ := json.Marshal(j)
	return []string{t.self, "--job", string(spec)}
}

// worker is a child on the load's cores, which reports in JSON.
type worker struct {
	*localmesh.Process
	in  io.Writer
	out *json.Decoder
}

func (t *trial) startWorker(cores []int, j job) (*worker, error) {
	cmd := pinned(cores, t.child(j)...)
	in, _ := cmd.StdinPipe()
	out, _ := cmd.StdoutPipe()
	p, err := t.mesh.Run(j.Role, cmd)
	return &worker{p, in, json.NewDecoder(out)}, err
}

func (w *worker) report(into any) error {
	if err := w.out.Decode(into); err != nil {
		return fmt.Errorf("a load process failed: %s", w.Log())
	}
	return nil
}

func (t *trial) startSources(addr string) error {
	w, err := t.startWorker(t.sourceCores, job{Role: "sources", URL: "wss://" + addr + "/?events=captions"})
	if err != nil {
		return err
	}
	defer time.Sleep(500 * time.Millisecond) // for the announcements to arrive
	return w.report(new(struct{}))
}

func (t *trial) startViewers(s *subject, addr string, viewers int) ([]*worker, error) {
	processes := len(s.urls) * max(1, len(t.loadCores)/4/len(s.urls), viewers/10000)
	var workers []*worker
	for i := range processes {
		first := viewers * i / processes
		w, err := t.startWorker(t.viewerCores, job{
			Role: "viewers", URL: fmt.Sprintf(s.urls[i%len(s.urls)], addr), Notices: s.notices,
			Viewers: viewers*(i+1)/processes - first, FirstViewer: first, Groups: t.groups,
		})
		if err != nil {
			return nil, err
		}
		workers = append(workers, w)
	}
	for _, w := range workers {
		if err := w.report(new(struct{})); err != nil {
			return nil, err
		}
	}
	return workers, nil
}

func (o *options) run(s *subject) (*result, error) {
	dir, err := os.MkdirTemp("", "fanout")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	addr, claim, err := localmesh.ReserveAddr()
	if err != nil {
		return nil, err
	}
	defer claim.Close()
	binary := cmp.Or(s.binary, o.hitless)
	t := &trial{options: o, mesh: localmesh.New(binary, dir), binary: binary, dir: dir, addr: addr}
	t.sourceCores, t.probeCores, t.viewerCores = o.loadCores, o.loadCores, o.loadCores
	defer t.mesh.Close()
	server, addr, err := s.start(t)
	if err != nil {
		return nil, err
	}
	// The whole process group, for nginx's workers.
	kill := func() { _ = syscall.Kill(-server.Pid(), syscall.SIGKILL) }
	o.interrupted.Store(&kill)
	defer o.interrupted.Store(nil)
	defer kill()
	return t.measure(s, server, addr)
}

// mostViewers is how many leave a server a fifth of its open files.
func mostViewers() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return int(min(limit.Max, 1<<20) / 5 * 4)
}

func (t *trial) measure(s *subject, server *localmesh.Process, addr string) (*result, error) {
	r := &result{viewers: cmp.Or(t.viewers, min(s.perCore*len(t.serverCores), mostViewers()), t.Channels)}
	if r.viewers < t.Channels {
		return nil, fmt.Errorf("%d viewers leave some of %d channels unwatched; raise --viewers", r.viewers, t.Channels)
	}
	_, idle := usage(server.Pid())
	workers, err := t.startViewers(s, addr, r.viewers)
	if err != nil {
		return nil, err
	}
	first := currentGroup() + t.warmup
	for _, w := range slices.Concat(workers, t.probes) {
		fmt.Fprintln(w.in, first)
	}
	// The load repeats every period, so any whole number of periods holds that
	// many groups' work. These begin just before a burst.
	from := t.whole(0, first).Add(-period / 20)
	sleepUntil(from)
	if t.during != "" {
		hook := t.hook(s, server)
		if err := hook.Start(); err != nil {
			return nil, err
		}
		defer func() { _ = hook.Wait() }()
	}
	before, _ := usage(server.Pid())
	span := period * time.Duration(t.groups)
	// Memory is taken at its peak, since a relay returns some between bursts.
	var after float64
	var resident int
	for step := period / 8; step <= span; step += period / 8 {
		sleepUntil(from.Add(step))
		cpu, now := usage(server.Pid())
		after, resident = cpu, max(resident, now)
	}
	r.cores, r.memory = (after-before)/span.Seconds(), float64(resident-idle)/float64(r.viewers)

	r.missing = r.viewers * t.Tracks * int(t.groups)
	for _, w := range workers {
		var seen tally
		if err := w.report(&seen); err != nil {
			return nil, err
		}
		if seen.Wrong {
			return nil, fmt.Errorf("%w (%s)", errWrong, seen.Problem)
		}
		r.late = append(r.late, seen.Late...)
		r.missing -= len(seen.Late) + seen.Others
		r.refused, r.packets, r.acks = r.refused+seen.Refused, r.packets+seen.Packets, r.acks+seen.Acks
		r.problem = cmp.Or(r.problem, seen.Problem)
	}
	slices.Sort(r.late)
	if r.missing > 0 {
		r.log = server.Log()
	}
	r.hop, err = t.hopTimes()
	return r, err
}

func (t *trial) hook(s *subject, server *localmesh.Process) *exec.Cmd {
	cmd := exec.Command("sh", "-c", t.during)
	cmd.Env = append(os.Environ(), "PID="+strconv.Itoa(server.Pid()), "SUBJECT="+s.name, "LOGS="+t.dir)
	if r := t.mesh.Relay("measured"); r != nil {
		cmd.Env = append(cmd.Env, "ADMIN="+r.AdminAddr)
	}
	cmd.Stdout, cmd.Stderr = os.Stderr, os.Stderr
	return cmd
}

// hopTimes returns how much later each frame reached the second probe than the first.
func (t *trial) hopTimes() (times []time.Duration, err error) {
	if t.probes == nil {
		return nil, nil
	}
	var before, after tally
	if err := errors.Join(t.probes[0].report(&before), t.probes[1].report(&after)); err != nil {
		return nil, err
	}
	for frame, early := range before.Timed {
		if late, ok := after.Timed[frame]; ok {
			times = append(times, late-early)
		}
	}
	slices.Sort(times)
	return times, nil
}

// usage sums the CPU seconds and resident bytes of a process and its children.
func usage(pid int) (cpu float64, resident int) {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return 0, 0
	}
	stat, _ := p.Stat()
	cpu, resident = stat.CPUTime(), stat.ResidentMemory()
	children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", pid))
	for child := range strings.FieldsSeq(string(children)) {
		childPid, _ := strconv.Atoi(child)
		c, r := usage(childPid)
		cpu, resident = cpu+c, resident+r
	}
	return cpu, resident
}
