package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/check/drill/scenario"
	"github.com/hitless/hitless/internal/check/sim/simnet"
)

// Random returns the draft of a seed's scenario: 3 to 8 relays, 1 to 3 sources that declare nothing, viewers
// who come and go, and up to 6 faults, alone, at once or during another's recovery.
func Random(seed uint64) *scenario.Scenario {
	g := stage(seed)
	at := g.between(10*time.Second, 14*time.Second)
	for range pick(g, 1, 1, 1, 2, 2, 2, 3, 3, 4, 6) {
		g.strike(at, g.fault())
		at += pick(g, 0, g.between(0, 500*time.Millisecond), g.between(0, 3*time.Second), g.between(0, 12*time.Second))
	}
	return g.draft
}

// stage drafts a seed's mesh, sources and viewers.
func stage(seed uint64) *generator {
	g := newGenerator(seed, 0)
	// Streams of their own, so that the rest of a seed's scenario stays as it was.
	kinds := newGenerator(seed, 1)
	g.flaps = newGenerator(seed, 3)
	relays := 3 + g.IntN(6)
	// Even the longest path of such links is within the targets' 80 ms round trip.
	g.top = simnet.Random(g.Rand, relays, g.IntN(2*relays), 40*time.Millisecond/time.Duration(relays-1))
	jitter := pick(g, 0, 2*time.Millisecond, 10*time.Millisecond)
	g.draft = &scenario.Scenario{Channels: []scenario.Channels{{Path: "news/one", Keyframe: 1}}}
	for _, e := range g.top.Edges {
		g.draft.Mesh.Links = append(g.draft.Mesh.Links, scenario.Link{
			Between: []string{g.top.Relays[e.A], g.top.Relays[e.B]},
			Line:    scenario.Line{Cost: int(e.Cost), Free: e.Cost == 0, RTT: 2 * e.Delay.Round(time.Millisecond), Jitter: jitter},
		})
	}
	c := &g.draft.Channels[0]
	if g.channel = c; g.IntN(4) == 0 {
		c.Tracks = []string{"video", "audio"}
	}
	type shape struct {
		period time.Duration
		frames int
	}
	s := pick(g, shape{2 * time.Second, 20}, shape{2 * time.Second, 20}, shape{2 * time.Second, 50}, shape{time.Second, 10}, shape{time.Second / 2, 10})
	if c.Group, c.Frames = s.period, s.frames; kinds.IntN(16) == 0 {
		c.Frames = max(int(c.Group/time.Second), 1) * pick(kinds, 1, 2) // so that the first covers much of the group
	}
	c.Bitrate = scenario.Rate(8 * frameSize * float64(c.Frames) / c.Group.Seconds())
	for _, name := range []string{"main", "spare", "third"}[:pick(g, 1, 2, 2, 2, 2, 2, 2, 3)] {
		s := scenario.Source{Name: name, At: []string{g.relay()}, Cost: g.IntN(3), Skew: exactly(pick(g, 0, g.between(0, maxSkew))), Guessed: true}
		s.Batch, s.Jitter = pick(g, 0, 0, 0, 0, 0, 2, 5, 10), pick(g, 0, 0, 10*time.Millisecond, 35*time.Millisecond)
		if kinds.IntN(16) == 0 || c.Frames%max(s.Batch, 1) != 0 {
			s.Batch = c.Frames // a group at a time
		}
		// Without timestamps, the wait for a batch is part of the skew.
		s.Unstamped = kinds.IntN(4) == 0 && s.Skew.Max+s.Jitter+g.frameTime(max(s.Batch-1, 0)) <= maxSkew
		c.Sources = append(c.Sources, s)
	}
	for i, r := range g.Perm(relays)[:1+g.IntN(3)] {
		if i == 0 {
			g.watch(g.top.Relays[r], g.between(0, 3*time.Second))
			continue
		}
		v := g.watch(g.top.Relays[r], g.between(0, 30*time.Second))
		v.Budget = pick(g, 0, 0, 0, 3500*time.Millisecond, 10*time.Second)
		if stay := pick(g, 0, 0, g.span()); stay > 0 {
			v.Leave = v.Join.Max + stay
		}
	}
	return g
}

const (
	// maxSkew is how far apart the targets allow sources to be.
	maxSkew = 500 * time.Millisecond
	// frameSize is large beside a frame's header, so that a slow link's rate is a known share of the track's.
	frameSize = 256
)

type generator struct {
	*rand.Rand
	draft   *scenario.Scenario
	channel *scenario.Channels
	top     simnet.Topology
	flaps   *generator
	counts  int64
}

func newGenerator(seed, stream uint64) *generator {
	return &generator{Rand: rand.New(rand.NewPCG(seed, stream))}
}

func pick[T any](g *generator, choices ...T) T { return choices[g.IntN(len(choices))] }

func exactly(d time.Duration) scenario.Span { return scenario.Span{Min: d, Max: d} }

func (g *generator) between(lo, hi time.Duration) time.Duration {
	return (lo + time.Duration(g.Int64N(int64(hi-lo)))).Round(time.Millisecond)
}

func (g *generator) frameTime(frames int) time.Duration {
	return g.channel.Group * time.Duration(frames) / time.Duration(g.channel.Frames)
}

func (g *generator) watch(relay string, at time.Duration) *scenario.Viewers {
	// A join at 0 would stand for the default.
	g.draft.Viewers = append(g.draft.Viewers, scenario.Viewers{At: []string{relay}, Join: exactly(max(at, time.Millisecond))})
	return &g.draft.Viewers[len(g.draft.Viewers)-1]
}

