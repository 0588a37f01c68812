package link

import (
	"slices"
	"testing"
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
