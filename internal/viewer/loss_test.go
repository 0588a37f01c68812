package viewer

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestLossOnViewersOwnLinesIsNotTheBurstsFault(t *testing.T) {
	var l losses
	rng, blamed := rand.New(rand.NewPCG(1, 2)), 0
	for i := range 100 * 2 * lossSamples {
		// Groups of 500 packets, on lines that lose up to a tenth.
		p := probe{at: time.Unix(int64(i), 0), bits: 1, gap: probeInterval, backlog: time.Duration(i%2) * time.Second}
		if l.note(p, rng.Float64()/10) > 0 {
			blamed++
		}
	}
	if blamed > 0 {
		t.Errorf("%d of 100 bursts were blamed", blamed)
	}
}
