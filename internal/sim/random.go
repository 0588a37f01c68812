package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/hitless/hitless/internal/sim/simnet"
)

// Random returns the script for a seed: 3 to 8 relays, 1 to 3 sources, viewers
// who come and go, and up to 6 faults, alone, at once or during another's recovery.
func Random(seed uint64) string {
	g := stage(seed)
	at := g.between(10*time.Second, 14*time.Second)
	for range pick(g, 1, 1, 1, 2, 2, 2, 3, 3, 4, 6) {
		g.line("%v %s", at, g.fault())
		at += pick(g, 0, g.between(0, 500*time.Millisecond), g.between(0, 3*time.Second), g.between(0, 12*time.Second))
	}
	return g.script.String()
}

// stage writes a seed's mesh, sources and viewers.
func stage(seed uint64) *generator {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0))}
	// A stream of its own, so that the rest of a seed's script stays as it was.
	kinds := &generator{Rand: rand.New(rand.NewPCG(seed, 1))}
	relays := 3 + g.IntN(6)
	// Even the longest path of such links is within the targets' 80 ms round trip.
	g.top = simnet.Random(g.Rand, relays, g.IntN(2*relays), 40*time.Millisecond/time.Duration(relays-1))
	for _, e := range g.top.Edges {
		g.line("links delay %v %s-%s:%d", e.Delay.Round(time.Millisecond), g.top.Relays[e.A], g.top.Relays[e.B], e.Cost)
	}
	g.line("jitter %v", pick(g, 0, 2*time.Millisecond, 10*time.Millisecond))
	g.audio = g.IntN(4) == 0
	shape := pick(g, shape{2 * time.Second, 20}, shape{2 * time.Second, 20}, shape{2 * time.Second, 50}, shape{time.Second, 10}, shape{time.Second / 2, 10})
	if kinds.IntN(16) == 0 {
		shape.frames = max(int(shape.period/time.Second), 1) * pick(kinds, 1, 2) // so that the first covers much of the group
	}
	g.line("groups %v %d%s", shape.period, shape.frames, only(g.audio, " audio"))
	g.sources = []string{"main", "spare", "third"}[:pick(g, 1, 2, 2, 2, 2, 2, 2, 3)]
	for _, name := range g.sources {
		host, cost, skew := g.relay(), g.IntN(3), pick(g, 0, g.between(0, maxSkew))
		batch, jitter := pick(g, 1, 1, 1, 1, 1, 2, 5, 10), pick(g, 0, 0, 10*time.Millisecond, 35*time.Millisecond)
		if kinds.IntN(16) == 0 || shape.frames%batch != 0 {
			batch = shape.frames // a group at a time
		}
		// Without timestamps, the wait for a batch is part of the skew.
		unstamped := kinds.IntN(4) == 0 && skew+jitter+shape.period*time.Duration(batch-1)/time.Duration(shape.frames) <= maxSkew
		g.line("source %s %s cost %d skew %v%s%s%s", name, host, cost, skew,
			only(batch > 1, fmt.Sprint(" batch ", batch)), only(jitter > 0, fmt.Sprint(" jitter ", jitter)), only(unstamped, " unstamped"))
	}
	for i, r := range g.Perm(relays)[:1+g.IntN(3)] {
		if i == 0 {
			g.line("%v watch %s", g.between(0, 3*time.Second), g.top.Relays[r])
		} else {
			g.line("%v watch %s%s%s", g.between(0, 30*time.Second), g.top.Relays[r],
				pick(g, "", "", "", " budget 3500ms", " budget 10s"), pick(g, "", "", g.span()))
		}
	}
	return g
}

// maxSkew is how far apart the targets allow sources to be.
const maxSkew = 500 * time.Millisecond

// shape is a group's length and frames.
type shape struct {
	period time.Duration
	frames int
}

func only(wanted bool, text string) string {
	if wanted {
		return text
	}
	return ""
}

