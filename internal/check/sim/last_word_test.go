package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/check/drill/scenario"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/format/pattern"
)

var operatedSeeds = flag.Uint64("operated", 60, "how many seeds TestTheOperatorHasTheLastWord runs")

// settle plays a scenario against the invariants alone, for those whose failback or skew the judge does not model.
func settle(t *testing.T, text string, entry lineup.Entry) Result {
	t.Helper()
	w, err := newWorld("", text, nil)
	if err != nil {
		t.Fatal(err)
	}
	w.lineup = lineup.New(lineup.Unstated, lineup.Rule{Match: pattern.Subtree("news"), Entry: entry})
	w.start()
	w.pass(w.lastEvent)
	if w.checkSettled(); w.result.Breach != nil {
		t.Fatalf("%v\n%s", w.result.Breach, text)
	}
	w.closeRecord()
	return w.result
}

func TestTheOperatorHasTheLastWord(t *testing.T) {
	seeds := *operatedSeeds
	if testing.Short() {
		seeds = 3
	}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			text := Declaring(Operated(Random(seed), seed)).String()
			pass(t, text)
			settle(t, text, lineup.Entry{Manual: true})
		})
	}
}

// One death or cut is the only fault, so a return to the source from before it is a failback.
func TestViewersStayOnTheStandbyUnderManualFailback(t *testing.T) {
	t.Parallel()
	deaths, automatic := []scenario.Action{scenario.Kill, scenario.Exit, scenario.Stall, scenario.PowerOff, scenario.Isolate}, 0
	for seed := range 3 * *operatedSeeds {
		draft := Declaring(Random(seed))
		if len(draft.Faults) == 0 || !slices.Contains(deaths, draft.Faults[0].Do) {
			continue
		}
		expectNothing(draft)
		draft.Faults = draft.Faults[:1]
		if n := failbacks(t, draft, lineup.Entry{Manual: true}); n > 0 {
			t.Errorf("%d subscriptions failed back:\n%v", n, draft)
		}
		automatic += failbacks(t, draft, lineup.Entry{})
	}
	if automatic == 0 {
		t.Error("nobody fails back in these stories when that is automatic")
	}
}

func failbacks(t *testing.T, draft *scenario.Scenario, entry lineup.Entry) (n int) {
	t.Helper()
	catalog := max(1, len(draft.Channels[0].Tracks))
	for _, sub := range settle(t, draft.String(), entry).Simulation.Subscriptions {
		var sources []int
		for _, e := range sub.Events {
			if e.Kind != record.Delivered || sub.Track == catalog {
				continue
			}
			if e.At < draft.Faults[0].At {
				sources = []int{int(e.Source)}
			} else if sources != nil {
				sources = slices.Compact(append(sources, int(e.Source)))
			}
		}
		if len(sources) > 1 && slices.Contains(sources[1:], sources[0]) {
			n++
		}
	}
	return n
}

// mustHaveSpare demands that nothing is skipped, and that every group after some time is the second source's.
func mustHaveSpare(t *testing.T, text string, from time.Duration) {
	t.Helper()
	var last *record.Event
	for _, e := range settle(t, text, lineup.Entry{}).Simulation.Subscriptions[0].Events {
		if e.Kind != record.Delivered {
			continue
		}
		if e.At > from && e.Source != 1 || last != nil && e.Group != last.Group+1 {
			t.Fatalf("at %v group %d came from source %d, after %+v\n%s", e.At, e.Group, e.Source, last, text)
		}
		last = &e
	}
	if last == nil || last.At < from {
		t.Fatalf("nothing came after %v\n%s", from, text)
	}
}

func TestATakenSourceThatTrailsIsUsed(t *testing.T) {
	for _, group := range []time.Duration{500 * ms, 2000 * ms} {
		for _, by := range []time.Duration{450 * ms, 800 * ms, 1000 * ms, 1250 * ms} {
			for _, how := range []string{"skew", "lag"} {
				if how == "skew" && by > group {
					continue
				}
				t.Run(fmt.Sprint(how, " of ", by, " with groups of ", group), func(t *testing.T) {
					t.Parallel()
					d, faults := diamond{declared: true, shape: fmt.Sprint("frames: 10, group: ", group)}, []string(nil)
					if how == "skew" {
						d.spare = fmt.Sprint("cost: 1, skew: ", by)
					} else {
						faults = []string{fmt.Sprintf("do: lag, %s, at: 1s, by: %v", spare, by)}
					}
					for at := 12000 * ms; at < 14000*ms; at += 450 * ms {
						take := fmt.Sprintf(takeSpare, at/ms)
						for _, join := range []time.Duration{time.Second, at - 300*ms, at + 3300*ms} {
							d.viewers = fmt.Sprintf("{at: [edge], join: %v}", join)
							from := at + 2*group + 100*ms
							if join > at && by <= time.Second {
								from = join
							} else if join > at { // past the limit for a take, its copy may be too old to start on
								from = join + 2*group
							}
							mustHaveSpare(t, d.with(append(faults, take)...), from)
						}
					}
					d.viewers = ""
					mustHaveSpare(t, d.with(append(faults, fmt.Sprintf(takeSpare, 12000), "do: isolate, relays: [b], at: 25s, for: 3s")...), 50*time.Second)
				})
			}
		}
	}
}

func TestABrokenLinkLeavesViewersOnTheTakenSource(t *testing.T) {
	for at := 21700 * ms; at < 22100*ms; at += 50 * ms {
		mustHaveSpare(t, diamond{declared: true}.with(fmt.Sprintf(takeSpare, 12000), fmt.Sprint("do: reset, links: [[edge, right]], for: 5s, at: ", at)), 16*time.Second)
	}
}
