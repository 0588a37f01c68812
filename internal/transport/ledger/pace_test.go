package ledger_test

import (
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/transport/ledger"
)

// exhaust takes all that a stranger can get just now.
func exhaust(c *conn) (taken int) {
	for taken < 1<<30 && c.Take(100) {
		taken += 100
	}
	return taken
}

func TestStrangersShareOneAllowanceAndEachHasASmallOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := open(ledger.New(memory, runtime.GOMAXPROCS(0)), 12)
		hogs, prober, newcomer := all[2:], all[0], all[1]
		taken := 0
		for range 100 {
			for _, hog := range hogs {
				taken += exhaust(hog)
			}
			if !prober.Take(500) {
				t.Fatal("a health check each second was held up")
			}
			time.Sleep(time.Second)
		}
		if most := 100 * (runtime.GOMAXPROCS(0)*128 + 2*len(hogs)) << 10; taken > most || taken < most/2 {
			t.Errorf("the hogs got %d bytes in; want nearly %d", taken, most)
		}
		if exhaust(hogs[0]); exhaust(newcomer) < 8000 {
			t.Error("a newcomer has no room for a handshake and a request")
		}
	})
}

func TestSourcesAndClosedConnectionsNeverWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := open(ledger.New(memory, runtime.GOMAXPROCS(0)), 2)
		exhaust(all[0])
		exhaust(all[1])
		all[0].Move(ledger.Source)
		all[0].Move(ledger.Viewer) // a second session on its connection
		all[1].Close()
		for i, c := range all {
			if c.Paced() || !c.Take(ledger.MaxStep) {
				t.Errorf("connection %d is still paced", i)
			}
		}
	})
}

func TestViewersArePacedBeyondWhatTheyEarn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := open(ledger.New(memory, runtime.GOMAXPROCS(0)), 4)
		stranger, hog, watcher, newcomer := all[0], all[1], all[2], all[3]
		hog.Move(ledger.Viewer)
		watcher.Move(ledger.Viewer)
		taken := 0
		for range 100 {
			taken += exhaust(hog)
			hog.Move(ledger.Viewer) // as after each HTTP request
			// A second of 3 Mbit/s and of 50 small groups, with each packet acknowledged.
			for _, size := range append(slices.Repeat([]int{200}, 50), 375_000) {
				watcher.Wrote(size)
				for range 1 + size/1200 {
					if !watcher.Take(80) {
						t.Fatal("a viewer's acknowledgement was held up")
					}
				}
			}
			time.Sleep(time.Second)
		}
		if most := 100 * (runtime.GOMAXPROCS(0)*128 + 2) << 10; taken > most {
			t.Errorf("the hog got %d bytes in; want under %d", taken, most)
		}
		exhaust(hog)
		if newcomer.Move(ledger.Viewer); exhaust(newcomer) < 256*150 || exhaust(stranger) < 128<<10 {
			t.Error("the hog took the room of a viewer of 256 tracks, or of the strangers")
		}
	})
}

func TestLargeConnectionsRequestsArePacedOnlyWhileTheirClassGivesWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const share = 8 << 20
		all := open(ledger.New(4*share, runtime.GOMAXPROCS(0)), 3)
		for _, c := range all {
			c.Move(ledger.Viewer)
		}
		player, cache, hog := all[0], all[1], all[2]
		cache.Add(1 << 20)
		paced := func(c *conn) bool {
			began := time.Now()
			for range 400 * runtime.GOMAXPROCS(0) {
				c.Earn(1 << 10)
				c.AwaitRequest()
			}
			return time.Since(began) > 0
		}
		if paced(cache) {
			t.Error("a cache was paced with room to spare")
		}
		if hog.Add(share); paced(player) || !paced(cache) {
			t.Error("just after a sweep, only the cache should be paced")
		}
		if time.Sleep(2 * time.Second); paced(cache) {
			t.Error("the cache is still paced")
		}
	})
}
