package sim

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/drill/judge"
	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/check/sim/simnet"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

var (
	fullSize = flag.Bool("full", false, "run the mass failovers with 60 relays and 800 channels")
	watched  = flag.Float64("watched", 0.15, "with -full, the share of the channels that each relay has viewers of")
	massSeed = flag.Uint64("seed", 1, "seed of the mass failovers")
)

// mass packs half the channels on a few relays, with staggered groups. The rest are
// aligned, and spread over the relays that are neither those nor gateways.
func mass(fault string) string {
	regions, relays, channels, share := 3, 4, 24, 0.5
	if *fullSize {
		regions, relays, channels, share = 5, 12, 800, *watched
	}
	others := "all"
	for i := range 3 * regions {
		others += fmt.Sprintf(", -r%d-%d", i/3, i%3)
	}
	return fmt.Sprintf(`
seed: %d
mesh:
  regions: {count: %d, relays: %d, inside: {rtt: 2ms}, between: {rtt: 80ms}}
channels:
  - {name: packed, count: %d, stagger: true, sources: [{at: [r0-2], guessed: true}, {at: [r1-2, r2-2], cost: 100, skew: -200ms..200ms, guessed: true}]}
  - {name: spread, count: %[4]d, sources: [{at: [%s], guessed: true}, {at: [%[5]s], cost: 100, skew: -200ms..200ms, guessed: true}]}
viewers:
  - {count: %d, join: 2s..6s}
faults:
  - {at: 18s, %s}`, *massSeed, regions, relays, channels/2, others, int(float64(regions*relays*channels)*share), fault)
}

// Hundreds of channels fail at once. No relay is short of CPU and no link of bandwidth, so
// the hits are those of the protocol alone.
func TestMassFailover(t *testing.T) {
	for name, c := range map[string]struct {
		fault string
		hit   float64 // the target for p99, in ms
		// The changes of source that a viewer may see when the fault strikes, and again when it is undone.
		packed, spread int
	}{
		"sources die":  {"do: kill, sources: {channels: [packed]}, for: 7s", 150, 1, 0},
		"ingress dies": {"do: kill, relays: [r0-2], for: 7s", 150, 1, 0},
		// Near the end of a group the standby is asked first, and is soon left again.
		"gateway dies":      {"do: kill, relays: [r0-0], for: 7s", 150, 2, 2},
		"sources stall":     {"do: stall, sources: {channels: [packed]}, for: 15s", 250, 1, 0},
		"sources slow down": {"do: slow, sources: {channels: [packed]}, for: 15s", 600, 1, 0},
		"sources lag":       {"do: lag, by: 10s, sources: {channels: [packed]}, for: 15s", 600, 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, err := newWorld("mass", mass(c.fault), nil)
			if err != nil {
				t.Fatal(err)
			}
			fault, crossing := w.plan.Faults[0], newCrossings()
			w.Sent = crossing.see
			for _, at := range []time.Duration{fault.At, fault.Undo, w.plan.Duration} {
				w.After(at-1, func() { crossing.check(t) })
			}
			if w.play(); w.result.Breach != nil {
				t.Fatal(w.result.Breach)
			}
			checkMassHits(t, w.result, c.hit)
			for _, s := range w.result.Simulation.Subscriptions {
				if s.Track == 0 {
					checkMassChanges(t, s, fault.At, fault.Undo, map[string]int{"packed": c.packed, "spread": c.spread}[s.Channel.Name])
				}
			}
			for _, s := range w.sources {
				if pulls := s.tracks[0].pulls; s.Rank > 0 && pulls > 1 {
					t.Fatalf("the standby of %s has had %d subscriptions", s.spec.Path, pulls)
				}
			}
		})
	}
}

func checkMassHits(t *testing.T, r Result, target float64) {
	const planned = 100 // ms
	report := judge.Verdict(r.Plan, r.Record)
	if report.Missed+report.Signals+len(r.Record.Breaches) > 0 || r.Record.Lateness.Max > planned*time.Millisecond {
		t.Errorf("groups were skipped, stale, refused or late:\n%v", report)
	}
	for _, h := range report.Hits {
		t.Logf("%s, %s: %d tracks, hit p99 %v ms and max %v ms", h.Fault, h.Class, h.Samples, h.P99, h.Max)
		if h.P99 > min(target, h.TargetP99) {
			t.Errorf("%s, %s: the hit's p99 is %v ms", h.Fault, h.Class, h.P99)
		}
	}
}

