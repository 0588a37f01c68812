package route_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/sim/routing"
	"github.com/hitless/hitless/internal/core/route"
)

func setHealth(m *routing.Mesh, s routing.Source, record string) {
	s.Host.Do(func() { routing.Table(s.Host).SetHealth(m.Now(), s.Channel, s.Name, record) })
}

func (m mesh) expectHealth(relay, want string) {
	m.t.Helper()
	if got := m.at(relay).Health(m.at(relay).Routes("c")[0]).Record; got != want {
		m.t.Fatalf("at %v, %s has %q, not %q", m.Elapsed(), relay, got, want)
	}
}

func TestHealthSpreadsWithoutRouteUpdates(t *testing.T) {
	m := start(t, "e-t-a", "main@a")
	before := m.at("e").Stats().Received
	m.at("e").Changed()
	for _, record := range []string{"well", "well", "ill", ""} {
		setHealth(m.Mesh, m.source("main@a"), record)
		m.Run(200 * time.Millisecond)
		m.expectHealth("e", record)
	}
	m.Run(time.Minute)
	before.Health += 3
	if after := m.at("e").Stats().Received; after != before || len(m.at("e").Changed()) > 0 {
		t.Errorf("received %+v, want %+v", after, before)
	}
}

func TestHealthKeepsItsAgeAcrossLinks(t *testing.T) {
	m := start(t, "x-e-t-a", "main@a")
	setHealth(m.Mesh, m.source("main@a"), "well")
	m.Run(time.Second)
	m.expectHealth("x", "well")
	made := func(relay string) time.Time { return m.at(relay).Health(m.at(relay).Routes("c")[0]).Made }
	if late := made("x").Sub(made("a")); late < 0 || late > 50*time.Millisecond {
		t.Errorf("three links have made the record %v younger", late)
	}
}

func TestAnIngressWithManySourcesSendsTheirHealthInParts(t *testing.T) {
	m := start(t, "e-a", "main@a")
	m.Host("e").Crash()
	record := strings.Repeat("x", route.MaxHealth)
	for i := range 1100 { // more than fit
		setHealth(m.Mesh, routing.Source{Host: m.Host("a"), Channel: fmt.Sprint(i), Name: "s"}, record)
	}
	m.Host("e").Start()
	m.Run(5 * time.Second)
	if got, refused := m.at("e").Stats().Received.Health, m.at("a").Stats().Refused; got < 1000 || refused == 0 || got+refused != 1100 {
		t.Errorf("%d came, and %d were refused", got, refused)
	}
}

// After any faults, a relay has each source's latest record.
func TestHealthIsNeverOutOfDate(t *testing.T) {
	for seed := range *seeds {
		rng, changing := rand.New(rand.NewPCG(seed, 1)), true
		m := churn(seed, func(m *routing.Mesh) {
			var change func()
			change = func() {
				if len(m.Sources) > 0 && changing {
					setHealth(m, m.Sources[rng.IntN(len(m.Sources))], fmt.Sprint(rng.IntN(1000)))
				}
				m.After(time.Duration(rng.IntN(60))*time.Millisecond, change)
			}
			change()
		})
		changing = false
		m.Run(100 * time.Second)
		for _, h := range m.Hosts {
			table := routing.Table(h)
			for _, channel := range table.Channels() {
				for _, r := range table.Routes(channel) {
					got, want := table.Health(r).Record, routing.Table(m.Host(r.Ingress())).Health(r).Record
					if got != want {
						t.Fatalf("seed %d: %s has %q for %+v, not %q", seed, h.Name, got, r, want)
					}
				}
			}
		}
		if m.Err != nil {
			t.Fatalf("seed %d: %v", seed, m.Err)
		}
	}
}

func TestWhatVanishedIsListedForAnHourOrUntilItReturns(t *testing.T) {
	m := start(t, "e-a e-b", "main@a")
	m.TickEvery = time.Second / 2
	expect := func(channels, relays []string) {
		t.Helper()
		if c, r := m.at("e").LostChannels(), m.at("e").Topology().Lost; !slices.Equal(c, channels) || !slices.Equal(r, relays) {
			t.Fatalf("at %v: lost channels %q and relays %q", m.Elapsed(), c, r)
		}
	}
	m.Host("b").Do(func() { m.at("b").SetDraining(m.Now()) })
	m.Run(time.Second)
	m.Host("b").Crash()
	m.Host("a").Crash()
	for _, wait := range []time.Duration{2 * time.Second, 5 * time.Minute} {
		m.Run(wait)
		expect([]string{"c"}, []string{"a"})
	}
	m.Host("a").Start()
	m.Run(10 * time.Second)
	expect(nil, nil)
	if failures := m.at("e").Topology().Failures; failures[route.Part{A: "a"}].IsZero() || failures[route.Part{A: "a", B: "e"}].IsZero() {
		t.Errorf("the failures are %v", failures)
	}
	m.Host("a").Crash()
	m.Run(time.Hour + time.Minute)
	expect(nil, nil)
}
