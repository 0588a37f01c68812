package server

import (
	"sync/atomic"

	"golang.org/x/time/rate"
)

const (
	// A probe costs so many of the datagrams that have come, of which maxHeard are saved up. The price of one that is
	// sent as soon as it is due covers the last packets of a loop's writes at 1% loss.
	earlyPrice, patientPrice, maxHeard = 32, 6, 256
	// A probe that finds a loss shows that the port carries again, and pays for two more. So after
	// an outage repairs double with each round trip, for as long as over half are answered.
	reward = 2 * patientPrice
	// usualProbes more a second are free, for a loop that hears little.
	usualProbes = 50
)

// probeBudget has a loop's probes follow what the port is seen to carry, and not the number of its connections. It is for the loop's goroutine.
type probeBudget struct {
	usual  *rate.Limiter
	heard  int
	helped atomic.Int64 // probes that have yet to be rewarded; any loop may hear an answer
}

func newProbeBudget() probeBudget {
	return probeBudget{usual: rate.NewLimiter(usualProbes, usualProbes/2)}
}

func (b *probeBudget) earn(datagrams int) {
	b.heard = min(b.heard+datagrams+reward*int(b.helped.Swap(0)), maxHeard)
}

// take keeps half of what can be saved up for connections that are modest.
func (b *probeBudget) take(early, modest bool) bool {
	price := patientPrice
	if early {
		price = earlyPrice
	}
	if b.heard < price || !modest && b.heard-price < maxHeard/2 {
		return (modest || b.usual.Tokens() > float64(b.usual.Burst())/2) && b.usual.Allow()
	}
	b.heard -= price
	return true
}