// checkMassChanges counts a viewer's changes of source in each phase, and has it end on the first.
func checkMassChanges(t *testing.T, s *record.Subscription, struck, undone time.Duration, allowed int) {
	changes, source := map[bool]int{}, -1
	for _, e := range s.Events {
		if e.Kind != record.Delivered {
			continue
		}
		if source >= 0 && int(e.Source) != source && e.At >= struck {
			changes[e.At >= undone]++
		}
		source = int(e.Source)
	}
	if max(changes[false], changes[true]) > allowed || source != 0 && s.To > undone {
		t.Fatalf("viewer %d of %s changed source %d times and then %d, and ends on source %d", s.Viewer.ID, s.Channel.Path, changes[false], changes[true], source)
	}
}

// check covers the time since it was last called.
func (c *crossings) check(t *testing.T) {
	t.Logf("%d of %d frames crossed a link again", c.repeated, c.frames)
	// A request that follows a withdrawal within a round trip can't know of the frames on their way.
	if c.repeated > c.frames/10_000 {
		t.Errorf("%d frames crossed a link again for the same source and hop list", c.repeated)
	}
	c.frames, c.repeated = 0, 0
}

// crossings reads the links, and counts the frames that cross one again for the same source and hop list.
type crossings struct {
	feeds            map[feedEnd]*crossingFeed
	sent             map[crossingGroup]*int // one past the highest frame that has crossed
	frames, repeated int
}

type feedEnd struct {
	from, to *simnet.Host
	id       wire.FeedID
}

type crossingFeed struct {
	name  string
	state bool // its one group goes to every new feed
	open  map[wire.Tag]*cursor
}

type cursor struct {
	next int
	sent *int
}

type crossingGroup struct {
	feed string
	life wire.Life
	seq  media.Seq
}

func newCrossings() *crossings {
	return &crossings{feeds: map[feedEnd]*crossingFeed{}, sent: map[crossingGroup]*int{}}
}

func (c *crossings) see(from, to *simnet.Host, m wire.Message) {
	switch m := m.(type) {
	case wire.Subscribe:
		name := fmt.Sprintln(m.Channel, m.Track, m.Source, from.Name, from.Life, strings.Join(m.Hops, " "), to.Life)
		c.feeds[feedEnd{to, from, m.ID}] = &crossingFeed{name, m.Track == catalogName, map[wire.Tag]*cursor{}}
	case wire.Begin:
		f := c.feeds[feedEnd{from, to, m.ID}]
		group := crossingGroup{f.name, m.Life, m.Seq}
		if c.sent[group] == nil {
			c.sent[group] = new(int)
		}
		f.open[wire.Tag(m.Seq)] = &cursor{m.Skip, c.sent[group]}
	case wire.Frame:
		f := c.feeds[feedEnd{from, to, m.ID}]
		if f.state {
			return
		}
		at := f.open[m.Tag]
		if c.frames++; at.next < *at.sent {
			c.repeated++
		}
		at.next++
		*at.sent = max(*at.sent, at.next)
	}
}

// Channels whose sources both fail are hedged in vain, which spends the relay's ration. Another's standby must still be asked.
func TestAStallAfterTheRationIsSpent(t *testing.T) {
	r := pass(t, `
mesh: {links: [{between: [a, edge, b], rtt: 80ms}, {between: [a, b], cost: 3, rtt: 20ms}]}
channels:
  - {name: slowed, count: 100, frames: 20, stagger: true, sources: [{at: [a], skew: 400ms}, {at: [b], cost: 9}]}
  - {name: stalled, count: 1, sources: [{at: [a]}, {at: [b], cost: 9}]}
viewers: [{count: 101, at: [edge], join: 1s}]
faults:
  - {do: slow, sources: {channels: [slowed], role: both}, at: 6s, for: 12s, then: jump}
  - {name: stall, do: stall, sources: {channels: [stalled]}, at: 15.2s, for: 4s}`)
	hits := judge.Verdict(r.Plan, r.Record).Hits
	i := slices.IndexFunc(hits, func(h judge.Hit) bool { return h.Fault == "stall" && h.Class == "silent" })
	if i < 0 || hits[i].Max > hits[i].TargetP99 {
		t.Errorf("%+v", hits)
	}
}
