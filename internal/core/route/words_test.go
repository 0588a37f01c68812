package route_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/sim/routing"
	"github.com/hitless/hitless/internal/check/sim/simnet"
	"github.com/hitless/hitless/internal/core/route"
)

var (
	stories    = flag.Uint64("stories", 200, "how many stories of sources and faults to play")
	firstStory = flag.Uint64("first-story", 0, "the seed of the first")
)

// story is a random mesh in which two sources come and go at any relays, while relays and links fail.
type story struct {
	*routing.Mesh
	rng   *rand.Rand
	told  []string
	stops map[string]func() // of each source's frames
}

func (s *story) connect(source routing.Source) {
	if s.stops == nil {
		s.stops = map[string]func(){}
	}
	s.stops[source.Name] = s.send(source)
}

func (s *story) step(do func(), what ...any) {
	s.told = append(s.told, fmt.Sprintln(s.Elapsed(), what))
	do()
	s.Run(s.Between(300*time.Millisecond, []time.Duration{time.Second, 4 * time.Second}[s.rng.IntN(2)]))
}

func (s *story) anyHost() *simnet.Host { return s.Hosts[s.rng.IntN(len(s.Hosts))] }

// toggle connects a source that is away, and else has it finish or crash.
func (s *story) toggle(name string, clean bool) {
	i := slices.IndexFunc(s.Sources, func(o routing.Source) bool { return o.Name == name })
	if i < 0 {
		if h := s.anyHost(); h.Working() {
			s.connect(routing.Source{Host: h, Channel: "c", Name: name, Process: uint64(1 + len(s.told))})
		}
		return
	}
	if source := s.Sources[i]; source.Host.Working() {
		s.step(func() {
			if s.stops[name](); clean {
				routing.Table(source.Host).Finish(s.Now(), "c", name)
			}
			s.Withdraw(source)
		}, "leave", name, "clean", clean)
	}
}

// move takes a source to another relay. Its last one finds the dead connection up to 20 s later.
func (s *story) move(name string) {
	i, to := slices.IndexFunc(s.Sources, func(o routing.Source) bool { return o.Name == name }), s.anyHost()
	if i < 0 || !to.Working() || s.Sources[i].Host == to {
		return
	}
	old := s.Sources[i]
	s.Sources = slices.Delete(s.Sources, i, i+1)
	s.After(s.Between(0, 20*time.Second), func() {
		if !slices.ContainsFunc(s.Sources, func(o routing.Source) bool { return o.Host == old.Host && o.Name == name }) {
			s.told = append(s.told, fmt.Sprintln(s.Elapsed(), "dead connection", name, old.Host.Name))
			s.Withdraw(old)
		}
	})
	s.stops[name]()
	s.connect(routing.Source{Host: to, Channel: "c", Name: name, Process: old.Process})
}

// eachEnd returns a step that changes both ends of all a relay's links.
func (s *story) eachEnd(h *simnet.Host, change func(*simnet.Link, *simnet.Host)) func() {
	return func() {
		for _, other := range s.Hosts {
			if l := h.LinkTo(other.Name); l != nil && other != h {
				change(l, h)
				change(l, other)
			}
		}
	}
}

// The kinds of fault.
const (
	pause = iota
	cutOff
	crash
	powerOff
)

// underFault does something while a relay is paused, cut off or dead.
func (s *story) underFault(do func()) {
	undo := s.fail(s.anyHost(), pause, cutOff, crash, powerOff)
	do()
	undo()
}

// fail gives a relay one of some kinds of fault.
func (s *story) fail(h *simnet.Host, kinds ...int) (undo func()) {
	kind := kinds[s.rng.IntN(len(kinds))]
	fault := [][2]func(){{h.Pause, h.Wake}, {s.eachEnd(h, (*simnet.Link).Cut), s.eachEnd(h, (*simnet.Link).Heal)}, {h.Crash, h.Start}, {h.PowerOff, h.Start}}[kind]
	s.step(fault[0], []string{"pause", "cut off", "crash", "power off"}[kind], h.Name)
	return func() { s.step(fault[1], "undo") }
}

