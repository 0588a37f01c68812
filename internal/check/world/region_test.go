package world_test

import (
	"testing"

	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/drill/scenario"
	"github.com/hitless/hitless/internal/check/world"
)

// Each fault has a run to itself, so that they can use a core each.
func TestRegion(t *testing.T) {
	t.Parallel()
	s, err := scenario.Read("testdata/region.yaml")
	if err != nil {
		t.Fatal(err)
	}
	for _, f := range s.Faults {
		sweep(t, f.Name, world.Run{Scenario: s.Path, Only: f.Name}, 1, "", unharmed)
	}
}

func TestRecoveryFromOverload(t *testing.T) {
	t.Parallel()
	const begins, ends = 54, 68 // seconds, in both scenarios
	for name, known := range map[string]breaches{"half-pause": {p2: 25}, "twice-too-many": {}} {
		mark := withinKnownHarm
		if known == (breaches{}) {
			mark = ""
		}
		sweep(t, name, world.Run{Scenario: "testdata/" + name + ".yaml"}, 1, mark, func(t *testing.T, r *judge.Report) {
			playing := func(second int) int { return r.Timeline[second/2-1].Playing }
			keptOut := r.Timeline[ends/2-2].Joined - playing(ends-2)
			if before := playing(begins); before < r.Timeline[begins/2-1].Joined || keptOut < before/4 || r.Refusals < keptOut {
				t.Fatalf("the site was not healthy at first, or was never overloaded:\n%v", r)
			} else if playing(ends+10) < before*99/100 || playing(ends+30) < before {
				t.Fatalf("of %d viewers, %d play after 10 s and %d after 30 s:\n%v", before, playing(ends+10), playing(ends+30), r)
			}
			keepsPromises(t, r, known)
		})
	}
}

func TestALinksPaddingDoesNotSlowViewers(t *testing.T) {
	t.Parallel()
	unharmed(t, run(t, world.Run{Scenario: "testdata/padding.yaml"}))
}
