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
	// A sample that is this late found the cores full.
	late = 3 * time.Millisecond
	// One that is this late found the process paused, which says nothing of its load.
	paused = time.Second
)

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
	sample := []metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}}
	cores := float64(runtime.GOMAXPROCS(0))
	for ctx.Err() == nil {
		began := time.Now()
		time.Sleep(sampleEvery)
		metrics.Read(sample)
		others := float64(sample[0].Value.Uint64()+sample[1].Value.Uint64()) - 1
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
	full := max(took-sampleEvery-late, 0)
	m.busy += full + time.Duration(share*float64(took-full))
}
