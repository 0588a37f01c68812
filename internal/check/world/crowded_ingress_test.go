package world_test

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/hitless/hitless/internal/check/knownbug"
)

// crowdedIngress has the main sources and some viewers at a, whose one queue of 300 ms comes to move at half its speed.
const crowdedIngress = `
duration: 28s
mesh:
  relays: [a, b, far]
  links: [{between: [far, a, b, far], rtt: 80ms}]
  machine: {tunnel: {packets: 5000, backlog: 300ms, shared: true}, mtu: 60000, links: 10%%, slow: {relays: [a], steal: 50%%, onset: 20s..20100ms}}
channels:
  - {name: tv, count: 10, stagger: true, frames: 20, sources: [{at: [a]}, {at: [b], cost: 100, skew: -200ms..200ms}]}
viewers:
  - {count: %d, at: [a], fallback: [], zipf: 0.8, hot: 40%%, quic: 36%%, join: 2s..10s, delivery: whole}
  - {count: 30, at: [far], fallback: [], join: 2s..4s}
`

// See journal/bugs/an-ingresss-crowd-delays-its-links.md.
func TestAnIngresssCrowdMakesNoFarEdgeChangeSource(t *testing.T) {
	t.Parallel()
	leaves := regexp.MustCompile(`T01:00:2[0-7].* msg=switch .* from=a .* to=b `)
	stays := func(t *testing.T, crowd int) {
		_, logs := logsOf(t, saved(t, fmt.Sprintf(crowdedIngress, crowd)), 0)
		if left := leaves.FindAllString(logs["far.log"], -1); len(left) > 0 {
			t.Errorf("the far edge left a healthy source %d times", len(left))
		}
	}
	t.Run("no crowd", func(t *testing.T) { stays(t, 10) })
	t.Run("a crowd", func(t *testing.T) {
		knownbug.Always(t, `the far edge left a healthy source \d+ times`)
		stays(t, 700)
	})
}
