package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/check/drill/scenario"
	"github.com/hitless/hitless/internal/format/media"
)

// These change a draft, and return it. What it expects held only for the draft as it was.

func expectNothing(s *scenario.Scenario) {
	for i := range s.Viewers {
		s.Viewers[i].Expect = nil
	}
}

func eachSource(s *scenario.Scenario, change func(*scenario.Source)) *scenario.Scenario {
	expectNothing(s)
	for _, c := range s.Channels {
		for i := range c.Sources {
			change(&c.Sources[i])
		}
	}
	return s
}

func useLibrary(s *scenario.Source) {
	s.Guessed, s.Stamped, s.URL, s.Unstamped = false, false, false, false
}

// Declaring has the sources declare everything and stay aligned.
func Declaring(s *scenario.Scenario) *scenario.Scenario {
	s.Faults = slices.DeleteFunc(s.Faults, func(f scenario.Fault) bool { return f.Do == scenario.Renumber })
	return eachSource(s, useLibrary)
}

// Stamped has the sources declare only that their timestamps are the media's own, as stock publishers' catalogs do.
func Stamped(s *scenario.Scenario) *scenario.Scenario {
	return eachSource(s, func(source *scenario.Source) {
		useLibrary(source)
		source.Guessed, source.Stamped = true, true
	})
}

// Mixed has each source declare nothing, only what a URL can, or everything, as the seed says.
func Mixed(s *scenario.Scenario, seed uint64) *scenario.Scenario {
	return eachSource(s, func(source *scenario.Source) {
		if source.Guessed, source.URL = seed%3 == 0, seed%3 == 1; seed%3 == 2 {
			useLibrary(source)
		}
		source.Stamped, seed = source.Stamped && source.Guessed, seed/3
	})
}

// Budgeted gives every viewer the same latency budget.
func Budgeted(s *scenario.Scenario, budget time.Duration) *scenario.Scenario {
	expectNothing(s)
	for i := range s.Viewers {
		s.Viewers[i].Budget = budget
	}
	return s
}

// Stretched lengthens the groups, to 4 s at most, and gives each set of viewers a budget of its own, from the least that
// has room for a failover to the longest. Some then start a track with a shorter budget than those who follow.
func Stretched(s *scenario.Scenario, seed uint64) *scenario.Scenario {
	g, c := newGenerator(seed, 128), &s.Channels[0]
	times := min(pick(g, 1, 2, 3), int(4*time.Second/c.Group)) // the loss of a longer one may rightly bring a signal
	c.Group, c.Frames = c.Group*time.Duration(times), c.Frames*times
	for i := range s.Viewers {
		s.Viewers[i].Budget = pick(g, max(c.Group+2*time.Second, media.DefaultBudget), 16*time.Second, media.MaxBudget)
	}
	expectNothing(s)
	return s
}

// Listed gives the relays a line-up that describes every channel.
func Listed(s *scenario.Scenario, _ uint64) *scenario.Scenario {
	for i := range s.Channels {
		s.Channels[i].Listed = true
	}
	return s
}

// Near moves some of the times. A cause that one seed in 100,000 finds fails many
// of these, which shows whether a fix is more than luck.
func Near(s *scenario.Scenario, seed uint64) *scenario.Scenario {
	g := newGenerator(seed, 2)
	reach := pick(g, 30*time.Millisecond, 300*time.Millisecond, 2*time.Second)
	shift := func(d time.Duration) time.Duration {
		if d == 0 || g.IntN(2) == 0 {
			return 0
		}
		return max(g.between(-reach, reach), 50*time.Millisecond-d)
	}
	move := func(span *scenario.Span) time.Duration {
		by := shift(span.Min)
		span.Min, span.Max = span.Min+by, span.Max+by
		return by
	}
	expectNothing(s)
	for i := range s.Viewers {
		if v := &s.Viewers[i]; v.Leave == 0 {
			move(&v.Join)
		} else {
			v.Leave += shift(v.Leave-v.Join.Max) + move(&v.Join)
		}
	}
	for i := range s.Faults {
		f := &s.Faults[i]
		f.At += shift(f.At)
		move(&f.For)
	}
	if s.Duration > 0 {
		s.Duration += reach
	}
	return s
}

// Narrowed leaves a link of the first viewer's relay with room for one copy of every channel and not for two: 110 to 190%
// of what must cross it.
func Narrowed(draft *scenario.Scenario, seed uint64) *scenario.Scenario {
	return narrowed(draft, seed, 110, 190)
}

// AtTheFloor is Narrowed for the narrowest links on which failovers keep every promise.
func AtTheFloor(draft *scenario.Scenario, seed uint64) *scenario.Scenario {
	c := draft.Channels[0]
	if slices.ContainsFunc(c.Sources, func(s scenario.Source) bool { return max(s.Batch, 1) == c.Frames }) {
		return narrowed(draft, seed, 200, 240)
	}
	return narrowed(draft, seed, 150, 190)
}

// narrowed takes the link's range in percent. Frames are small here, so they are counted with their headers.
func narrowed(draft *scenario.Scenario, seed uint64, least, most int) *scenario.Scenario {
	const frameHeaders, groupHeaders = 20, 48
	g, c := newGenerator(seed, 4), draft.Channels[0]
	links := slices.DeleteFunc(slices.Clone(draft.Mesh.Links), func(l scenario.Link) bool { return !slices.Contains(l.Between, draft.Viewers[0].At[0]) })
	copyRate := float64(8*len(draft.Channels)*max(len(c.Tracks), 1)*(c.Frames*(frameSize+frameHeaders)+groupHeaders)) / c.Group.Seconds()
	draft.Faults = append(draft.Faults, scenario.Fault{
		Do: scenario.Slow, Links: [][]string{pick(g, links...).Between}, At: g.between(time.Millisecond, 8*time.Second),
		Rate: scenario.Rate(int(copyRate) * (least + g.IntN(most-least+1)) / 100),
	})
	return draft
}

// Lossy has about half of the links lose packets. A frame here is one packet, where one of 3 Mbit/s is ten, so 5% stands for 0.5%.
func Lossy(draft *scenario.Scenario, seed uint64) *scenario.Scenario {
	g := newGenerator(seed, 5)
	for i := range draft.Mesh.Links {
		draft.Mesh.Links[i].Loss = pick[scenario.Share](g, 0, 0, 0, 0.01, 0.02, 0.05)
	}
	return draft
}

// Shared adds one to three channels like the first, with groups that end at other times, and viewers at the first viewer's relay.
// A fault of a source strikes the first channel alone, or all of them.
func Shared(draft *scenario.Scenario, seed uint64) *scenario.Scenario {
	g, first := newGenerator(seed, 6), draft.Channels[0]
	for i := range draft.Viewers {
		draft.Viewers[i].Channels = []string{first.Path}
	}
	for _, f := range draft.Faults {
		if f.Sources != nil && g.IntN(3) > 0 {
			f.Sources.Channels = []string{first.Path}
		}
	}
	for i := range 1 + g.IntN(3) {
		c, later := first, g.between(0, max(first.Group-maxSkew, time.Millisecond)).Truncate(10*time.Millisecond)
		c.Path, c.Sources = fmt.Sprint("other/", i), slices.Clone(c.Sources)
		for j := range c.Sources {
			c.Sources[j].Skew = exactly(c.Sources[j].Skew.Max + later)
		}
		draft.Channels = append(draft.Channels, c)
		draft.Viewers = append(draft.Viewers, scenario.Viewers{At: draft.Viewers[0].At, Channels: []string{c.Path}, Join: exactly(g.between(time.Millisecond, 4*time.Second))})
	}
	return draft
}
