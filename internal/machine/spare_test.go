package machine

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"
)

func TestOnlyABusyRelayKeepsAFailoversMemoryInHand(t *testing.T) {
	const period = 2 * time.Second
	busy := time.Duration(runtime.GOMAXPROCS(0)) * period / 2
	for name, c := range map[string]struct {
		cpu              time.Duration
		last, goal, want uint64
	}{
		"busy":                         {busy, 100, 2000, 200},
		"with time to spare":           {busy / 2, 100, 2000, 0},
		"just after a failover":        {busy, 300, 2000, 200},
		"near a collection of its own": {busy, 100, 600, 110},
	} {
		var s spare
		now, h := time.Now(), heap{live: 300, inUse: 400, goal: c.goal}
		var spent time.Duration
		var got uint64
		for _, allocated := range []uint64{100, 100, c.last} {
			now, spent, h.allocated = now.Add(period), spent+c.cpu, h.allocated+allocated
			got = s.needed(h, spent, now)
		}
		if got != c.want {
			t.Errorf("%s: %d, want %d", name, got, c.want)
		}
	}
}

func TestMemoryThatIsKeptInHandIsFreeAndNotReturned(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	debug.FreeOSMemory()
	before := readHeap()
	new(spare).warm(ballastSize)
	runtime.GC()
	now := readHeap()
	if now.free < ballastSize*7/8 || now.live > before.live+ballastSize/8 {
		t.Errorf("from %+v to %+v", before, now)
	}
	now.spare = ballastSize
	if c := (Collector{cycle: now.cycles}); c.choose(now, time.Second) == release {
		t.Error("the next lull would return it")
	}
}
