package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/knownbug"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/media"
)

// besideAStrayCount has a viewer come to an edge where nobody watches, at 30.3 s, and returns what it gets. The cheaper source
// has had other numbers since 10.5 s. The viewer asks for the group that began at 28 s, unless it is a newcomer.
func besideAStrayCount(t *testing.T, newcomer bool, fault string) (got []delivery, breach *Breach) {
	t.Helper()
	w, err := newWorld("scenario", `
mesh: {links: [{between: [edge, other, a], rtt: 20ms}, {between: [other, b], rtt: 20ms}]}
channels: [{path: tv, frames: 10, bitrate: 40kbit, sources: [{name: main, at: [a], guessed: true}, {name: spare, at: [b], cost: 1, guessed: true}]}]
viewers: [{at: [other], join: 1s}, {at: [edge], join: 30.3s}]
faults:
`+list([]string{"do: renumber, at: 10.5s, offset: 5000000, " + main, fault}), nil)
	if err != nil {
		t.Fatal(err)
	}
	w.tamper = func(v *viewer) contract.Sink {
		if v.track > 0 || w.Elapsed() < 30*time.Second {
			return v
		}
		if !newcomer {
			w.After(0, func() { v.relay.Do(func() { v.watch.ResumeAt(media.Seq(plan.FirstSeq + 14)) }) })
		}
		return tampered{v, func(v *viewer, g *media.Group) {
			got = append(got, delivery{g, v.Elapsed()})
			play(v, g)
		}}
	}
	if w.play(); len(got) == 0 {
		t.Fatal("no group came")
	}
	return got, w.result.Breach
}

func (d delivery) stray() bool { return d.Seq > plan.FirstSeq+1000 }

func TestAMoverKeepsItsCountThoughThatIsHeldUpAsItComes(t *testing.T) {
	for _, fault := range []string{"do: stall, sources: {name: spare}", "do: pause, relays: [b]", "do: cut, links: [[other, b]]", "do: pause, relays: [other]"} {
		for _, at := range []time.Duration{29000 * ms, 30000 * ms, 30310 * ms} {
			for _, length := range []time.Duration{1500 * ms, 2500 * ms, 3500 * ms} {
				t.Run(fmt.Sprint(fault, at, length), func(t *testing.T) {
					t.Parallel()
					if got, breach := besideAStrayCount(t, false, fmt.Sprintf("%s, at: %v, for: %v", fault, at, length)); got[0].stray() || breach != nil {
						t.Errorf("it got group %d at %v; %v", got[0].Seq, got[0].at, breach)
					}
				})
			}
		}
	}
}

// Its old edge would have waited 6 s. The judge takes it for a newcomer, who is owed any count sooner.
func TestAMoverGetsAStrayCountIfItsOwnIsGone(t *testing.T) {
	for _, fault := range []string{"do: stall, sources: {name: spare}", "do: kill, sources: {name: spare}", "do: kill, relays: [b]"} {
		got, _ := besideAStrayCount(t, false, fault+", at: 29s")
		if !got[0].stray() || got[0].at > 36*time.Second {
			t.Errorf("%s: it got group %d at %v", fault, got[0].Seq, got[0].at)
		}
	}
}

// Viewers who later move between it and the other edges lose their place.
func TestANewcomerDoesNotLeaveItsEdgeOnAStrayCount(t *testing.T) {
	knownbug.Always(t, "the edge is still on the stray count")
	if got, _ := besideAStrayCount(t, true, "do: stall, sources: {name: spare}, at: 29s, for: 3500ms"); got[len(got)-1].stray() {
		t.Errorf("the edge is still on the stray count at %v", got[len(got)-1].at)
	}
}
