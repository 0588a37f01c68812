package egress_test

import (
	"math/rand/v2"
	"testing"

	"github.com/hitless/hitless/internal/core/egress"
)

// verdicts returns how many of 5,000 samples show a shared limit, if eight connections' random rates are scaled to a port. 0 is none.
func verdicts(port float64) (n int) {
	var s egress.Sharing[int]
	random := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		total, busy := 0.0, map[int]float64{}
		for k := range 8 {
			busy[k] = 1e6 * random.ExpFloat64()
			total += busy[k]
		}
		if port > 0 {
			for k := range busy {
				busy[k] *= port / total
			}
			total = port
		}
		if s.Sample(total, busy) > 0 {
			n++
		}
	}
	return n
}

func TestASharedLimitIsToldFromLinesThatVaryApart(t *testing.T) {
	if shared, apart := verdicts(8e6), verdicts(0); shared < 4900 || apart > 0 {
		t.Errorf("a shared limit showed %d times, and lines of their own passed for one %d times", shared, apart)
	}
}
