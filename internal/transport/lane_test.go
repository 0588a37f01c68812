package transport

import (
	"crypto/tls"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestQueueLongerThanPatienceRefusesAtOnce(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		d := &Door{Busy: func(bool) bool { return false }, Pause: func() time.Duration { return 5 * time.Millisecond }}
		d.Guard(new(tls.Config))
		var passed, atOnce, late atomic.Int64
		var all sync.WaitGroup
		for range 10_000 { // for 10 s, five times as many as it can take
			all.Go(func() {
				began := time.Now()
				switch err := d.enter(t.Context(), Move, nil); {
				case err == nil:
					passed.Add(1)
				case time.Since(began) == 0:
					atOnce.Add(1)
				default:
					late.Add(1)
				}
			})
			time.Sleep(time.Millisecond)
		}
		began := time.Now()
		if err := d.enter(t.Context(), Publish, nil); err != nil || time.Since(began) > 5*time.Millisecond {
			t.Errorf("a source waited %v: %v", time.Since(began), err)
		}
		all.Wait()
		if passed.Load() < 2350 || late.Load() > 100 {
			t.Errorf("%d passed, %d were refused at once, and %d after waiting", passed.Load(), atOnce.Load(), late.Load())
		}
	})
}
