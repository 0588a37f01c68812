//go:build ignore

// Recur plays faults that recur for ten minutes at two edges, and prints what each kind cost viewers.
//
//	go run journal/one-penalty/recur.go FIRST-SEED SEEDS
package main

import (
	"fmt"
	"log"
	"os"
	"slices"
	"strconv"
	"sync"

	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/check/sim"
)

const mesh = `
seed: %d
mesh:
  links:
    - {between: [a, t], rtt: 30ms}
    - {between: [b, t], rtt: 30ms}
    - {between: [t, e], rtt: 4ms}
    - {between: [a, f], rtt: 60ms}
    - {between: [b, f], rtt: 60ms}
channels:
  - {path: news/one, bitrate: 20.48kbit, group: 2s, frames: 20, keyframe: 1, sources: [{name: main, at: [a], skew: %dms}, {name: spare, at: [b], cost: 5, skew: 200ms}]}
viewers: [{at: [e], join: 3s}, {at: [f], join: 3s}]
faults:`

const main1 = "sources: {name: main}, "

var kinds = [][]string{
	{"stalls, 1-5 s apart", "stall, " + main1 + "for: 200ms..900ms, every: 1s..5s"},
	{"pauses, 20-60 s apart", "pause, relays: [a], for: 600ms..1500ms, every: 20s..60s"},
	{"pauses, 1-3 min apart", "pause, relays: [a], for: 600ms..1500ms, every: 60s..180s"},
	{"lags, 15-40 s apart", "lag, " + main1 + "by: 800ms, for: 1s..3s, every: 15s..40s"},
	{"both ingresses pause", "pause, relays: [a, b], separately: true, for: 200ms..900ms, every: 5s..30s"},
	{"crashes, 20-60 s apart", "kill, " + main1 + "for: 3s, every: 20s..60s"},
	{"crashes and outages", "kill, " + main1 + "for: 3s, every: 100s..300s", "stall, " + main1 + "for: 5s, every: 100s..300s"},
	{"hiccups and outages", "stall, " + main1 + "for: 300ms..700ms, every: 20s..60s", "stall, " + main1 + "for: 5s, every: 40s..120s"},
	{"stalls of any length", "stall, " + main1 + "for: 200ms..4s, every: 20s..60s"},
	{"one edge's link, crashes", "cut, links: [[a, f]], for: 3s, every: 30s..90s", "kill, " + main1 + "for: 3s, every: 100s..300s"},
}

type sums struct {
	sync.Mutex
	breaches, harmed, changes, groups, standby, apart int
	hits                                              []float64
}

func (s *sums) play(seed int, faults []string) {
	text := fmt.Sprintf(mesh, seed, seed%3*200)
	for i, f := range faults {
		text += fmt.Sprintf("\n  - {at: %ds, until: 600s, do: %s}", 9+40*i, f)
	}
	r, err := sim.Run("", text, nil)
	if err != nil {
		log.Fatal(err)
	}
	s.Lock()
	defer s.Unlock()
	if r.Breach != nil {
		s.breaches++
	}
	s.harmed, s.changes = s.harmed+r.Record.Froze+r.Record.Missed, s.changes+r.Record.Switches
	for _, h := range judge.Verdict(r.Plan, r.Record).Hits {
		s.hits = append(s.hits, h.Max)
	}
	from := map[int]uint8{}
	for _, sub := range r.Simulation.Subscriptions {
		for _, e := range sub.Events {
			if e.Kind != record.Delivered || sub.Track != 0 {
				continue
			}
			s.groups, s.standby = s.groups+1, s.standby+int(e.Source)
			if other, seen := from[int(e.Group)]; seen && other != e.Source {
				s.apart += 2
			}
			from[int(e.Group)] = e.Source
		}
	}
}

func main() {
	first, _ := strconv.Atoi(os.Args[1])
	seeds, _ := strconv.Atoi(os.Args[2])
	for _, kind := range kinds {
		var s sums
		var runs sync.WaitGroup
		for seed := range seeds {
			runs.Go(func() { s.play(first+seed, kind[1:]) })
		}
		runs.Wait()
		fmt.Printf("%-25s breaches %d, frozen or skipped %2d, changes %4d, on the standby %2d%%, edges apart %4.1f%%, worst hit %.0f ms\n",
			kind[0], s.breaches, s.harmed, s.changes, 100*s.standby/s.groups, 100*float64(s.apart)/float64(s.groups), slices.Max(s.hits))
	}
}
