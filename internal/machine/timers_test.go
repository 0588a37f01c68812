package machine

import (
	"math"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"
)

func TestTimersFireOnceAndOnTimeUnlessStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = 5000
		var (
			ts         = SharedTimers()
			timers     [count]*Timer
			due, fired [count]time.Duration
		)
		began, random := time.Now(), rand.New(rand.NewPCG(1, 2))
		for i := range timers {
			timers[i] = ts.AfterFunc(math.MaxInt64, func() { fired[i] += time.Since(began) })
		}
		for range 4 * count {
			i := random.IntN(count)
			due[i] = time.Duration(1 + random.Int64N(int64(time.Second)))
			if timers[i].Reset(due[i]); random.IntN(4) == 0 {
				timers[i].Stop()
				due[i] = 0
			}
		}
		ts.mu.Lock()
		n := len(ts.slots)
		if ts.mu.Unlock(); n > int(time.Second/timerGrain)+1 {
			t.Errorf("they take %d of the runtime's timers", n)
		}
		time.Sleep(2 * time.Second)
		synctest.Wait()
		for i, at := range fired {
			if at < due[i] || at >= due[i]+timerGrain {
				t.Fatalf("one that was due at %v fired at %v", due[i], at)
			}
		}
	})
}
