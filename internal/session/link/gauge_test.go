package link

import (
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/internal/format/wire"
)

const frameGap, frameSize = 40 * time.Millisecond, 2500 // 500 kbit/s

// narrowByte leaves room for 1.33 copies of that.
const narrowByte = frameGap / frameSize * 3 / 4

// play sends a live feed for a time.
func play(from *relay, d time.Duration) {
	for range d / frameGap {
		from.post("b", frame(1, frameSize))
		time.Sleep(frameGap)
	}
}

// behindAProxy returns two linked relays. Each connection has the rate to itself, and takes megabytes before it pushes back.
func (n *network) behindAProxy(perByte time.Duration) (a, b *relay) {
	n.proxied = true
	a, b = n.pair()
	n.locked(func() { n.perByte = perByte })
	return a, b
}

func TestABacklogOnANarrowLinkCanBeTakenBack(t *testing.T) {
	for name, pause := range map[string]time.Duration{"at once": 0, "frame by frame": time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, n *network) {
				a, b := n.behindAProxy(narrowByte)
				play(a, 3*time.Second)
				time.Sleep(5 * time.Second)
				for range 100 {
					a.post("b", frame(1, frameSize))
					time.Sleep(pause)
				}
				time.Sleep(400 * time.Millisecond)
				b.post("a", wire.Unsubscribe{ID: 1})
				withdrawn := time.Now()
				time.Sleep(5 * time.Second)
				if _, at := b.received(); at[len(at)-1].Sub(withdrawn) > 500*time.Millisecond {
					t.Errorf("frames came for %v after their feed was closed", at[len(at)-1].Sub(withdrawn))
				}
				a.expect()
				b.expect()
			})
		})
	}
}

func TestWritingLittleAheadCostsABacklogAtMostARoundTrip(t *testing.T) {
	even := slices.Repeat([]int{frameSize}, 100)
	for name, c := range map[string]struct {
		before, after, allowed time.Duration
		sizes                  []int
	}{
		"wide":         {0, 0, 0, even},
		"narrow":       {narrowByte, narrowByte, 0, even},
		"recovered":    {narrowByte, 0, 2 * oneWay, even},
		"deep dip":     {narrowByte * 3 / 2, narrowByte, 2 * oneWay, even},
		"large frames": {narrowByte, narrowByte, 0, []int{60_000, 100, 60_000, 60_000, 2000, 2000, 60_000, 100}},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, n *network) {
				a, b := n.behindAProxy(c.before)
				play(a, 3*time.Second)
				time.Sleep(5 * time.Second)
				n.locked(func() { n.perByte = c.after })
				b.received()
				due := time.Now().Add(oneWay + linger)
				for _, size := range c.sizes {
					a.post("b", frame(1, size))
					due = due.Add(time.Duration(size) * c.after * 103 / 100) // with headers
				}
				time.Sleep(5 * time.Second)
				if _, at := b.received(); len(at) != len(c.sizes) || at[len(at)-1].Sub(due) > c.allowed {
					t.Errorf("%d frames came, the last %v later than the line allows", len(at), at[len(at)-1].Sub(due))
				}
			})
		})
	}
}

func TestAReceiptThatIsNotDueClosesTheLink(t *testing.T) {
	for _, lane := range []int{controlLane, thinLane, 99} {
		simulate(t, func(_ *testing.T, n *network) {
			a, b := n.pair()
			a.post("b", wire.Receipt{Lane: lane})
			time.Sleep(oneWay + 20*time.Millisecond)
			b.expect("down a")
		})
	}
}

// pause stops b's end of its link to a for a time: it reads nothing, and misses its ticks.
func (n *network) pause(a, b *relay, d time.Duration) {
	synctest.Wait()
	m := b.Manager
	m.mu.Lock()
	l := m.links["a"]
	delete(m.links, "a")
	m.mu.Unlock()
	n.mute(true, a)
	time.Sleep(d)
	n.mute(false, a)
	l.tick(d, true)
	m.mu.Lock()
	m.links["a"] = l
	m.mu.Unlock()
}

func TestAStarvedPeerDoesNotMakeAWideLinkSlow(t *testing.T) {
	const stopped, running = 180 * time.Millisecond, 20 * time.Millisecond
	simulate(t, func(t *testing.T, n *network) {
		a, b := n.behindAProxy(0)
		time.Sleep(running + time.Millisecond) // no tick falls in the time that it runs
		cycle := func(frames int) {
			a.post("b", slices.Repeat([]wire.Message{frame(1, frameSize)}, frames)...)
			n.pause(a, b, stopped)
			time.Sleep(running)
		}
		for range 25 {
			cycle(1)
		}
		b.received()
		cycle(100)
		if got, _ := b.received(); len(got) != 100 {
			t.Errorf("%d frames of 100 had come when the peer next ran", len(got))
		}
		b.expect()
	})
}

func TestAReceiptWithAWildWaitLeavesALaneRoom(t *testing.T) {
	for _, wait := range []time.Duration{math.MinInt64, -time.Hour, 0, time.Hour, math.MaxInt64} {
		a := account{gauge: new(gauge)}
		for now := time.Second; now < time.Minute; now += probeEvery {
			limit := a.gauge.limit(now)
			if room := a.room(limit); room < leastAhead-frameSize {
				t.Fatalf("after waits of %v there is room for %d bytes", wait, room)
			}
			if a.wrote(now, frameSize, limit) && !a.answered(now+oneWay, wait, oneWay) {
				t.Fatal("a receipt was refused")
			}
		}
	}
}

func TestAProbeOnTheControlLaneClosesTheLink(t *testing.T) {
	simulate(t, func(_ *testing.T, n *network) {
		a, b := n.pair()
		a.post("b", wire.Probe{})
		time.Sleep(oneWay + 20*time.Millisecond)
		b.expect("down a")
	})
}

func TestALineIsSeenToBeNarrowThoughHeartbeatsWaitBehindItsFrames(t *testing.T) {
	const crossing = frameSize * narrowByte
	a, now := account{gauge: new(gauge)}, time.Second
	for ; now < 5*time.Second; now += probeEvery {
		a.wrote(now, frameSize, unlimited)
		a.answered(now+2*oneWay+crossing, 0, 2*oneWay)
	}
	if limit := a.gauge.limit(now); limit > int(500*time.Millisecond/narrowByte) {
		t.Errorf("a lane may write %d bytes ahead", limit)
	}
}
