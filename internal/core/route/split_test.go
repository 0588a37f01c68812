package route_test

import (
	"testing"
	"time"
)

func TestOnlyRelaysThatGoTogetherSplitTheMesh(t *testing.T) {
	for name, c := range map[string]struct {
		crash []string
		apart time.Duration
		split bool
	}{
		"one":                      {crash: []string{"c"}},
		"two with no link between": {crash: []string{"b", "d"}},
		"two, one after the other": {crash: []string{"b", "c"}, apart: 10 * time.Second},
		"two that were linked":     {crash: []string{"b", "c"}, split: true},
	} {
		m := start(t, "a-b a-c a-d b-c")
		for _, relay := range c.crash {
			m.Host(relay).Crash()
			m.Run(c.apart)
		}
		if m.Run(2 * time.Second); m.at("a").Split() {
			t.Errorf("%s: split at once", name)
		}
		if m.Run(2 * time.Minute); m.at("a").Split() != c.split {
			t.Errorf("%s: split is %v", name, !c.split)
		}
		m.Host(c.crash[0]).Start()
		if m.Run(10 * time.Second); m.at("a").Split() {
			t.Errorf("%s: split, though one is back", name)
		}
	}
}

func TestARelayThatStartsDuringASplitKnowsOfIt(t *testing.T) {
	for name, meshFile := range map[string][]string{"from its mesh file": {"a", "b", "c", "d"}, "from a witness": nil} {
		m := start(t, "a-b b-c c-d")
		for _, relay := range []string{"a", "c", "d"} {
			m.Host(relay).Crash()
		}
		m.Run(10 * time.Second)
		m.Host("a").Start()
		m.at("a").Expect(m.Now(), meshFile)
		if m.Run(10 * time.Second); !m.at("a").Split() {
			t.Errorf("%s: not split", name)
		}
		m.at("a").Expect(m.Now(), []string{"a", "b"})
		if m.at("a").Split() {
			t.Errorf("%s: split from relays that the mesh file has dropped", name)
		}
	}
}
