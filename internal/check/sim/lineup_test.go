package sim

import (
	"fmt"
	"testing"
)

func TestSeedsWithALineup(t *testing.T) {
	seeds := uint64(100)
	if testing.Short() {
		seeds = 5
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			pass(t, Listed(Mixed(Random(seed), seed), seed).String())
			pass(t, Listed(Declaring(Crowded(seed)), seed).String())
		})
	}
}

func TestAListedChannelsRelaysKnowItsSourcesAndTheirMoves(t *testing.T) {
	w, err := newWorld("", `
mesh: {links: [{between: [a, edge, b]}]}
channels: [{name: news, listed: true, sources: [{name: main, at: [a]}]}]
viewers: [{at: [edge]}]
faults: [{do: move, sources: {name: main}, to: b, at: 10s}]
`, nil)
	if err != nil {
		t.Fatal(err)
	}
	w.play()
	if got := w.relays[1].node.Entry(w.plan.Channels[0].Path); fmt.Sprint(got.Sources) != "[{main [a b]}]" || w.result.Breach != nil {
		t.Errorf("the edge has %+v; breach: %v", got, w.result.Breach)
	}
}