// strike adds a fault. A flap is a drop again and again, each down and up for 1 to 5 s.
func (g *generator) strike(at time.Duration, f scenario.Fault) {
	flaps, end := f.Name == "flap", at+f.For.Max
	for f.Name, f.At = "", at; ; {
		if flaps {
			f.For = exactly(g.flaps.between(time.Second, 5*time.Second))
		}
		if g.draft.Faults = append(g.draft.Faults, f); !flaps {
			return
		}
		if f.At += f.For.Max + g.flaps.between(time.Second, 5*time.Second); f.At >= end {
			return
		}
	}
}

// newCount returns 0, as a stock publisher does at every restart, or a very high offset
// that is new: the same one again, seconds later, is a replay to anybody who sees it.
func (g *generator) newCount() int64 {
	if g.counts++; g.IntN(2) == 0 {
		return 0
	}
	return g.counts * 5_000_000
}

func (g *generator) relay() string { return pick(g, g.top.Relays...) }

func (g *generator) link() [][]string {
	e := pick(g, g.top.Edges...)
	if g.IntN(2) == 0 {
		e.A, e.B = e.B, e.A
	}
	return [][]string{{g.top.Relays[e.A], g.top.Relays[e.B]}}
}

func (g *generator) span() time.Duration {
	return g.between(50*time.Millisecond, pick(g, time.Second, 4*time.Second, 10*time.Second, 30*time.Second))
}

// fault draws a fault. Its name tells apart the kinds that share an action and a kind of target.
func (g *generator) fault() scenario.Fault {
	source, track := &scenario.SourceSelector{Name: pick(g, g.channel.Sources...).Name}, "video"
	if len(g.channel.Tracks) > 1 {
		track = pick(g, g.channel.Tracks...)
	}
	span := exactly(g.span())
	maybeForGood, then := pick(g, span, span, span, scenario.Span{}), pick(g, "", scenario.Jump)
	oneTrack, relay := &scenario.SourceSelector{Name: source.Name, Track: track}, func() []string { return []string{g.relay()} }
	return pick(g, []scenario.Fault{
		{Do: scenario.Kill, Sources: source, For: maybeForGood},
		{Do: scenario.Drop, Sources: source, For: span},
		{Do: scenario.Exit, Sources: source, For: maybeForGood},
		{Do: scenario.Stall, Sources: source, Then: then, For: maybeForGood},
		{Do: scenario.Slow, Sources: source, Then: then, For: span},
		{Do: scenario.Lag, Sources: source, By: max(pick(g, g.between(0, 3*time.Second), g.between(3*time.Second, 12*time.Second)), time.Millisecond), Then: then, For: maybeForGood},
		{Do: scenario.Truncate, Sources: source, Finish: pick(g, false, true)},
		{Do: scenario.Drop, Sources: source, Name: "flap", For: exactly(g.between(5*time.Second, 40*time.Second))},
		{Do: scenario.Renumber, Sources: source, Offset: g.newCount(), For: maybeForGood},
		pick(g, scenario.Fault{Do: scenario.Stall, Sources: oneTrack, Name: "mute", Then: scenario.Jump, For: maybeForGood},
			scenario.Fault{Do: scenario.Omit, Sources: oneTrack, For: maybeForGood}),
		{Do: scenario.Move, Sources: source, To: g.relay(), For: maybeForGood},
		{Do: scenario.Kill, Relays: relay(), For: maybeForGood},
		{Do: scenario.PowerOff, Relays: relay(), For: maybeForGood},
		{Do: scenario.Drain, Relays: relay(), For: maybeForGood},
		{Do: scenario.Pause, Relays: relay(), For: span},
		{Do: scenario.Starve, Relays: relay(), Speed: 0.13, For: span},
		g.twin(span),
		{Do: scenario.Cut, Links: g.link(), For: maybeForGood},
		{Do: scenario.CutOneWay, Links: g.link(), For: maybeForGood},
		{Do: scenario.Reset, Links: g.link()},
		{Do: scenario.Slow, Links: g.link(), Rate: g.channel.Bitrate * pick[scenario.Rate](g, 5, 50, 90) / 100, For: maybeForGood},
		{Do: scenario.Slow, Links: g.link(), Name: "delay", By: g.between(20*time.Millisecond, 400*time.Millisecond), For: span},
		{Do: scenario.Reprice, Links: g.link(), Cost: pick(g, 0, 3, 1000), For: maybeForGood},
		{Do: scenario.Isolate, Relays: g.side(), For: span},
	}...)
}

// Kind names a fault by its action and its kind of target.
func Kind(f scenario.Fault) string {
	switch {
	case f.Sources != nil:
		return fmt.Sprint(f.Do, " source")
	case f.Relays != nil:
		return fmt.Sprint(f.Do, " relay")
	}
	return fmt.Sprint(f.Do, " link")
}

// twin links the second relay to one that is not the first's neighbour. A
// neighbour would turn it away.
func (g *generator) twin(span scenario.Span) scenario.Fault {
	a, b := g.IntN(len(g.top.Relays)), g.IntN(len(g.top.Relays))
	if a == b || slices.ContainsFunc(g.top.Edges, func(e simnet.Edge) bool { return e.A == a && e.B == b || e.A == b && e.B == a }) {
		return scenario.Fault{Do: scenario.Isolate, Relays: []string{g.top.Relays[a]}, For: span}
	}
	return scenario.Fault{Do: scenario.Twin, Relays: []string{g.top.Relays[a]}, To: g.top.Relays[b], For: span}
}

func (g *generator) side() (side []string) {
	for _, i := range g.Perm(len(g.top.Relays))[:1+g.IntN(len(g.top.Relays)/2)] {
		side = append(side, g.top.Relays[i])
	}
	return side
}
