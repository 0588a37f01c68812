package load

import (
	"context"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
)

// The memory set aside for a process and for each of its viewers, garbage included.
const (
	baseMemory   = 64 << 20
	tcpMemory    = 150 << 10
	quicMemory   = 250 << 10
	parkedMemory = 150 << 10
)

// reserveHeap touches the memory that the viewers will need, and keeps it. On a
// fresh virtual machine the first touch of a gigabyte can take seconds, which
// must not fall within the drill. $GOMEMLIMIT, if set, is the amount instead.
func reserveHeap(ctx context.Context, viewers []*plan.Viewer, hardPressed func() bool) {
	size := debug.SetMemoryLimit(-1)
	if size == math.MaxInt64 {
		size = baseMemory
		for _, v := range viewers {
			each := int64(tcpMemory)
			if v.Transport.OverQUIC() {
				each = quicMemory
			}
			if v.Player != "" {
				each *= 4 // for its connections
			} else if spare := v.Audience.Spare; !v.Stock && len(v.Relays) > 1 && (spare == nil || *spare) {
				each += parkedMemory
			}
			// In a burst, up to half of the groups have come and are not yet checked.
			if len(v.Stays) > 0 {
				each += int64(v.Stays[0].Channel.GroupSize(0) / 2)
			}
			size += each
		}
	}
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(math.MaxInt64)
	runtime.GC()
	touch(size - usedMemory())
	runtime.GC()
	go collectWithin(ctx, size, hardPressed)
}

// collectWithin collects garbage whenever the heap nears size. Left to itself, the runtime
// parks whoever allocates, so as to finish by its goal, which stalls every viewer.
// With no goal it parks nobody for long, and gives no pages back. A collection would tip a process that is hard pressed
// into a stall, so it then waits until the heap is full.
func collectWithin(ctx context.Context, size int64, hardPressed func() bool) {
	// The rest is for what is allocated meanwhile. The draw keeps a machine's processes from collecting together.
	percent := 60 + rand.Int64N(25)
	for plan.SleepUntil(ctx, time.Now().Add(200*time.Millisecond)) {
		// If the estimate was too low, growing beats collecting all the time.
		size = max(size, usedMemory()*2+baseMemory)
		taken := readMemory("/memory/classes/heap/objects:bytes") + readMemory(stackMemory)
		if taken > size || taken > size*percent/100 && !hardPressed() {
			runtime.GC()
		}
	}
}

// touch allocates size bytes as garbage, on every core, and writes to each page.
func touch(size int64) {
	var cores sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		cores.Go(func() {
			part := make([]byte, max(size, 0)/int64(runtime.GOMAXPROCS(0)))
			for i := 0; i < len(part); i += os.Getpagesize() {
				part[i] = 1
			}
			runtime.KeepAlive(part)
		})
	}
	cores.Wait()
}

const (
	heldMemory  = "/memory/classes/total:bytes"
	stackMemory = "/memory/classes/heap/stacks:bytes"
)

// usedMemory is what survived the last collection, and the goroutines' stacks.
func usedMemory() int64 {
	return readMemory("/gc/heap/live:bytes") + readMemory(stackMemory)
}

func readMemory(name string) int64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}
