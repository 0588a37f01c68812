package machine

import (
	"runtime/debug"
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// Memory returns the bytes that this process may use: GOMEMLIMIT if that is set, or else
// nine tenths of its cgroup's limit or of the machine's memory. The first call also makes
// that the garbage collector's limit.
var Memory = sync.OnceValue(func() int64 {
	// FromSystem is the last resort, and where it fails there is no limit to set.
	_, _ = memlimit.Set(memlimit.WithProvider(memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)))
	return debug.SetMemoryLimit(-1)
})
