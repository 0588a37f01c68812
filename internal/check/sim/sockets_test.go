package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/media"
)

// The sockets of a real link take the whole of a joiner's first request, which then holds up the copy that is playing.
func TestAJoinerCostsNoGroupBehindANarrowLinkWithDeepSockets(t *testing.T) {
	for _, percent := range []int{124, 140, 180} {
		for _, join := range []time.Duration{24400 * ms, 24700 * ms, 25200 * ms, 25800 * ms} {
			t.Run(fmt.Sprint(percent, "/", join), func(t *testing.T) {
				t.Parallel()
				w, err := newWorld("scenario", secondEdge(percent, join), nil)
				if err != nil {
					t.Fatal(err)
				}
				for _, l := range w.Links {
					l.Socket = 256 << 10
				}
				got := map[*viewer][]media.Seq{}
				w.tamper = func(v *viewer) contract.Sink {
					if v.track > 0 {
						return v
					}
					return tampered{v, func(v *viewer, g *media.Group) {
						if v.Elapsed() > 22*time.Second {
							got[v] = append(got[v], g.Seq)
						}
						play(v, g)
					}}
				}
				w.play()
				if len(got) != 2 || w.result.Breach != nil {
					t.Errorf("%d viewers played: %v", len(got), w.result.Breach)
				}
				for _, seqs := range got {
					if int(seqs[len(seqs)-1]-seqs[0]) >= len(seqs) {
						t.Errorf("groups were skipped: %v", seqs)
					}
				}
			})
		}
	}
}

// The link has recovered, and the copy that crosses it is too late for the joiner's budget.
func TestAJoinerIsNotHeldForLongByACopyThatItCannotUse(t *testing.T) {
	t.Parallel()
	pass(t, `
duration: 50s
mesh: {links: [{between: [edge, near, gateway, a], rtt: 20ms}, {between: [gateway, b], rtt: 20ms}, {between: [second, near], rtt: 20ms}]}
channels:
  - {path: news/one, bitrate: 1Mbit, frames: 50, keyframe: 1, sources: [{name: main, at: [a]}, {name: spare, at: [b], cost: 100, skew: 480ms}]}
viewers: [{at: [edge], join: 1s}, {at: [second], join: 24.7s, budget: 2.4s}]
faults:
  - {do: slow, links: [[near, gateway]], rate: 1500kbit, at: 6s, for: 14s}
  - {do: kill, sources: {name: main}, at: 14.9s, for: 4.1s}`)
}
