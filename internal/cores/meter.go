// Package cores measures how busy the process's cores are, and keeps the Go
// runtime from using them when a relay needs them most.
package cores

import (
	"context"
	"runtime"
	"runtime/metrics"
	"sync"
	"time"
)

const (
	// sampleEvery divides no usual frame or group time.
	sampleEvery = 13 * time.Millisecond
	// A sample that is this late found the process paused, which says nothing of its load.
	paused = time.Second

	running  = "/sched/goroutines/running:goroutines"
	runnable = "/sched/goroutines/runnable:goroutines"
)

// Waiting returns how many goroutines wait for a core.
func Waiting() int { return count(runnable) }

func count(name string) int {
	sample := [1]metrics.Sample{{Name: name}}
	metrics.Read(sample[:])
	return int(sample[0].Value.Uint64())
}

// Meter samples the scheduler. Unlike the process's CPU time, that includes what
// the kernel, other programs and the hypervisor take from it while it has work.
type Meter struct {
	mu             sync.Mutex
	busy, observed time.Duration
}

// Read returns for how long the cores have been busy on average, and for how long they were observed.
func (m *Meter) Read() (busy, observed time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.busy, m.observed
}

// Run samples until ctx is done.
func (m *Meter) Run(ctx context.Context) {
	cores := float64(runtime.GOMAXPROCS(0))
	for ctx.Err() == nil {
		began := time.Now()
		time.Sleep(sampleEvery)
		others := float64(count(running) + Waiting() - 1)
		m.add(time.Since(began), min(max(others/cores, 0), 1))
	}
}

func (m *Meter) add(took time.Duration, share float64) {
	if took > paused {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.observed += took
	m.busy += time.Duration(share * float64(took))
}
