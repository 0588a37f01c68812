package route_test

import (
	"testing"
	"time"
)

func TestAnyRelayThatIsMissingSplitsTheMesh(t *testing.T) {
	for name, crash := range map[string][]string{"one": {"c"}, "two with no link between": {"b", "d"}, "two that were linked": {"b", "c"}} {
		m := start(t, "a-b a-c a-d b-c")
		for _, relay := range crash {
			m.Host(relay).Crash()
		}
		if m.Run(2 * time.Second); m.at("a").Split() || m.at("a").MissingSince().IsZero() {
			t.Errorf("%s: split at once, or nobody is missing", name)
		}
		for _, relay := range crash {
			if m.Run(2 * time.Minute); !m.at("a").Split() {
				t.Errorf("%s: not split, though %s is away", name, relay)
			}
			m.Host(relay).Start()
		}
		if m.Run(10 * time.Second); m.at("a").Split() {
			t.Errorf("%s: split, though all are back", name)
		}
	}
}

func TestARelayThatDrainedIsMissingNowhereUntilItHasBeenBack(t *testing.T) {
	for _, meshFile := range [][]string{nil, {"a", "b", "c", "d"}} {
		m := start(t, "a-b a-c a-d")
		expect := func(missing bool) {
			t.Helper()
			for _, relay := range []string{"a", "b", "c"} {
				m.at(relay).Expect(m.Now(), meshFile)
			}
			m.Run(10 * time.Second)
			for _, relay := range []string{"a", "b", "c"} {
				if m.at(relay).Split() != missing {
					t.Errorf("at %v, with the mesh file %v, %s's split is %v", m.Elapsed(), meshFile, relay, !missing)
				}
			}
		}
		// c sees none of what happens, and b restarts afterwards.
		behindTheirBacks := func(steps ...func()) {
			m.Host("c").Pause()
			for _, step := range append(steps, m.Host("d").Crash, m.Host("b").Crash, m.Host("b").Start, m.Host("c").Wake) {
				m.Run(3 * time.Second)
				step()
			}
		}
		expect(false)
		behindTheirBacks(func() { m.at("d").SetDraining(m.Now()) })
		expect(false)
		behindTheirBacks(m.Host("d").Start)
		expect(true)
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

func TestARelayThatTheMeshFileDoesNotNameIsNotMissed(t *testing.T) {
	m := start(t, "a-b a-pooled b-pooled")
	m.at("a").Expect(m.Now(), []string{"a", "b"})
	m.Host("pooled").Crash()
	m.Run(10 * time.Second)
	if a := m.at("a"); a.CutOff() || !a.Whole() || !a.AwaySince().IsZero() {
		t.Errorf("cut off is %v, whole is %v, and somebody is away since %v", a.CutOff(), a.Whole(), a.AwaySince())
	}
}
