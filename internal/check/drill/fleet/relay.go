package fleet

import (
	"context"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/check/drill/scenario"
	"github.com/hitless/hitless/internal/check/localmesh"
	"github.com/hitless/hitless/internal/clients/adminclient"
)

// relay is one relay through all its lives. Only follow changes life, under mu,
// and only watch changes summary.
type relay struct {
	fleet   *Fleet
	index   int
	admin   adminclient.Client
	summary record.Relay

	mu   sync.Mutex
	life *life

	down, paused int  // how many faults keep it so
	killed       bool // a fault has killed this life

	failingSince *time.Duration // of watch's readings
}

// life is one process of a relay.
type life struct {
	process localmesh.Child
	started time.Time
}

func (r *relay) current() *life {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.life
}

func (r *relay) start() error {
	f := r.fleet
	var peers []string
	for i, l := range f.Plan.Links {
		if l.From == r.index {
			addr := f.Hosts[l.To]
			if f.Via != nil {
				addr = f.Via[i]
			}
			peers = append(peers, fmt.Sprintf("%s?cost=%d", addr, l.Cost))
		}
	}
	listen := f.Hosts[r.index]
	if host, port, _ := net.SplitHostPort(listen); f.Credentials != nil && !net.ParseIP(host).IsLoopback() {
		listen = ":" + port
	}
	process, err := r.launch(listen, r.admin.Addr, peers, r.summary.Name)
	if err == nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.life = &life{process, time.Now()}
	}
	return err
}

func (r *relay) launch(listen, admin string, peers []string, log string) (localmesh.Child, error) {
	f := r.fleet
	args := []string{"relay", "--name", r.summary.Name, "--listen", listen, "--admin", admin}
	if f.Credentials == nil {
		args = append(args, "--dev")
	} else {
		args = append(args, "--credentials", f.Credentials(r.summary.Name))
	}
	if f.Plan.Mesh.Public {
		args = append(args, "--public-address", f.Hosts[r.index])
	}
	for _, peer := range peers {
		args = append(args, "--peer", peer)
	}
	return f.Launch(log, append(args, f.Args...))
}

// Launch starts hitless with some arguments. The name is its relay's, with a suffix for a twin.
type Launch func(name string, args []string) (localmesh.Child, error)

func (f *Fleet) execute(name string, args []string) (localmesh.Child, error) {
	cmd := exec.Command(f.Binary, args...)
	// In a build with the race detector, a race ends the relay and so fails the drill.
	cmd.Env = append(localmesh.Environ(), "GORACE=halt_on_error=1", "STATE_DIRECTORY=") // see forgetTakes
	return localmesh.StartProcess(cmd, filepath.Join(f.Dir, name+".log"))
}

// follow applies the relay's faults.
func (r *relay) follow(ctx context.Context, clock plan.Clock, faults []*plan.Fault) {
	var background sync.WaitGroup
	defer background.Wait()
	during := func(f *plan.Fault, run func(context.Context)) {
		background.Go(func() {
			ctx, cancel := context.WithDeadline(ctx, clock.Start().Add(f.Undo))
			defer cancel()
			run(ctx)
		})
	}
	clock.Follow(ctx, faults, func(f *plan.Fault, undo bool) {
		switch {
		case f.Do == scenario.Pause:
			r.pause(undo)
		case f.Do == scenario.Starve && !undo:
			during(f, func(ctx context.Context) { r.starve(ctx, f.Speed) })
		case f.Do == scenario.Twin && !undo:
			during(f, r.twin)
		case f.Do == scenario.Kill || f.Do == scenario.Drain || f.Do == scenario.PowerOff:
			r.stop(f.Do, undo)
		}
	})
}

func (r *relay) pause(undo bool) {
	if !undo {
		r.paused++
		r.life.process.Pause()
	} else if r.paused--; r.paused == 0 && r.down == 0 {
		r.life.process.Resume()
	}
}

// stop takes the relay down, or starts it again, empty. A relay without power is
// frozen until then, so that its peers hear nothing.
func (r *relay) stop(how scenario.Action, undo bool) {
	if !undo {
		r.checkAlive()
		r.down++
		r.killed = r.killed || how == scenario.Kill || how == scenario.Drain && r.down > 1 // a second signal stops it at once
		r.life.process.Signal(map[scenario.Action]syscall.Signal{
			scenario.Kill: syscall.SIGKILL, scenario.Drain: syscall.SIGTERM, scenario.PowerOff: syscall.SIGSTOP,
		}[how])
	} else if r.down--; r.down == 0 {
		r.checkDrained()
		r.life.process.Kill()
		r.killed = false
		if err := r.start(); err != nil {
			r.fleet.fail("restart relay %s: %v", r.summary.Name, err)
		}
	}
}

func (r *relay) checkAlive() {
	if r.down > 0 {
		r.checkDrained()
	} else if r.life.process.Exited() {
		r.fleet.fail("relay %s exited by itself:\n%s", r.summary.Name, logTail(r.life.process))
	}
}

// checkDrained looks at the exit code of a relay that a fault has taken down.
func (r *relay) checkDrained() {
	if process := r.life.process; !r.killed && process.Exited() {
		if err := process.Wait(context.Background()); err != nil {
			r.fleet.fail("relay %s crashed as it drained (%v):\n%s", r.summary.Name, err, logTail(process))
		}
	}
}

// logTail returns the log from a panic or a race on, or else its last lines.
func logTail(p localmesh.Child) string {
	lines := strings.Split(p.Log(), "\n")
	first := max(len(lines)-10, 0)
	for i, line := range lines {
		if strings.HasPrefix(line, "panic:") || strings.HasPrefix(line, "fatal error:") || strings.Contains(line, "DATA RACE") {
			first = i
			break
		}
	}
	return strings.Join(lines[first:min(first+40, len(lines))], "\n")
}

// starve lets the relay run for only a share of the time.
func (r *relay) starve(ctx context.Context, share scenario.Share) {
	running := time.Duration(float64(share) * float64(scenario.StarvePeriod))
	for process := r.current().process; ctx.Err() == nil; {
		process.Pause()
		plan.SleepUntil(ctx, time.Now().Add(scenario.StarvePeriod-running))
		process.Resume()
		plan.SleepUntil(ctx, time.Now().Add(running))
	}
}

// twin runs a second relay of the same name, linked to the same neighbours.
func (r *relay) twin(ctx context.Context) {
	f := r.fleet
	var peers []string
	for _, l := range f.Plan.Links {
		if l.From == r.index || l.To == r.index {
			peers = append(peers, f.Hosts[l.From+l.To-r.index])
		}
	}
	process, err := r.launch("127.0.0.1:0", "127.0.0.1:0", peers, r.summary.Name+".twin")
	if err != nil {
		f.fail("start a twin of relay %s: %v", r.summary.Name, err)
		return
	}
	if <-ctx.Done(); process.Exited() {
		f.fail("the twin of relay %s exited by itself:\n%s", r.summary.Name, logTail(process))
	}
	process.Kill()
}
