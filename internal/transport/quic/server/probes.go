package server

import "golang.org/x/time/rate"

const (
	// A probe costs so many of the datagrams that have come, of which maxHeard are saved up. The price of one that is
	// sent as soon as it is due covers the last packets of a loop's writes at 1% loss.
	earlyPrice, patientPrice, maxHeard = 32, 6, 256
	// usualProbes more a second are free, for a loop that hears little.
	usualProbes = 50
)

// probeBudget has a loop's probes follow what the port is seen to carry, and not the number of its connections. It is for the loop's goroutine.
type probeBudget struct {
	usual *rate.Limiter
	heard int
}

func newProbeBudget() probeBudget {
	return probeBudget{usual: rate.NewLimiter(usualProbes, usualProbes/2)}
}

func (b *probeBudget) earn(datagrams int) { b.heard = min(b.heard+datagrams, maxHeard) }

func (b *probeBudget) take(early bool) bool {
	price := patientPrice
	if early {
		price = earlyPrice
	}
	if b.heard < price {
		return b.usual.Allow()
	}
	b.heard -= price
	return true
}
