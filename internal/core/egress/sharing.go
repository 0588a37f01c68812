package egress

import (
	"maps"
	"time"
)

// On a port that is never idle all probes fare alike, just as they do if every line is slow. But connections that share
// a limit gain only what others lose, so their sum is far steadier than its parts. Lines of their own vary apart, and their variances add up.

const (
	// SampleEvery is how often a Sharing should be given a sample.
	SampleEvery = 200 * time.Millisecond
	// Among so many samples, chance gives a sum steadier times less variance than its parts about once in 100,000 tries.
	samples, steadier = 20, 7
	// leastSharers are the fewest busy connections that count as a crowd.
	leastSharers = 4
)

// Sharing finds the rate of a limit that busy connections share. Its zero value is ready.
type Sharing[K comparable] struct {
	last []sample[K]
}

type sample[K comparable] struct {
	total float64
	busy  map[K]float64
}

// Sample takes the bit/s that have arrived at all viewers since the last one, and at those who had more on its way all the while. It
// returns the rate that they share, or 0 if they don't seem to.
func (s *Sharing[K]) Sample(total float64, busy map[K]float64) (rate float64) {
	if len(busy) < leastSharers {
		return 0
	}
	if s.last = append(s.last[max(len(s.last)+1-samples, 0):], sample[K]{total, busy}); len(s.last) < samples {
		return 0
	}
	var sum spread
	each := map[K]spread{}
	for _, one := range s.last {
		sum = sum.with(one.total)
		for k, rate := range one.busy {
			each[k] = each[k].with(rate)
		}
	}
	var parts float64
	for _, part := range each {
		parts += part.squares
	}
	if steadier*sum.squares < parts {
		return sum.mean
	}
	return 0
}

// Sharers returns the connections that were busy in those samples.
func (s *Sharing[K]) Sharers() map[K]float64 {
	all := map[K]float64{}
	for _, one := range s.last {
		maps.Copy(all, one.busy)
	}
	return all
}

// spread has the mean of some values, and the sum of their squared distances from it.
type spread struct{ n, mean, squares float64 }

func (s spread) with(value float64) spread {
	mean := s.mean + (value-s.mean)/(s.n+1)
	return spread{s.n + 1, mean, s.squares + (value-s.mean)*(value-mean)}
}
