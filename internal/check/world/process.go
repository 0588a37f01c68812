package world

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
	"time"

	"github.com/hitless/hitless/internal/check/world/network"
)

// Threads is the goroutines of one process, as goruntime's scheduler has them. That runs one
// goroutine at a time, until it blocks, so nothing in this package needs a lock.
type Threads interface {
	// Enter makes the caller one of them.
	Enter()
	// Hold stops them, until Release.
	Hold()
	Release()
	// Waiting returns how many could run.
	Waiting() int
}

// slice is how far a process may run ahead of its cores.
const slice = 250 * time.Microsecond

// process is a localmesh.Child. Its code runs in no time, and it is then held until its cores have done the work.
type process struct {
	threads Threads
	host    *network.Host
	admin   io.Closer // its admin port, if it has one
	log     *bytes.Buffer
	stop    context.CancelFunc
	done    chan struct{}
	err     error

	paused    bool
	busy      bool
	busyUntil time.Time
	rested    *time.Timer
}

func startProcess(threads Threads, host *network.Host, log *bytes.Buffer, main func(context.Context, *process) error) *process {
	ctx, stop := context.WithCancel(context.Background())
	p := &process{threads: threads, host: host, log: log, stop: stop, done: make(chan struct{})}
	p.rested = time.AfterFunc(0, p.rest)
	go func() {
		threads.Enter()
		err := main(ctx, p)
		if err != nil {
			fmt.Fprintln(log, err)
		}
		p.exit(err)
	}()
	return p
}

// occupy takes all the cores for some time.
func (p *process) occupy(d time.Duration) {
	now := time.Now()
	ahead := max(p.busyUntil.Sub(now), 0) + d
	if p.busyUntil = now.Add(ahead); ahead > slice && !p.busy {
		p.rest()
	}
}

func (p *process) rest() {
	wait := time.Until(p.busyUntil)
	if p.busy = wait > 0; p.busy {
		p.rested.Reset(wait)
	}
	p.schedule()
}

func (p *process) schedule() {
	if p.busy || p.paused || p.Exited() {
		p.threads.Hold()
	} else {
		p.threads.Release()
	}
}

func (p *process) exit(err error) {
	if !p.Exited() {
		p.err = err
		close(p.done)
		p.schedule()
		if p.host.Exit(); p.admin != nil {
			p.admin.Close()
		}
	}
}

func (p *process) Signal(s os.Signal) {
	switch s {
	case syscall.SIGTERM:
		p.stop()
	case syscall.SIGSTOP, syscall.SIGCONT:
		p.paused = s == syscall.SIGSTOP
		p.schedule()
	default:
		p.exit(errors.New(s.String()))
	}
}

func (p *process) Kill()       { p.Signal(syscall.SIGKILL) }
func (p *process) Pause()      { p.Signal(syscall.SIGSTOP) }
func (p *process) Resume()     { p.Signal(syscall.SIGCONT) }
func (p *process) Log() string { return p.log.String() }

func (p *process) Wait(ctx context.Context) error {
	select {
	case <-p.done:
		return p.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (p *process) Exited() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}
