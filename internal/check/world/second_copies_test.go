package world_test

import (
	"fmt"
	"testing"

	"github.com/hitless/hitless/internal/check/drill/judge"
)

const (
	full     = "count: 74, at: [r0], channels: [news], join: 1s..8s"
	hasty    = "count: 40, at: [r0], channels: [news], join: 8s..10s, budget: 3s"
	lateKill = "do: kill, sources: {role: active}, at: 56s, position: 92%"
)

func TestAnEdgeAdmitsOnlyThoseWhoseSecondCopiesMeetTheirBudgets(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		crowd
		served int
	}{
		"standby leads by 480 ms": {crowd{skewMS: -480, viewers: []string{full}}, 48},
		"standby leads by 200 ms": {crowd{skewMS: -200, viewers: []string{full}}, 58},
		"budget of 2.8 s":         {crowd{viewers: []string{full + ", budget: 2800ms"}}, 15},
		"long budget, and a lead": {crowd{skewMS: -480, viewers: []string{full + ", budget: 10s"}}, 48},
		"budget of 3 s":           {crowd{viewers: []string{hasty}}, 25},
	} {
		for fault, action := range map[string]string{"kill": lateKill, "stall": "do: stall, sources: {role: active}, at: 56s, position: 92%"} {
			c.faults = []string{action}
			sweep(t, name+"/"+fault, c.run(t), 1, "", func(t *testing.T, r *judge.Report) {
				t.Logf("%d were admitted, and %d froze", playingBy(r, 54), r.Froze)
				if unharmed(t, r); playingBy(r, 54) < c.served {
					t.Fatalf("%d were admitted, not %d", playingBy(r, 54), c.served)
				}
			})
		}
	}
}

func TestAChannelsReturnHarmsNobodyElse(t *testing.T) {
	t.Parallel()
	outage := crowd{
		viewers: []string{"count: 22, at: [r0], channels: [news], join: 1s..8s", "count: 26, at: [r0], channels: [sport], join: 1s..8s"},
		faults:  []string{"do: kill, sources: {role: both, channels: [sport]}, at: 14500ms, for: 8s"},
	}
	sweep(t, "outage", outage.run(t), 1, "", unharmed)
}

// brief is a crowd whose active source has a fault early on, at some percent of a group.
func brief(skewMS int, fault string, position int, viewers ...string) crowd {
	return crowd{seconds: 26, skewMS: skewMS, viewers: viewers, faults: []string{fmt.Sprintf("do: %s, sources: {role: active}, at: 16s, position: %d%%", fault, position)}}
}

// withoutEgress makes a crowd's edges find their ports, which are large enough for that.
var withoutEgress = []string{"machine: {egress: 20Mbit}", "", "20Mbit", "200Mbit", "200kbit", "2Mbit"}

func TestAnEdgeAllowsForAStandbyThatLags(t *testing.T) {
	t.Parallel()
	for kind, served := range map[string]int{"stock: 0%": 60, "stock: 50%": 38, "delivery: whole": 19} {
		for position, fault := range map[int]string{1: "kill", 92: "stall", 99: "kill"} {
			sweep(t, fmt.Sprint(kind, "/", position), brief(450, fault, position, full+", "+kind).run(t), 1, "", func(t *testing.T, r *judge.Report) {
				t.Logf("%d were admitted", playingBy(r, 14))
				if whole(t, r); playingBy(r, 14) < served || position == 1 && r.Froze > 0 {
					t.Fatalf("%d were admitted, of at least %d, and %d froze", playingBy(r, 14), served, r.Froze)
				}
			})
		}
	}
}

func TestAnEdgeThatHasFoundItsPortAllowsForAStandbyThatLeads(t *testing.T) {
	t.Parallel()
	c := crowd{
		seconds: 32, skewMS: -450, edits: withoutEgress, viewers: []string{"count: 74, at: [r0], channels: [news], join: 1s..14s"},
		faults: []string{"do: kill, sources: {role: active}, at: 24s, position: 92%"},
	}
	sweep(t, "found", c.run(t), 1, "", func(t *testing.T, r *judge.Report) {
		if whole(t, r); playingBy(r, 22) < 40 {
			t.Fatalf("only %d were admitted", playingBy(r, 22))
		}
	})
}

// allPlayUnharmed is for a crowd that is just a full edge's.
func allPlayUnharmed(t *testing.T, r *judge.Report) {
	if unharmed(t, r); playingBy(r, 14) < fullEdge {
		t.Fatalf("only %d were admitted", playingBy(r, 14))
	}
}

func TestAFullEdgeLeavesASlowSourceInTime(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"slow, speed: 50%", "slow, speed: 80%", "slow, speed: 90%", "lag, by: 600ms"} {
		for _, position := range []int{0, 40} {
			sweep(t, fmt.Sprint(fault, "/", position), brief(0, fault, position, full).run(t), 1, "", allPlayUnharmed)
		}
	}
}

func TestADrainedEdgesViewersOutlastTheNextFailover(t *testing.T) {
	t.Parallel()
	c := crowd{edges: 2, viewers: []string{full}, faults: []string{"do: drain, relays: [r0-1], at: 14s", lateKill}}
	sweep(t, "drain", c.run(t), 1, "", allPlayUnharmed)
}

func TestAFullEdgeHarmsNobodyWhomItHasAdmitted(t *testing.T) {
	t.Parallel()
	const fans = "at: [r0], channels: [sport], "
	still := func(share string) crowd {
		return crowd{quiet: []string{"during: 0s..12s, share: " + share}, viewers: []string{fans + "count: 37, join: 1s..8s"}, faults: []string{lateKill}}
	}
	for name, c := range map[string]struct {
		crowd
		served int
	}{
		"joined during a still picture":             {still("20%"), 37},
		"joined a channel that had only been black": {still("5%"), 37},
		"joined during a spell of black":            {crowd{quiet: []string{"during: 8s..38s, share: 5%"}, viewers: []string{fans + "count: 1", fans + "count: 36, join: 30s..36s"}}, 37},
		"short budgets behind others":               {crowd{viewers: []string{"count: 45, at: [r0], channels: [news], join: 1s..8s", hasty}}, fullEdge},
	} {
		c.faults = []string{lateKill}
		sweep(t, name, c.run(t), 1, "", servesUnharmed(c.served, 54))
	}
	markAll(t, map[string]knownHarm{
		"budget of 2.5 s": {brief(0, "stall", 92, full+", budget: 2500ms"), harm{skipped: 8, glitches: 8}},
	})
}

// servesUnharmed checks that so many played by some second, and that nobody froze or skipped.
func servesUnharmed(viewers, by int) func(*testing.T, *judge.Report) {
	return func(t *testing.T, r *judge.Report) {
		t.Logf("%d were admitted", playingBy(r, by))
		if harmsNobody(harm{})(t, r); playingBy(r, by) < viewers {
			t.Fatalf("only %d were admitted, not %d", playingBy(r, by), viewers)
		}
	}
}
