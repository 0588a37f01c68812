package machine

import (
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"time"
)

// Frugal suits the runtime to a process that receives live feeds, unless GOMAXPROCS or GOGC say otherwise. See journal/native-ingest.md.
//
// Each datagram passes through several goroutines, and with cores to spare each hand-over wakes a thread, which costs more than
// the work. So the process keeps to one core while it uses under a fifth of that. Its heap is mostly frames, which the collector
// need not scan, so collecting twice as often costs little and saves a quarter of the memory.
var Frugal = sync.OnceFunc(func() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(50)
	}
	if os.Getenv("GOMAXPROCS") != "" || Spent() == 0 {
		return
	}
	useOneCore()
	go func() {
		const look, calm = 250 * time.Millisecond, 5 * time.Second
		for busy, one := time.Now(), true; ; {
			before := Spent()
			switch time.Sleep(look); {
			case Spent()-before > look/5:
				if busy = time.Now(); one {
					runtime.SetDefaultGOMAXPROCS()
					setTimerSlack(usualSlack)
				}
				one = false
			case !one && time.Since(busy) > calm:
				useOneCore()
				one = true
			}
		}
	}()
})

// The runtime's monitor thread wakes every 20 µs while any goroutine runs, which was a quarter of a lone feed's cost.
// With idleSlack it wakes about once for each burst of datagrams. usualSlack is the kernel's default.
const idleSlack, usualSlack = 2 * time.Millisecond, 50 * time.Microsecond

func useOneCore() {
	runtime.GOMAXPROCS(1)
	setTimerSlack(idleSlack)
}
