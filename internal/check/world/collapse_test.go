package world_test

import (
	"fmt"
	"testing"

	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/check/world"
)

// sharedQueue is a site whose ports have about twice the packets that its viewers need, and a queue that no relay can see.
const sharedQueue = `
duration: %ds
sample: 60s
over_capacity: true
mesh:
  machine: {cores: 1, files: 420, tunnel: {packets: %d, backlog: 2500ms, shared: true}, links: 25%%, mtu: 60000%s}
  regions: {count: 1, relays: 3, gateways: 2, inside: {rtt: 1ms}}
  public: true
  relays: [a, b]
  links: [{between: [r0-0, a, r0-1, b, r0-0], rtt: 40ms, cost: 10}]
channels:
  - {name: aligned, count: 2, bitrate: 11kbit, frames: 20, tracks: [video], sources: &sources [{at: [a]}, {at: [b], cost: 100, skew: -200ms..200ms}]}
  - {name: staggered, count: 10, stagger: true, bitrate: 11kbit, frames: 20, tracks: [video], sources: *sources}
viewers:
  - {count: 1500, at: [r0], fallback: [r0], zipf: 0.8, hot: 40%%, join: 2s..12s, spare: true, quic: 75%%, %s}
faults: [{at: 22s, %s}]
`

// recovery runs such a site through a fault that ends at some second, and returns how many later 99% play for good, or -1.
func recovery(t *testing.T, packets int, egress, viewers, fault string, ends, watched int) (int, *judge.Report) {
	t.Helper()
	r := run(t, world.Run{Scenario: saved(t, fmt.Sprintf(sharedQueue, ends+watched, packets, egress, viewers, fault)), Seed: *firstSeed})
	if playingBy(r, 20) < 1500 {
		t.Fatal(r)
	}
	took := -1
	for second := (ends + watched) / 2 * 2; second >= ends && playingBy(r, second) >= 1485; second -= 2 {
		took = second - ends
	}
	return took, r
}

// expectBack fails unless that took at most so many seconds, and nobody was given a wrong group.
func expectBack(t *testing.T, within, took int, r *judge.Report) {
	t.Helper()
	if h := harmOf(r); took < 0 || took > within || h.p1+h.p5 > 0 {
		t.Errorf("99%% played again after %d s:\n%v", took, r)
	}
}

const (
	usualPackets = 4400
	withEgress   = ", egress: 24Mbit"
	sitePauses   = "do: pause, relays: [r0], for: 6s"
	sourcesDie   = "do: kill, sources: {role: both}, for: 14s"
	thirdOnHLS   = "hls: 33%, tuned: true"
)

func TestASiteThatIsShortOfPacketsClimbsOut(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		egress, viewers, fault string
		ends, within           int
	}{
		"libraries":                {withEgress, "hls: 0%", sitePauses, 28, 10},
		"libraries-without-egress": {"", "hls: 0%", sitePauses, 28, 10},
		"libraries-restart":        {withEgress, "hls: 0%", "do: kill, relays: [r0], for: 4s", 26, 14},
		"untuned":                  {withEgress, "hls: 33%", sitePauses, 28, 16},
		"outage":                   {withEgress, thirdOnHLS, sourcesDie, 36, 14},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			took, r := recovery(t, usualPackets, c.egress, c.viewers, c.fault, c.ends, c.within+4)
			expectBack(t, c.within, took, r)
		})
	}
}

func TestPlayersAreBackWithinTenSecondsOfSuchASitesPause(t *testing.T) {
	t.Parallel()
	took, r := recovery(t, usualPackets, withEgress, thirdOnHLS, sitePauses, 28, 32)
	expectBack(t, 10, took, r)
}

func TestSuchASiteIsBackWithinTenSecondsOfARestart(t *testing.T) {
	t.Parallel()
	for relays, packets := range map[string]int{"r0-2": 4000, "r0": usualPackets} {
		t.Run(relays, func(t *testing.T) {
			t.Parallel()
			knownbug.Always(t, "99% played again after")
			if took, r := recovery(t, packets, withEgress, thirdOnHLS, "do: kill, relays: ["+relays+"], for: 4s", 26, 12); took < 0 || took > 10 {
				t.Fatalf("99%% played again after %d s:\n%v", took, r)
			}
		})
	}
}
