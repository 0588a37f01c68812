package lastmile

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/drill/scenario"
)

func TestLineKeepsItsRateDelayAndLoss(t *testing.T) {
	for name, c := range map[string]struct {
		offered scenario.Rate
		want    float64 // the share that arrives
		delay   time.Duration
	}{
		"with room": {5e6, 0.99, 42 * time.Millisecond},
		"overfull":  {20e6, 0.495, 142 * time.Millisecond},
	} {
		w := &way{ViewerLine: scenario.ViewerLine{Rate: 10e6, RTT: 80 * time.Millisecond, Loss: 0.01}, rng: rand.New(rand.NewPCG(1, 2))}
		const sent = 100_000
		now, last, arrived, longest := time.Unix(0, 0), time.Time{}, 0, time.Duration(0)
		for range sent {
			now = now.Add(c.offered.Time(mtu))
			at, ok := w.pass(now, mtu)
			if !ok {
				continue
			}
			if at.Before(last) || at.Sub(now) < w.RTT/2 {
				t.Fatalf("%s: a packet sent at %v came at %v, after one at %v", name, now, at, last)
			}
			last, arrived, longest = at, arrived+1, max(longest, at.Sub(now))
		}
		if share := float64(arrived) / sent; math.Abs(share-c.want) > 0.003 || (longest-c.delay).Abs() > 2*time.Millisecond {
			t.Errorf("%s: %.3f arrived, after up to %v; want %.3f and %v", name, share, longest, c.want, c.delay)
		}
	}
}