type generator struct {
	*rand.Rand
	script  strings.Builder
	top     simnet.Topology
	sources []string
	audio   bool
	counts  int
}

func pick[T any](g *generator, choices ...T) T { return choices[g.IntN(len(choices))] }

func (g *generator) line(format string, args ...any) { fmt.Fprintf(&g.script, format+"\n", args...) }

func (g *generator) between(lo, hi time.Duration) time.Duration {
	return (lo + time.Duration(g.Int64N(int64(hi-lo)))).Round(time.Millisecond)
}

// newCount returns 0, as a stock publisher does at every restart, or a very high number
// that is new: the same one again, seconds later, is a replay to anybody who sees it.
func (g *generator) newCount() int {
	if g.counts++; g.IntN(2) == 0 {
		return 0
	}
	return g.counts * 5_000_000
}

func (g *generator) relay() string { return pick(g, g.top.Relays...) }

func (g *generator) link() string {
	e := pick(g, g.top.Edges...)
	if g.IntN(2) == 0 {
		e.A, e.B = e.B, e.A
	}
	return g.top.Relays[e.A] + " " + g.top.Relays[e.B]
}

func (g *generator) span() string {
	return fmt.Sprint(" for ", g.between(50*time.Millisecond, pick(g, time.Second, 4*time.Second, 10*time.Second, 30*time.Second)))
}

func (g *generator) fault() string {
	source, track := pick(g, g.sources...), "video"
	if g.audio {
		track = pick(g, "video", "audio")
	}
	span := g.span()
	maybeForGood, jump := pick(g, span, span, span, ""), pick(g, "", " jump")
	return pick(g,
		"kill "+source+maybeForGood,
		"drop "+source+span,
		"exit "+source+maybeForGood,
		"stall "+source+jump+maybeForGood,
		"halve "+source+jump+span,
		fmt.Sprint("lag ", source, " ", pick(g, g.between(0, 3*time.Second), g.between(3*time.Second, 12*time.Second)), jump, maybeForGood),
		"truncate "+source+pick(g, "", " finish"),
		"flap "+source+" for "+g.between(5*time.Second, 40*time.Second).String(),
		fmt.Sprint("renumber ", source, " ", g.newCount(), maybeForGood),
		pick(g, "mute ", "omit ")+source+" "+track+maybeForGood,
		"move "+source+" "+g.relay()+maybeForGood,
		"crash "+g.relay()+maybeForGood,
		"poweroff "+g.relay()+maybeForGood,
		"drain "+g.relay()+maybeForGood,
		"pause "+g.relay()+span,
		"starve "+g.relay()+span,
		g.twin()+span,
		"cut "+g.link()+maybeForGood,
		"oneway "+g.link()+maybeForGood,
		"reset "+g.link(),
		fmt.Sprint("slow ", g.link(), " ", pick(g, 5, 50, 90), maybeForGood),
		fmt.Sprint("delay ", g.link(), " ", g.between(20*time.Millisecond, 400*time.Millisecond), span),
		fmt.Sprint("cost ", g.link(), " ", pick(g, 0, 3, 1000), maybeForGood),
		"partition "+g.side()+span,
	)
}

// twin links the second relay to one that is not the first's neighbour. A
// neighbour would turn it away.
func (g *generator) twin() string {
	a, b := g.IntN(len(g.top.Relays)), g.IntN(len(g.top.Relays))
	if a == b || slices.ContainsFunc(g.top.Edges, func(e simnet.Edge) bool { return e.A == a && e.B == b || e.A == b && e.B == a }) {
		return "partition " + g.top.Relays[a]
	}
	return "twin " + g.top.Relays[a] + " " + g.top.Relays[b]
}

func (g *generator) side() string {
	var side []string
	for _, i := range g.Perm(len(g.top.Relays))[:1+g.IntN(len(g.top.Relays)/2)] {
		side = append(side, g.top.Relays[i])
	}
	return strings.Join(side, ",")
}
