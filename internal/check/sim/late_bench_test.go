package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/sim/simnet"
)

// BenchmarkLateTracks reports the cores that an edge's splicers need while 800 tracks are late. It runs a quarter of them.
func BenchmarkLateTracks(b *testing.B) {
	const from, lasts = 10 * time.Second, 5 * time.Second
	for _, c := range []struct{ name, fault string }{
		{"none", "do: reset, links: [[a, b]]"},
		{"both sources stall", "do: stall, sources: {role: both}, for: 5s"},
		{"both sources slow", "do: slow, sources: {role: both}, for: 5s"},
		{"the links are full", "do: slow, links: [[edge, left], [edge, right]], rate: 3Mbit, for: 5s"},
	} {
		b.Run(c.name, func(b *testing.B) {
			var spent time.Duration
			for b.Loop() {
				w, err := newWorld("late", fmt.Sprintf(`
mesh: {links: [{between: [edge, left, a, b, right, edge], rtt: 20ms}, {between: [left, right], rtt: 2ms}, {between: [left, b], rtt: 30ms}, {between: [right, a], rtt: 30ms}]}
channels: [{name: tv, count: 200, bitrate: 51.2kbit, frames: 50, keyframe: 1, stagger: true, sources: [{at: [a]}, {at: [b], cost: 100}]}]
viewers: [{count: 200, at: [edge], join: 1s}]
faults: [{at: %v, %s}]`, from, c.fault), nil)
				if err != nil {
					b.Fatal(err)
				}
				// Only what follows a step counts: Settle steps the splicers that it woke.
				w.Around = func(h *simnet.Host, step func()) {
					step()
					began := time.Now()
					if w.relays[h.Index].node.Settle(w.Now()); h.Name == "edge" && w.Elapsed() > from {
						spent += time.Since(began)
					}
				}
				w.start()
				w.Run(from + lasts)
			}
			b.ReportMetric(4*float64(spent)/float64(lasts)/float64(b.N), "cores")
		})
	}
}
