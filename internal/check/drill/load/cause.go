package load

import (
	"runtime"
	"runtime/metrics"
	"syscall"
	"time"

	"github.com/hitless/hitless/internal/check/drill/record"
)

// effort is what the process has used so far. Two readings tell why it ran late in between.
type effort struct {
	at            time.Duration
	user, kernel  time.Duration
	faults, reads int64
	collections   uint64
}

func readEffort(now time.Duration) effort {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // only bad arguments fail
	cycles := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(cycles)
	return effort{now, time.Duration(usage.Utime.Nano()), time.Duration(usage.Stime.Nano()), usage.Minflt, usage.Majflt, cycles[0].Value.Uint64()}
}

func (e effort) since(before effort) record.Stall {
	cores := float64(e.at-before.at) * float64(runtime.GOMAXPROCS(0))
	return record.Stall{
		Period: record.Period{From: before.at, To: e.at},
		User:   float64(e.user-before.user) / cores, Kernel: float64(e.kernel-before.kernel) / cores,
		PageFaults: e.faults - before.faults, PageReads: e.reads - before.reads, Collections: int(e.collections - before.collections),
	}
}
