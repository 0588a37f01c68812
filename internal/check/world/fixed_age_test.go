package world_test

import (
	"fmt"
	"testing"

	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/world"
)

func TestAFullEdgeFreezesNobodyWithGroupsOfOtherLengths(t *testing.T) {
	t.Parallel()
	for _, group := range []string{"500ms", "1s", "1500ms"} {
		for _, skew := range []int{-480, 450} {
			c := brief(skew, "stall", 92, full)
			c.edits = []string{"frames: 20", "frames: 20, group: " + group}
			sweep(t, fmt.Sprint(group, "/", skew), c.run(t), 1, "", servesUnharmed(55, 24))
		}
	}
}

// Their second copies come later than a library's age allows for, so the relay still holds their ends.
func TestALongBudgetOnASlowLineOutlastsAFailover(t *testing.T) {
	t.Parallel()
	const scenario = `
duration: 44s
mesh: {relays: [a, b, edge], links: [{between: [edge, a]}, {between: [edge, b]}]}
channels: [{name: tv, bitrate: 1Mbit, group: %s, sources: [{at: [a]}, {at: [b], cost: 100}]}]
viewers: [{count: 4, at: [edge], join: 5s..9s, budget: 10s, line: {rate: 2Mbit, rtt: 40ms}}]
faults: [{do: stall, sources: {role: active}, at: 30s, position: 95%%}]
`
	for _, group := range []string{"2s", "2500ms", "4s"} {
		sweep(t, group, world.Run{Scenario: saved(t, fmt.Sprintf(scenario, group))}, 1, "", harmsNobody(harm{}))
	}
}

func TestGroupsArriveSoonAtAFullEdge(t *testing.T) {
	t.Parallel()
	sweep(t, "full", crowd{seconds: 24, viewers: []string{full}}.run(t), 1, "", func(t *testing.T, r *judge.Report) {
		if allPlayUnharmed(t, r); r.RawLateness.P99 > 500 { // 750 ms, if the relay holds their ends
			t.Errorf("groups arrived late by %+v ms", r.RawLateness)
		}
	})
}

func TestViewersWaitForTheirSecondCopiesWhereTheyAre(t *testing.T) {
	t.Parallel()
	site := brief(0, "stall", 92, newsViewers+"count: 140, join: 1s..10s")
	site.edges = 3
	sweep(t, "stall", site.run(t), 1, "", func(t *testing.T, r *judge.Report) {
		if unharmed(t, r); r.Moves > 7 { // the site may still be evening out
			t.Errorf("%d viewers moved", r.Moves)
		}
	})
}

// The promise's clock starts at the last frame of the group before, and so must the age.
func TestFewFramesASecondResumeInTime(t *testing.T) {
	t.Parallel()
	for _, position := range []int{0, 80, 95} {
		c := brief(0, "kill", position, newsViewers+"count: 10, join: 1s..8s")
		c.edits = []string{"frames: 20", "frames: 4"}
		sweep(t, fmt.Sprint(position), c.run(t), 1, "", unharmed)
	}
}
