package cores

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"
)

func TestSamplesCountForTheirTimeAndPausesNotAtAll(t *testing.T) {
	var m Meter
	m.add(sampleEvery, 0)
	m.add(sampleEvery, 0.5)
	m.add(50*time.Millisecond, 1)
	m.add(time.Minute, 1)
	if busy, observed := m.Read(); busy != sampleEvery/2+50*time.Millisecond || observed != 2*sampleEvery+50*time.Millisecond {
		t.Errorf("busy for %v of %v", busy, observed)
	}
}

func TestFullCoresAreSeen(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	ctx, cancel := context.WithCancel(t.Context())
	var (
		m   Meter
		all sync.WaitGroup
	)
	for range 4 {
		all.Go(func() {
			for ctx.Err() == nil {
				runtime.Gosched()
			}
		})
	}
	all.Go(func() { m.Run(ctx) })
	var busy, observed time.Duration
	for observed < 100*time.Millisecond {
		time.Sleep(sampleEvery)
		busy, observed = m.Read()
	}
	cancel()
	all.Wait()
	if busy < observed/2 {
		t.Errorf("busy for %v of %v", busy, observed)
	}
}
