package sim

import (
	"fmt"
	"testing"

	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/format/pattern"
)

func TestSeedsWithBlankSources(t *testing.T) {
	seeds := uint64(60)
	if testing.Short() {
		seeds = 5
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			pass(t, Declaring(WithBlanks(Listed(Random(seed), seed), seed)).String())
		})
	}
}

func TestViewersWhoStayOnABlankSourceAreABreach(t *testing.T) {
	const text = `
mesh:
  links: [{between: [edge, a]}, {between: [edge, b]}]
channels:
  - {path: news, bitrate: 20kbit, sources: [{name: main, at: [a]}, {name: spare, at: [b], cost: 5}]}
viewers: [{at: [edge]}]
faults: [{do: blank, sources: {name: main}, at: 10s}]
`
	pass(t, text)
	w, err := newWorld("", text, nil)
	if err != nil {
		t.Fatal(err)
	}
	w.lineup = lineup.New(lineup.Unstated, lineup.Rule{Match: pattern.Subtree("news"), Entry: lineup.Entry{Blank: lineup.Blank{Picture: lineup.Never, Sound: lineup.Never}}})
	if w.play(); w.result.Breach == nil || w.result.Breach.Rule != "blank" {
		t.Errorf("with blank sources turned off, the breach is %v", w.result.Breach)
	}
}
