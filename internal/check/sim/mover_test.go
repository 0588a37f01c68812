package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/media"
)

// firstGroups has a viewer who needs a group join an edge where nobody watches, and returns what it gets from that group on.
// The main source is away until 15.8 s, so it begins with the group of 16 s.
func firstGroups(t *testing.T, length, join time.Duration, group int, faults ...string) (got []delivery) {
	t.Helper()
	w, err := newWorld("scenario", fmt.Sprintf(`
mesh: {links: [{between: [a, edge, b], rtt: 20ms}]}
channels: [{path: tv, group: %v, frames: 10, bitrate: 40kbit, sources: [{name: main, at: [a]}, {name: spare, at: [b], cost: 100}]}]
viewers: [{at: [edge], join: %v}]
faults:
%s`, length, join, list(append(faults, "do: kill, at: 8s, for: 7800ms, "+main))), nil)
	if err != nil {
		t.Fatal(err)
	}
	w.tamper = func(v *viewer) contract.Sink {
		if v.track > 0 {
			return v
		}
		w.After(0, func() { v.relay.Do(func() { v.watch.ResumeAt(media.Seq(plan.FirstSeq + group)) }) })
		return tampered{v, func(v *viewer, g *media.Group) {
			if int(g.Seq) >= plan.FirstSeq+group {
				got = append(got, delivery{g, v.Elapsed()})
			}
			play(v, g)
		}}
	}
	if w.play(); w.result.Breach != nil || len(got) == 0 {
		t.Fatal(len(got), w.result.Breach)
	}
	return got
}

func TestAMoverGetsTheGroupsThatOnlyTheStandbyHas(t *testing.T) {
	for _, c := range []struct {
		length time.Duration
		group  int
	}{{2 * time.Second, 7}, {500 * ms, 31}, {500 * ms, 29}} {
		for join := 15900 * ms; join < 17*time.Second; join += 200 * ms { // a move takes under a second
			t.Run(fmt.Sprint(c.length, c.group, "/", join), func(t *testing.T) {
				t.Parallel()
				got := firstGroups(t, c.length, join, c.group)
				if due := max(join, c.length*time.Duration(c.group+1)); got[0].at > due+500*ms {
					t.Errorf("its first group came at %v", got[0].at)
				}
				for i, d := range got {
					if int(d.Seq) != plan.FirstSeq+c.group+i {
						t.Fatalf("it got group %d in place of %d", int(d.Seq)-plan.FirstSeq, c.group+i)
					}
				}
				if last := got[len(got)-1]; last.Source != "main" {
					t.Errorf("it ends on %s", last.Source)
				}
			})
		}
	}
}

func TestAMoverStartsOnTheBestSourceIfThatHasItsGroup(t *testing.T) {
	t.Parallel()
	if first := firstGroups(t, 2*time.Second, 18500*ms, 8)[0]; first.Source != "main" || first.at > 18700*ms {
		t.Errorf("it started on %s at %v", first.Source, first.at)
	}
}

func TestAMoverDoesNotWaitForAGroupThatNoSourceHas(t *testing.T) {
	t.Parallel()
	if first := firstGroups(t, 500*ms, 16800*ms, 31, "do: kill, at: 8s, for: 7800ms, "+spare)[0]; first.at > 17*time.Second {
		t.Errorf("it started at %v", first.at)
	}
}
