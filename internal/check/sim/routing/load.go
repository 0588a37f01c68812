package routing

import (
	"fmt"
	"math/rand/v2"

	"github.com/hitless/hitless/internal/check/sim/simnet"
)

// Spread returns two sources for each channel, on two different hosts picked from
// hosts. The first has cost 0 and the second cost 1.
func Spread(rng *rand.Rand, hosts []*simnet.Host, channels int) []Source {
	var sources []Source
	for c := range channels {
		a := rng.IntN(len(hosts))
		b := (a + 1 + rng.IntN(len(hosts)-1)) % len(hosts)
		channel := fmt.Sprintf("broadcaster/channel-%d", c)
		sources = append(sources, Source{Host: hosts[a], Channel: channel, Name: "main"}, Source{Host: hosts[b], Channel: channel, Name: "spare", Cost: 1})
	}
	return sources
}
