package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

// tampered hides what the relay streams, and lets a test say what becomes of each
// whole group.
type tampered struct {
	*viewer
	deliver func(v *viewer, g *media.Group)
}

func (tampered) Open(media.Seq, time.Time) {}
func (tampered) Append(media.Frame)        {}
func (tampered) Cut()                      {}
func (s tampered) Deliver(g *media.Group)  { s.deliver(s.viewer, g) }

func play(v *viewer, g *media.Group) {
	v.Open(g.Seq, g.Born)
	for _, f := range g.Frames {
		v.Append(f)
	}
	v.Deliver(g)
}

func withFrames(g *media.Group, frames ...[]media.Frame) *media.Group {
	other := *g
	other.Frames = slices.Concat(frames...)
	return &other
}

// fromSource returns the same group as another source would have sent it.
func fromSource(v *viewer, g *media.Group, source int) *media.Group {
	other := withFrames(g, g.Frames)
	other.Source = v.sources[source].Name
	for i, f := range g.Frames {
		s := stampOf(f)
		s.source = source
		other.Frames[i] = media.AppendFrame(nil, 0, s.payload(frameSize))
	}
	return other
}

func TestTheJudgeCatchesPlantedBreaches(t *testing.T) {
	const victim = plan.FirstSeq + 8
	once := func(breach func(*viewer, *media.Group)) func(*viewer, *media.Group) {
		return func(v *viewer, g *media.Group) {
			if g.Seq == victim {
				breach(v, g)
			} else {
				play(v, g)
			}
		}
	}
	lose := once(func(*viewer, *media.Group) {})
	signal := func(c contract.Condition) func(*viewer, *media.Group) {
		return once(func(v *viewer, g *media.Group) { play(v, g); v.Signal(c, ""); v.Signal(contract.Flowing, "") })
	}
	plain, short := diamond{}.with(), diamond{shape: "group: 1s, frames: 10"}
	for _, c := range []struct {
		rule, says, text string
		deliver          func(*viewer, *media.Group)
	}{
		{"sink order", "is opened after", plain, once(func(v *viewer, g *media.Group) { play(v, g); play(v, g) })},
		{"P1", "its frame 9 is", plain, once(func(v *viewer, g *media.Group) {
			play(v, withFrames(g, g.Frames[:9], fromSource(v, g, 1).Frames[9:]))
		})},
		{"P1", "its frame 3 is", plain, once(func(v *viewer, g *media.Group) { // one is missing and the next doubled, so the count is right
			play(v, withFrames(g, g.Frames[:3], g.Frames[4:5], g.Frames[4:]))
		})},
		{"P1", "only 9 frames", plain, once(func(v *viewer, g *media.Group) { play(v, withFrames(g, g.Frames[:9])) })},
		{"P1", "another source had it whole", diamond{}.with("do: truncate, finish: true, at: 17s, " + main), once(func(v *viewer, g *media.Group) {
			play(v, fromSource(v, withFrames(g, g.Frames[:30]), 0))
		})},
		{"P1", "no source had changed its numbers", plain, signal(contract.Renumbered)},
		{"P2", "skipped", plain, lose},
		{"P2", "skipped", short.with(), lose},
		// The promise allows these two, and a real drill only reports them as missed targets.
		{"P2", "1 groups were skipped", short.with("do: kill, at: 8.5s, " + main), lose},
		{"P2", "no new group came", diamond{viewers: "{at: [edge], join: 1s, budget: 10s}"}.with(), once(func(v *viewer, g *media.Group) {
			v.After(1200*ms, func() { play(v, g) })
		})},
		// A joiner's first group is old, but its source is on time. So the rest may not fall behind bit by bit.
		{"P2", "no new group came", diamond{declared: true, viewers: "{at: [edge], join: 15.5s, budget: 10s}"}.with(), func(v *viewer, g *media.Group) {
			v.After(min(time.Duration(max(g.Seq, victim)-victim)*140*ms, 1500*ms), func() { play(v, g) })
		}},
		{"P2", "over a link that carries 95%", narrowLink{percent: 95}.with(), func(v *viewer, g *media.Group) {
			if g.Seq < victim || g.Seq%5 != 0 {
				play(v, g)
			}
		}},
		{"P2", "skipped", narrowLink{percent: 110}.with(), lose},
		// The stall's clock takes over from the longer link's, and binds as ever.
		{"P2", "after the fault at 16.100s", diamond{viewers: "{at: [edge], join: 1s, budget: 10s}"}.with("do: slow, links: [[edge, left]], by: 50ms, at: 15.99s", "do: stall, at: 16.1s, "+main),
			once(func(v *viewer, g *media.Group) { v.After(1300*ms, func() { play(v, g) }) })},
		{"P3", "at the age of", diamond{viewers: "{at: [edge], join: 1s, budget: 2.5s}"}.with(), once(func(v *viewer, g *media.Group) {
			v.After(600*ms, func() { play(v, g) })
		})},
		{"P4", "unavailable was signalled", plain, signal(contract.Unavailable)},
		{"P4", "too-long was signalled", plain, signal(contract.TooLong)},
		{"P4", "withdrawn was signalled", plain, once(func(v *viewer, g *media.Group) {
			play(v, g)
			v.relay.Announce(v.spec.Path, false)
			v.relay.Announce(v.spec.Path, true)
		})},
		{"P4", "main had not finished", diamond{}.with("do: exit, at: 17s, " + spare), signal(contract.Ended)},
		// No relay in reach has heard of the standby, but the line-up lists it.
		{"P4", "spare had not finished", `
mesh: {links: [{between: [a, edge, b]}]}
channels: [{name: news, listed: true, sources: [{name: main, at: [a]}, {name: spare, at: [b]}]}]
viewers: [{at: [edge]}]
faults: [{do: isolate, relays: [b], at: 1ms}, {do: exit, sources: {name: main}, at: 18.5s}]`, once(func(v *viewer, g *media.Group) {
			play(v, g)
			v.After(2*time.Second, func() { v.Signal(contract.Ended, "") })
		})},
		{"P4", "neither a group nor a signal", diamond{}.with("do: kill, sources: {role: both}, at: 17s"), func(v *viewer, g *media.Group) {
			play(v, g)
			v.After(12*time.Second, func() { v.Signal(contract.Flowing, "") })
		}},
		{"P5", "was cut", plain, once(func(v *viewer, g *media.Group) { v.Open(g.Seq, g.Born); v.Cut(); play(v, g) })},
		{"P5", "times for 0 faults", plain, func(v *viewer, g *media.Group) { play(v, fromSource(v, g, int(g.Seq%2))) }},
		{"P5", "changed 4 times", diamond{}.with("do: cut, links: [[left, a]], at: 1.5s"), func(v *viewer, g *media.Group) {
			play(v, fromSource(v, g, int(g.Seq%2)))
		}},
		{"P5", "before any fault", diamond{declared: true, viewers: "{at: [edge], join: 7s}"}.with(), func(v *viewer, g *media.Group) {
			play(v, fromSource(v, g, min(int(g.Seq/victim), 1)))
		}},
		{"loop", "asks left", plain, once(func(v *viewer, _ *media.Group) {
			v.relay.send("left", wire.Subscribe{Hops: []string{"left", "edge", "a"}})
		})},
		{"routes", "ghost", plain, once(func(v *viewer, g *media.Group) {
			play(v, g)
			_ = v.relays[1].node.Routes.Publish(v.Now(), v.spec.Path, "ghost", 99) // if it fails, so does the test
		})},
		{"expectation", `saw "main", not "spare"`, diamond{viewers: "{at: [edge], expect: spare}"}.with(), play},
	} {
		t.Run(c.rule+" "+c.says, func(t *testing.T) {
			t.Parallel()
			w, err := newWorld("scenario", c.text, nil)
			if err != nil {
				t.Fatal(err)
			}
			w.tamper = func(v *viewer) contract.Sink {
				if v.track > 0 {
					return v
				}
				return tampered{v, c.deliver}
			}
			w.play()
			if b := w.result.Breach; b == nil || b.Rule != c.rule || !strings.Contains(b.Detail, c.says) {
				t.Errorf("the judge says: %v", b)
			}
		})
	}
}

func TestABreachThatNoRelayCouldKnowOfIsRecordedAndSetAside(t *testing.T) {
	// The only source comes back 11 s late, which looks like live.
	r := pass(t, "mesh: {links: [{between: [edge, a]}]}"+oneSource+list([]string{"do: lag, by: 11s, at: 13s, " + main, "do: kill, at: 13s, for: 12s, " + main}))
	if b := r.Record.Breaches; len(b) != 1 || b[0].Promise != 3 || !b[0].Aside {
		t.Errorf("the record has %d breaches: %+v", len(b), b)
	}
}
