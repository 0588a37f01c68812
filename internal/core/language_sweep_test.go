package core_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/format/catalog"
)

var (
	languageSeeds     = flag.Uint64("language-seeds", 24, "how many stories TestLanguagesThroughRandomFaults runs")
	firstLanguageSeed = flag.Uint64("first-language-seed", 0, "the seed of the first")
)

// story is a pair of sources whose languages come in a new order at every start, on a mesh that is cut and restarted.
type story struct {
	*mesh
	t         *testing.T
	random    *rand.Rand
	speakers  [2]*speaker // nil while one is down
	listeners map[*screen]string
}

var storyRelays = []string{"in1", "in2", "edge", "fresh"}

func (s *story) start(i int) {
	languages := []string{"eng", "deu", "fra"}[:2+s.random.IntN(2)]
	s.random.Shuffle(len(languages), func(a, b int) { languages[a], languages[b] = languages[b], languages[a] })
	if s.random.IntN(2) == 0 { // named as from MPEG-TS
		for k := 1; k < len(languages); k++ {
			languages[k] = "audio-" + languages[k] + "=" + languages[k]
		}
	}
	s.speakers[i] = s.speakWithHeaders(storyRelays[i], []string{"main", "backup"}[i], uint32(100*i), languages...)
}

func (s *story) kill(i int) {
	if s.speakers[i] != nil {
		s.speakers[i].leave(false)
	}
	s.speakers[i] = nil
}

func (s *story) pause() {
	s.run([]time.Duration{0, 30 * time.Millisecond, time.Second, 4 * time.Second, 12 * time.Second}[s.random.IntN(5)])
}

// reboot starts a relay again, with no links.
func (s *story) reboot(name string) {
	maps.DeleteFunc(s.listeners, func(_ *screen, at string) bool { return at == name })
	s.replaceRelay(name)
}

func (s *story) listen() {
	at := storyRelays[s.random.IntN(3)]
	s.listeners[s.watch(at, "news", []string{"audio", "audio", "audio1"}[s.random.IntN(3)])] = at
}

// fault reports whether some relay has certainly known the names throughout, and could tell the others.
func (s *story) fault() (remembered bool) {
	i := s.random.IntN(2)
	ingress, kind := storyRelays[i], s.random.IntN(5)
	s.t.Logf("%v: fault %d at %s", s.clock(), kind, ingress)
	switch kind {
	case 0:
		s.kill(i)
		if s.speakers[1-i] == nil {
			s.run(70 * time.Second)
			s.start(1 - i)
		}
	case 1:
		s.kill(i)
		s.pause()
		s.start(i)
	case 2:
		s.cutLink("edge", ingress)
		s.kill(i)
		s.pause()
		s.start(i)
		s.listen()
		s.pause()
		s.link("edge", ingress)
	default:
		s.kill(i)
		s.reboot(ingress)
		s.start(i)
		if s.listen(); kind == 4 {
			s.pause()
		}
		s.link("edge", ingress)
		return s.speakers[1-i] != nil
	}
	return true
}

// survey has new viewers at every relay play all that is listed, and returns the language of each name.
func (s *story) survey() (names map[string]string) {
	s.reboot("fresh")
	s.link("fresh", "edge")
	s.run(4 * time.Second)
	live := map[string]bool{}
	for _, k := range s.speakers {
		if k != nil {
			for _, payload := range k.labels {
				live[spokenIn([]byte(payload))] = true
			}
		}
	}
	var listings []*screen
	for _, at := range storyRelays {
		listings = append(listings, s.watch(at, "news", catalog.Track))
	}
	s.run(2 * time.Second)
	names = listings[0].listed(s.t)
	if got, want := slices.Sorted(maps.Values(names)), slices.Sorted(maps.Keys(live)); !slices.Equal(got, want) {
		s.t.Errorf("%v: the catalog lists %v, and the sources have %v", s.clock(), names, want)
	}
	probes := map[*screen]string{}
	for i, at := range storyRelays {
		listings[i].wantListed(s.t, names)
		listings[i].watch.Close(s.now)
		for _, name := range slices.Sorted(maps.Keys(names)) {
			probes[s.watch(at, "news", name)] = names[name]
		}
		probes[s.watch(at, "news", "audio~in~deu")] = "deu"
	}
	s.run(4 * time.Second)
	for probe, want := range probes {
		probe.wantHeard(s.t, want)
		probe.watch.Close(s.now)
	}
	for l, at := range s.listeners {
		if heard := l.heard(); len(heard) > 1 {
			s.t.Errorf("%v: a viewer at %s heard %v", s.clock(), at, heard)
		} else if len(heard) == 1 && live[heard[0]] && s.clock()-l.times[len(l.times)-1] > 3*time.Second {
			s.t.Errorf("%v: a viewer at %s no longer gets %s: %v", s.clock(), at, heard[0], l.signals)
		}
	}
	return names
}

func TestLanguagesThroughRandomFaults(t *testing.T) {
	seeds := []uint64{190, 304, 395} // a viewer joins while a restarted source's ingress holds groups of its last life
	for n := range *languageSeeds {
		seeds = append(seeds, *firstLanguageSeed+n)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := &story{mesh: pair(t), t: t, random: rand.New(rand.NewPCG(seed, 0)), listeners: map[*screen]string{}}
			s.add("fresh")
			for _, at := range storyRelays[:3] {
				s.listeners[s.watch(at, "news", "audio")] = at
			}
			first, apart := s.random.IntN(2), s.random.IntN(3) == 0
			if apart {
				s.cutLink("edge", "in2")
			}
			s.start(first)
			s.pause()
			if s.start(1 - first); apart {
				s.pause()
				s.link("edge", "in2")
			}
			names := s.survey()
			for i := 0; i < 4 && !t.Failed(); i++ {
				s.listen()
				if !s.fault() {
					clear(names)
				}
				for name, language := range s.survey() {
					if was, known := names[name]; known && was != language { // a stock player that reconnects goes by the name alone
						t.Errorf("%v: %s was %s, and is now %s", s.clock(), name, was, language)
					}
					names[name] = language
				}
			}
		})
	}
}
