package link

import (
	"errors"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/wire"
)

func TestSilentCutIsNoticedAndHeals(t *testing.T) {
	for length := 2 * time.Second; length < 6*time.Second; length += 370 * time.Millisecond {
		simulate(t, func(_ *testing.T, n *network) {
			a, b := n.pair()
			n.mute(true, a, b)
			time.Sleep(400 * time.Millisecond)
			a.expect("quiet b true")
			b.expect("quiet a true")
			time.Sleep(700 * time.Millisecond)
			a.expect("down b")
			b.expect("down a")
			time.Sleep(length)
			n.mute(false, a, b)
			time.Sleep(time.Second)
			a.expect("up b 1")
			b.expect("up a 1")
		})
	}
}

func TestOneWayCutIsNoticedAtBothEnds(t *testing.T) {
	simulate(t, func(_ *testing.T, n *network) {
		a, b := n.pair()
		n.mute(true, a)
		time.Sleep(400*time.Millisecond + oneWay)
		a.expect("quiet b true")
		b.expect("quiet a true")
		time.Sleep(700 * time.Millisecond)
		a.expect("down b")
		b.expect("down a")
	})
}

func TestShortSilenceIsOnlyQuiet(t *testing.T) {
	simulate(t, func(_ *testing.T, n *network) {
		a, b := n.pair()
		n.mute(true, a)
		time.Sleep(700 * time.Millisecond)
		n.mute(false, a)
		time.Sleep(5 * time.Second)
		a.expect("quiet b true", "quiet b false")
		b.expect("quiet a true", "quiet a false")
	})
}

func TestAnyStuckConnectionTakesTheLinkDown(t *testing.T) {
	for i := range 2 * (1 + defaultLanes) {
		simulate(t, func(_ *testing.T, n *network) {
			a, b := n.pair()
			a.post("b", frame(1, wideFrame))
			b.post("a", frame(1, wideFrame))
			n.locked(func() { n.open()[i].stuck = true })
			time.Sleep(2500 * time.Millisecond)
			a.expect("quiet b true", "down b", "up b 1")
			b.expect("quiet a true", "down a", "up a 1")
		})
	}
}

func TestNothingQueuedForAnOldLinkReachesTheNext(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		a, b := n.pair()
		n.mute(true, a, b)
		for range 100 {
			a.post("b", frame(1, 100_000), wire.Unsubscribe{ID: 1})
			time.Sleep(20 * time.Millisecond)
		}
		a.locked(func() { a.onUp = func(peer string) { a.post(peer, wire.Unsubscribe{ID: 2}) } })
		n.mute(false, a, b)
		time.Sleep(2 * time.Second)
		if got, _ := b.received(); len(got) != 1 || got[0] != (wire.Unsubscribe{ID: 2}) {
			t.Errorf("got %d messages, want only the one sent from LinkUp", len(got))
		}
	})
}

func TestBadInputClosesOnlyItsLink(t *testing.T) {
	for reason, spoil := range map[string]func(a, b *relay){
		"over the limit":            func(a, _ *relay) { a.post("b", wire.Subscribe{Hops: make([]string, 99)}) },
		"on the control connection": func(a, _ *relay) { a.post("b", wire.Idle{}) },
		"no such feed": func(a, b *relay) {
			b.locked(func() { b.rejected = errors.New("no such feed") })
			a.post("b", wire.Update{})
		},
	} {
		simulate(t, func(_ *testing.T, n *network) {
			a, b := n.pair()
			c := n.start("c", "c:1", Peer{Addr: "b:1"})
			time.Sleep(time.Second)
			spoil(a, b)
			time.Sleep(2 * time.Second)
			b.expect("up c 0", "down a", "up a 1")
			c.expect("up b 0")
			a.expectLog(reason, 1)
			b.expectLog(reason, 1)
		})
	}
}

func TestPeerThatNeverReadsControlIsDropped(t *testing.T) {
	simulate(t, func(_ *testing.T, n *network) {
		a, _ := n.pair()
		n.mute(true, a)
		advert := wire.Advert{Data: make([]byte, wire.MaxAdvert)}
		for range maxControlBytes/wire.MaxAdvert + 1 {
			NewOutbox(a.Manager).Send("b", advert)
		}
		a.expect("down b")
		a.expectLog(errOverflow.Error(), 1)
	})
}

func TestWatchdogBlamesOnlyThePeer(t *testing.T) {
	unknown := func(int) time.Duration { return unknownSilence }
	for name, c := range map[string]struct {
		ticks   int
		elapsed time.Duration
		lanes   []laneActivity
		kernel  func(int) time.Duration
	}{
		"we were paused":            {2, time.Minute, []laneActivity{{}, {}}, unknown},
		"the Handler is slow":       {100, tickInterval, []laneActivity{{busy: true}, {busy: true}}, unknown},
		"our readers are starved":   {100, tickInterval, []laneActivity{{}, {}}, func(int) time.Duration { return 0 }},
		"control is behind media":   {40, tickInterval, []laneActivity{{}, {bytes: 50_000}}, unknown},
		"a heartbeat is lost twice": {10, tickInterval, []laneActivity{{}, {bytes: 2}}, unknown},
	} {
		var w watchdog
		for range c.ticks {
			w.observe(c.elapsed, c.lanes, c.kernel)
		}
		if quiet, down := w.verdict(2 * oneWay); quiet || down != nil {
			t.Errorf("%s: quiet %v, down %v", name, quiet, down)
		}
	}
}

func TestClockFollowsDriftAndIgnoresQueues(t *testing.T) {
	const ahead = time.Hour
	for name, c := range map[string]struct {
		peer  func(now time.Duration) time.Duration // the peer's clock
		queue time.Duration                         // towards us, in the last ten seconds
	}{
		"fast":    {func(now time.Duration) time.Duration { return ahead + now + now/5000 }, 0},
		"slow":    {func(now time.Duration) time.Duration { return ahead + now - now/5000 }, 0},
		"queued":  {func(now time.Duration) time.Duration { return ahead + now }, 3 * time.Second},
		"stopped": {func(now time.Duration) time.Duration { return min(now, time.Minute) + max(now-90*time.Second, 0) }, 0},
	} {
		ours, theirs := &clock{epoch: time.Now()}, &clock{}
		theirs.observe(0, c.peer(oneWay))
		ours.observe(c.peer(0), oneWay)
		const end = 10 * time.Minute
		for now := time.Duration(0); now < end; now += 100 * time.Millisecond {
			back := oneWay
			if now > end-10*time.Second {
				back += c.queue
			}
			theirs.exchange(now, ours.transit(), c.peer(now+oneWay))
			ours.exchange(c.peer(now), theirs.transit(), now+back)
		}
		if off := ours.peerEpoch().Add(c.peer(end)).Sub(ours.epoch.Add(end)); off.Abs() > oneWay/4 {
			t.Errorf("%s: off by %v", name, off)
		}
	}
}
