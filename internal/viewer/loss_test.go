package viewer

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestLossOnViewersOwnLinesIsNotTheBurstsFault(t *testing.T) {
	var l losses
	rng, blamed := rand.New(rand.NewPCG(1, 2)), 0
	for i := range 5000 {
		// Groups of 500 packets, on lines that lose up to a tenth.
		p := probe{at: time.Unix(int64(i), 0), bits: 1, gap: probeInterval, backlog: time.Duration(i%2) * time.Second}
		if l.note(p, rng.Float64()/10) > 0 {
			blamed++
		}
	}
	if blamed > 0 {
		t.Errorf("bursts were blamed %d times", blamed)
	}
}

func TestChanceLossesOfSmallGroupsAreSeldomBlamedAndSteadyOnesSoonAre(t *testing.T) {
	const bursts, probes = 500, 100
	blamed := func(usual, inBursts float64) (n int) {
		var l losses
		rng := rand.New(rand.NewPCG(1, 2))
		for i := range bursts * 2 * probes {
			p, chance := probe{at: time.Unix(int64(i), 0), bits: 1, gap: probeInterval}, usual
			if i/probes%2 == 1 {
				p.backlog, chance = time.Second, inBursts
			}
			share := 0.0
			if rng.Float64() < chance {
				share = 1
			}
			if l.note(p, share) > 0 {
				n++
			}
		}
		return n
	}
	for _, usual := range []float64{0.005, 0.02} {
		if n := blamed(usual, usual); n > bursts/50 {
			t.Errorf("on lines that lose %v, %d of %d bursts were blamed", usual, n, bursts)
		}
	}
	if n := blamed(0.005, 0.08); n < bursts {
		t.Errorf("%d bursts that lost 8%% were blamed %d times", bursts, n)
	}
}

func TestAChanceRunOfLossesIsNotTakenForTheShareLost(t *testing.T) {
	var l losses
	at, rate := time.Unix(0, 0), 0.0
	for i := 0; rate == 0 && i < 100; i++ {
		share := 0.0
		if i >= 96 {
			share = 1
		}
		at = at.Add(probeInterval)
		rate = l.note(probe{at: at, bits: probeInterval.Seconds(), gap: probeInterval, backlog: time.Second}, share)
	}
	if rate < 0.95 || rate > 0.97 {
		t.Errorf("a burst that lost its last 4 probes in 100 got through at %.2f of its pace", rate)
	}
}
