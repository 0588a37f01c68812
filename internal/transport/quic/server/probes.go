package server

import "golang.org/x/time/rate"

const (
	// usualProbes is how many probes a loop sends in a second as soon as they are due. That covers the last packets of its writes at 1% loss.
	usualProbes = 250
	// Beyond those, one that has waited costs heardPerProbe of the datagrams that have come, of which maxHeard are saved up.
	heardPerProbe, maxHeard = 2, 256
)

// probeBudget has a loop's probes follow what the port is seen to carry, and not the number of its connections. It is for the loop's goroutine.
type probeBudget struct {
	usual *rate.Limiter
	heard int
}

func newProbeBudget() probeBudget {
	return probeBudget{usual: rate.NewLimiter(usualProbes, usualProbes/10)}
}

func (b *probeBudget) earn(datagrams int) { b.heard = min(b.heard+datagrams, maxHeard) }

func (b *probeBudget) take(early bool) bool {
	if early || b.heard < heardPerProbe {
		return b.usual.Allow()
	}
	b.heard -= heardPerProbe
	return true
}
