package load

import (
	"context"
	"crypto/sha256"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/machine"
)

// host follows the time that a virtual machine's host withholds from it.
type host struct {
	stolen func() time.Duration // as machine.Stolen

	read       bool
	at, before time.Duration // the last reading
}

// stolen returns how to read the time that has been withheld. A simulated network's machines lose none.
func (m *Mesh) stolen() func() time.Duration {
	if m.Network != nil {
		return func() time.Duration { return 0 }
	}
	return machine.Stolen
}

// withheld returns, once a second, the time since it last did and the share of the cores that was withheld in it. Otherwise the share is 0.
func (h *host) withheld(now time.Duration) (during record.Period, share float64) {
	if h.read && now-h.at < time.Second {
		return during, 0
	}
	stolen := h.stolen()
	if h.read {
		during, share = record.Period{From: h.at, To: now}, float64(stolen-h.before)/float64(now-h.at)
	}
	h.read, h.at, h.before = true, now, stolen
	return during, share
}

// Fitness is how a machine did with every core busy.
type Fitness struct {
	Cores       int
	Speed       float64 // of one core, in bytes hashed a second
	Mean, Worst float64 // the share of the cores that the host withheld, in all and in the worst second
}

// MeasureMachine keeps every core busy for a time, since only a core that has work can be withheld.
func MeasureMachine(ctx context.Context, length time.Duration) Fitness {
	return measure(ctx, length, machine.Stolen)
}

func measure(ctx context.Context, length time.Duration, stolen func() time.Duration) Fitness {
	f, clock, before := Fitness{Cores: runtime.GOMAXPROCS(0)}, plan.NewClock(time.Now()), stolen()
	busy, stop := context.WithCancel(ctx)
	var workers sync.WaitGroup
	var hashed atomic.Int64
	for range f.Cores {
		workers.Go(func() {
			for block := make([]byte, 64<<10); busy.Err() == nil; hashed.Add(int64(len(block))) {
				block[0] = sha256.Sum256(block)[0]
			}
		})
	}
	for h := (host{stolen, true, 0, before}); h.at < length && clock.Wait(ctx, h.at+time.Second); {
		_, share := h.withheld(clock.Now())
		f.Worst = max(f.Worst, share)
	}
	stop()
	workers.Wait()
	took := clock.Now()
	f.Speed, f.Mean = float64(hashed.Load())/took.Seconds()/float64(f.Cores), float64(stolen()-before)/float64(took)
	return f
}

func (f Fitness) String() string {
	return fmt.Sprintf("cores=%d sha256=%.0fMB/s withheld=%.1f%% worst-second=%.1f%%", f.Cores, f.Speed/1e6, 100*f.Mean, 100*f.Worst)
}

// Check fails a machine that came halfway to having a drill's results set aside.
func (f Fitness) Check() error {
	if limit := record.TooWithheld / 2; f.Worst >= limit {
		return fmt.Errorf("the host withheld %.0f%% of the cores for a second, and the limit is %.0f%%; use another machine", 100*f.Worst, 100*limit)
	}
	return nil
}
