package room

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestTheRateOfJobsStaysJustAboveTheExactOneAndIsSeldomWorkedOut(t *testing.T) {
	var j jobs
	random, sizes, anew := rand.New(rand.NewPCG(5, 6)), make([]float64, 200), 0
	for step := range 4000 {
		track := step % len(sizes)
		p := Price{Period: cycle, Whole: cycle * time.Duration(track) / time.Duration(len(sizes))}
		j.add(p, 0, time.Second, demand{sizes[track], sizes[track]}.times(-1))
		sizes[track] = 1e6 * (1 + random.Float64()/10)
		j.add(p, 0, time.Second, demand{sizes[track], sizes[track]})
		exact := jobs{all: slices.Clone(j.all), doubt: demand{1, 1}}
		if got, want := j.rate().bits, exact.rate().bits; got < want*0.999999 || got > want*1.006 {
			t.Fatalf("at step %d the rate is %v, and should be %v", step, got, want)
		}
		if j.doubt == (demand{}) && step >= len(sizes) {
			anew++
		}
	}
	if anew > 400 {
		t.Errorf("it was worked out %d times for 3,800 groups", anew)
	}
}