// play reports whether the last run of each source finished.
func (s *story) play() (finished bool) {
	names := []string{"main", "spare"}
	for _, name := range append(names, "last") {
		s.toggle(name, true)
	}
	s.Run(5 * time.Second)
	for range 1 + s.rng.IntN(5) {
		s.underFault(func() {
			for range s.rng.IntN(5) {
				if name := names[s.rng.IntN(2)]; s.rng.IntN(4) == 0 {
					s.move(name)
				} else {
					s.toggle(name, s.rng.IntN(2) == 0)
				}
			}
		})
	}
	finished = true
	for _, name := range names {
		if !slices.ContainsFunc(s.Sources, func(o routing.Source) bool { return o.Name == name }) {
			s.toggle(name, true)
		}
		clean := s.rng.IntN(4) > 0
		finished = finished && clean
		s.Run(5 * time.Second) // a word dies with its ingress if nobody has heard it
		s.underFault(func() { s.toggle(name, clean) })
		if slices.ContainsFunc(s.Sources, func(o routing.Source) bool { return o.Name == name }) {
			s.toggle(name, clean)
		}
	}
	s.toggle("last", true)
	s.Run(40 * time.Second)
	return finished
}

func TestEveryRelayKnowsWhetherAllSourcesFinishedWhateverItMissed(t *testing.T) {
	playStories(t, (*story).play, 564, 587, 900, 2205, 2312, 11569, 13673) // each needs a rule that most stories don't
}

func playStories(t *testing.T, play func(*story) (finished bool), seeds ...uint64) {
	t.Helper()
	for i := range *stories {
		seeds = append(seeds, *firstStory+i)
	}
	for _, seed := range seeds {
		rng := rand.New(rand.NewPCG(seed, 6))
		s := story{Mesh: routing.New(simnet.Random(rng, 3+rng.IntN(4), rng.IntN(2), 40*time.Millisecond), rng), rng: rng}
		finished := play(&s)
		if err := s.Check(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
		for _, h := range s.Hosts {
			if table := routing.Table(h); table.FinishedAt("c").IsZero() == finished {
				t.Errorf("seed %d: finished is %v, and %s has %+v, after\n%s", seed, finished, h.Name, table.Words("c"), strings.Join(s.told, ""))
				break
			}
		}
	}
}

func TestARelayThatRestartsLearnsTheLastHealthOfItsSource(t *testing.T) {
	for _, backFirst := range []bool{false, true} {
		m := start(t, "e-t-a", "main@a")
		m.at("a").SetHealth(m.Now(), "c", "main", "its last record")
		made := m.Now()
		if m.Run(time.Second); !backFirst {
			m.Sources = nil
		}
		for _, relay := range []string{"a", "t", "e"} {
			m.Host(relay).Crash()
			m.Run(time.Second)
			m.Host(relay).Start()
			m.Run(3 * time.Second)
		}
		w := m.at("a").Words("c")[0]
		if w.Health.Record != "its last record" || w.Health.Made.Sub(made) > 100*time.Millisecond || w.Fate != route.Live || w.Present != backFirst {
			t.Errorf("it has %+v", w)
		}
	}
}

func TestMoreWordsThanAChannelKeepsDoNotCircle(t *testing.T) {
	m := start(t, "a-b-c-d-a x-a")
	m.Host("x").LinkTo("a").Cut(m.Host("a"))
	m.Host("x").LinkTo("a").Cut(m.Host("x"))
	for _, change := range []func(routing.Source){m.Publish, m.Withdraw} {
		m.Run(3 * time.Second)
		for i := range 100 {
			change(m.source(fmt.Sprint("s", i, "@", []string{"a", "x"}[i%2])))
		}
	}
	m.Host("x").LinkTo("a").Heal(m.Host("a"))
	m.Host("x").LinkTo("a").Heal(m.Host("x"))
	m.Run(10 * time.Second)
	sent := m.at("c").Stats().Sent
	if m.Run(time.Second); m.at("c").Stats().Sent != sent || len(m.at("c").Words("c")) > 64 || !m.at("c").Lost("c") {
		t.Errorf("it had sent %+v, then %+v, and has %d words", sent, m.at("c").Stats().Sent, len(m.at("c").Words("c")))
	}
}
