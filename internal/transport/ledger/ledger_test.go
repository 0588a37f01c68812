package ledger_test

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/transport/ledger"
)

// memory leaves strangers room for 100 connections.
const memory, cost = 8 * 100 * cost, 1000

type conn struct {
	*ledger.Account
	closed, told atomic.Bool
	inUse        bool
	covered      int64
}

func (c *conn) Use() (bool, int64) { return c.inUse, c.covered }
func (c *conn) GiveWay()           { c.told.Store(true) }

func open(l *ledger.Ledger, n int) (all []*conn) {
	for range n {
		c := new(conn)
		c.Account = l.Open(cost, func() { c.closed.Store(true) })
		c.HeldBy(c)
		all = append(all, c)
	}
	synctest.Wait()
	return all
}

func TestAmongEqualsTheOldestGiveWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := ledger.New(memory, runtime.GOMAXPROCS(0))
		for i, c := range open(l, 1000) {
			if closed := c.closed.Load(); i < 900 && !closed || i >= 1000-87 && closed {
				t.Fatalf("connection %d: closed is %v", i, closed)
			}
		}
	})
}

func TestWhoeverKeepsMuchGivesWayBeforeOneWhoHasMoreForAMoment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := ledger.New(memory, runtime.GOMAXPROCS(0))
		small, hog := open(l, 1)[0], open(l, 1)[0]
		hog.Add(cost)
		open(l, 85)
		hog.Add(30 * cost)
		if synctest.Wait(); !hog.closed.Load() || !hog.told.Load() || hog.Add(1) {
			t.Fatal("the hog is still there")
		}
		if small.closed.Load() {
			t.Fatal("an older and smaller connection gave way as well")
		}
		small.Close()
		burst := open(l, 1)[0]
		burst.Add(20 * cost)
		if synctest.Wait(); burst.closed.Load() {
			t.Error("a burst gave way before those who had stayed")
		}
	})
}

func TestNoClassPushesOutAnotherNorWhatIsInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := ledger.New(memory, runtime.GOMAXPROCS(0))
		kept := open(l, 3)
		kept[0].Move(ledger.Source)
		kept[1].Move(ledger.Peer)
		kept[2].Move(ledger.Viewer)
		kept[2].inUse, kept[2].covered = true, 50*cost
		kept[2].Add(50 * cost)
		for range 1000 {
			open(l, 2)[0].Move(ledger.Viewer)
		}
		for i, c := range kept {
			if c.closed.Load() {
				t.Errorf("connection %d gave way", i)
			}
		}
		if n := l.Evicted(); n < 2000-100-200 {
			t.Errorf("only %d gave way", n)
		}
	})
}

func TestWhatIsGivenBackOrWaitsForTheRelayDoesNotCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := ledger.New(memory, runtime.GOMAXPROCS(0))
		turn := make(chan struct{})
		for range 1000 {
			both := open(l, 2)
			both[0].Add(9 * cost)
			both[0].Read(cost)
			both[0].Close()
			both[0].Add(-9 * cost)
			go both[1].Aside(func() { <-turn; both[1].Close() })
			synctest.Wait()
		}
		close(turn)
		synctest.Wait()
		if open(l, 100); l.Evicted() > 0 {
			t.Errorf("%d gave way", l.Evicted())
		}
		if open(l, 1); l.Evicted() == 0 {
			t.Error("the limit has grown")
		}
	})
}

func TestOnlyAnIdleConnectionGivesUpItsFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := ledger.New(memory, runtime.GOMAXPROCS(0))
		all := open(l, 5)
		for _, c := range all {
			c.Idle()
		}
		all[0].inUse = true
		all[1].Busy()
		if l.FreeFile(3, false) {
			t.Error("a connection had no time for its first request")
		}
		if !l.FreeFile(2, false) {
			t.Error("more than were to be spared kept their files")
		}
		time.Sleep(time.Second)
		all[3].Idle()
		l.FreeFile(3, false)
		synctest.Wait()
		for i, want := range []bool{false, false, true, true, false} {
			if all[i].closed.Load() != want {
				t.Errorf("connection %d: closed is %v", i, !want)
			}
		}
	})
}

func TestASessionThatWaitsForAChannelKeepsItsFileUntilTheNeedIsDire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := ledger.New(memory, runtime.GOMAXPROCS(0))
		all := open(l, 2)
		all[0].Idle()
		all[0].Move(ledger.Viewer)
		all[1].Idle()
		time.Sleep(time.Second)
		l.FreeFile(9, true)
		l.FreeFile(9, false)
		if synctest.Wait(); all[0].closed.Load() || !all[1].closed.Load() {
			t.Error("the stranger was not the only one to give way")
		}
		if !l.FreeFile(9, true) {
			t.Error("the session never gives way")
		}
	})
}

func TestThoseWhoWereServedFirstKeepHalfAShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := ledger.New(memory, runtime.GOMAXPROCS(0))
		all := open(l, 2)
		imitator, cache := all[0], all[1]
		for _, c := range []*conn{cache, imitator} {
			c.Served()
			c.Add(30 * cost)
		}
		if open(l, 1000); cache.closed.Load() || !imitator.closed.Load() {
			t.Fatalf("closed: the cache %v, and the one served after it %v", cache.closed.Load(), imitator.closed.Load())
		}
		cache.Add(30 * cost)
		if open(l, 100); !cache.closed.Load() {
			t.Error("the cache keeps over half the share")
		}
	})
}

func TestThoseWhoAreKeptWaitingComeAfterThoseWhoWereServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := ledger.New(memory, runtime.GOMAXPROCS(0))
		first := open(l, 1)[0]
		first.KeptWaiting()
		first.Add(30 * cost)
		if open(l, 1000); first.closed.Load() {
			t.Fatal("one that waits was closed")
		}
		second := open(l, 1)[0]
		second.KeptWaiting()
		second.Served()
		second.Add(30 * cost)
		if open(l, 1000); !first.closed.Load() || second.closed.Load() {
			t.Errorf("closed: the one that waits %v, and the one served later %v", first.closed.Load(), second.closed.Load())
		}
	})
}

func TestAListedCacheThatWaitsOutlivesEarlierConnectionsThatDoTheSame(t *testing.T) {
	var closed bool
	synctest.Test(t, func(*testing.T) {
		l := ledger.New(memory, runtime.GOMAXPROCS(0))
		all := open(l, 2)
		all[1].Listed()
		for _, c := range all {
			c.KeptWaiting()
			c.Add(30 * cost)
		}
		open(l, 1000)
		closed = all[1].closed.Load()
	})
	if closed {
		t.Error("the cache was closed")
	}
}

func TestACacheThatWaitsOutlivesEarlierConnectionsThatDoTheSame(t *testing.T) {
	knownbug.Always(t, "the cache was closed")
	var closed bool
	synctest.Test(t, func(*testing.T) {
		l := ledger.New(memory, runtime.GOMAXPROCS(0))
		all := open(l, 2)
		for _, c := range all {
			c.KeptWaiting()
			c.Add(30 * cost)
		}
		open(l, 1000)
		closed = all[1].closed.Load()
	})
	if closed {
		t.Error("the cache was closed")
	}
}
