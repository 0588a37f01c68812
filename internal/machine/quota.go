package machine

import (
	"math"
	"runtime"
	"sync"

	"go.uber.org/automaxprocs/maxprocs"
)

// Cores returns how many cores' time this process may use: GOMAXPROCS if that is set, or else its cgroup's limit or its
// cores. The runtime rounds a limit up, and to at least 2, so the first call also gives a limit of one core or less a single thread.
var Cores = sync.OnceValue(func() float64 {
	cores := float64(runtime.GOMAXPROCS(0))
	// Where the limit can't be read, the runtime's number stands.
	_, _ = maxprocs.Set(maxprocs.RoundQuotaFunc(func(limit float64) int {
		cores = min(cores, limit)
		return int(math.Ceil(cores))
	}))
	return cores
})
