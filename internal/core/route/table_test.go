package route_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/sim/routing"
	"github.com/hitless/hitless/internal/check/sim/simnet"
	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/format/wire"
)

// mesh is a small mesh whose sources all publish channel "c".
type mesh struct {
	*routing.Mesh
	t *testing.T
}

// start links the relays, connects sources given as "name@relay", and settles.
func start(t *testing.T, links string, sources ...string) mesh {
	t.Helper()
	top, err := simnet.Parse(links, 10*time.Millisecond)
	if err != nil {
		t.Fatal(err)
	}
	m := mesh{routing.New(top, rand.New(rand.NewPCG(1, 1))), t}
	for _, s := range sources {
		m.Publish(m.source(s))
	}
	m.Run(2 * time.Second)
	t.Cleanup(func() {
		if m.Err != nil {
			t.Error(m.Err)
		}
	})
	return m
}

func (m mesh) source(s string) routing.Source {
	name, relay, _ := strings.Cut(s, "@")
	return routing.Source{Host: m.Host(relay), Channel: "c", Name: name}
}

func (m mesh) at(relay string) *route.Table { return routing.Table(m.Host(relay)) }

// expect compares routes with their description; "?" marks an unstable source.
func (m mesh) expect(got []route.Route, want ...string) {
	m.t.Helper()
	var have []string
	for _, r := range got {
		have = append(have, r.Source+map[bool]string{true: "?"}[r.Unstable]+" "+strings.Join(r.Hops, "-"))
	}
	if !slices.Equal(have, want) {
		m.t.Fatalf("at %v: got %q, want %q", m.Elapsed(), have, want)
	}
}

func TestTheStandbyAvoidsTheActivePath(t *testing.T) {
	m := start(t, "e-t-a t-b:2 e-u:5-b", "main@a", "spare@b")
	m.expect(m.at("e").Routes("c"), "main e-t-a", "spare e-t-b")
	m.expect(m.at("e").Plan("c"), "main e-t-a", "spare e-u-b")
}

func TestALoneSourceGetsASecondPathIfThereIsOne(t *testing.T) {
	m := start(t, "x-e-t-a e-u:5-a", "main@a")
	m.expect(m.at("e").Plan("c"), "main e-t-a", "main e-u-a")
	m.expect(m.at("x").Plan("c"), "main x-e-t-a", "main x-e-u-a")
	m.expect(m.at("a").Plan("c"), "main a")
	m.Host("u").Crash()
	m.Run(time.Second)
	m.expect(m.at("e").Plan("c"), "main e-t-a")
}

func TestDetoursGoThroughEveryPathAndThenStop(t *testing.T) {
	m := start(t, "e-a e-t-a e-u:2-t", "main@a")
	tried := m.at("e").Routes("c")
	for len(tried) < 10 {
		r, ok := m.at("e").Detour(tried[0], tried)
		if !ok {
			break
		}
		tried = append(tried, r)
	}
	m.expect(tried, "main e-a", "main e-t-a", "main e-u-t-a")
	m.Withdraw(m.source("main@a"))
	m.Run(time.Second)
	if r, ok := m.at("e").Detour(tried[0], nil); ok {
		t.Errorf("a detour to a source that is gone: %v", r)
	}
}

func TestADrainingRelayIsUsedOnlyIfNeedBe(t *testing.T) {
	m := start(t, "e-t-a e-u:9-a", "near@t", "main@a")
	m.Host("t").Do(func() { m.at("t").SetDraining(m.Now()) })
	m.Run(100 * time.Millisecond)
	m.expect(m.at("e").Plan("c"), "main e-u-a", "near e-t")
	m.Host("u").Crash()
	m.Run(100 * time.Millisecond)
	m.expect(m.at("e").Routes("c"), "near e-t", "main e-t-a")
}

func TestAOneWayLinkIsNotUsed(t *testing.T) {
	m := start(t, "e-t-a t-u-a", "main@a")
	m.Host("t").LinkTo("a").Cut(m.Host("t"))
	m.Run(simnet.DownAfter + 100*time.Millisecond)
	m.expect(m.at("e").Routes("c"), "main e-t-u-a")
}

func TestARestartedIngressDoesNotReviveItsOldSources(t *testing.T) {
	m := start(t, "e-t-a e-u-a", "old@a")
	m.Host("a").PowerOff()
	m.Withdraw(m.source("old@a"))
	m.Host("a").Start()
	m.Publish(m.source("new@a"))
	m.Run(2 * time.Second)
	m.check()
}

func TestARelayIsReadyOnlyOnceItHasEveryRoute(t *testing.T) {
	m := start(t, "e-t-u-v-a", "main@a")
	e := m.Host("e")
	e.Crash()
	e.Start()
	for !e.Linked("t") || !m.at("e").Ready(m.Now()) {
		if m.Run(time.Millisecond); m.Elapsed() > 5*time.Second {
			t.Fatal("never ready")
		}
	}
	m.expect(m.at("e").Routes("c"), "main e-t-u-v-a")
}

func TestTwoRelaysWithOneNameAreReportedAndBothWork(t *testing.T) {
	m := start(t, "e-x-t e-u:5-t", "first@x")
	twin := m.AddHost("x")
	m.AddLink(m.Host("t"), m.AddHost("v"), 1, time.Millisecond)
	m.AddLink(m.Host("v"), twin, 1, time.Millisecond)
	m.Host("v").Start()
	twin.Start()
	m.Publish(routing.Source{Host: twin, Channel: "c", Name: "second"})
	m.Run(5 * time.Second)
	m.expect(m.at("e").Routes("c"), "first e-x", "second e-u-t-v-x")
	m.expect(m.at("x").Routes("c"), "first x")
	for _, h := range m.Hosts {
		if got := routing.Table(h).Conflicts(); !slices.Equal(got, []string{"x"}) {
			t.Errorf("%s reports %q", h.Name, got)
		}
	}
	sent := m.at("x").Stats().Sent
	if m.Run(time.Minute); m.at("x").Stats().Sent != sent {
		t.Error("the two go on fighting")
	}
	twin.Crash()
	if m.Run(time.Second); len(m.at("e").Conflicts()) > 0 {
		t.Error("the conflict outlives the relay")
	}
}

func TestACostlyPathIsTakenIfTheCheapOneHasTooManyHops(t *testing.T) {
	chain := "e"
	for i := range wire.MaxHops {
		chain += fmt.Sprint("-r", i)
	}
	m := start(t, chain+"-a e-a:1000", "main@a")
	m.expect(m.at("e").Routes("c"), "main e-a")
}

func TestChannelsSpreadOverEqualPaths(t *testing.T) {
	m := start(t, "e-t-a e-u-a")
	const channels = 2000 // a snapshot of several parts
	for i := range channels {
		m.Publish(routing.Source{Host: m.Host("a"), Channel: fmt.Sprint("news/", i), Name: "main"})
	}
	m.Host("e").Crash()
	m.Host("e").Start()
	m.Run(2 * time.Second)
	via := map[string]int{}
	for _, channel := range m.at("e").Channels() {
		via[m.at("e").Plan(channel)[0].Hops[1]]++
	}
	if via["t"]+via["u"] != channels || min(via["t"], via["u"]) < channels*45/100 {
		t.Errorf("channels by first hop: %v", via)
	}
}

func TestADeathIsReportedAtOnceForThePlansThatItBreaksAndNoOthers(t *testing.T) {
	m := start(t, "e-t-a e-u:3-a e-b", "main@a")
	m.Publish(routing.Source{Host: m.Host("b"), Channel: "other", Name: "main"})
	m.Run(time.Second)
	e := m.at("e")
	for _, channel := range e.Changed() {
		e.Plan(channel)
	}
	e.LinkDown(m.Now(), "t")
	if got := e.Changed(); !slices.Equal(got, []string{"c"}) {
		t.Errorf("changed: %q", got)
	}
}

func TestInAFullMeshOnlyTheOriginSendsItsNews(t *testing.T) {
	const n = 12
	m := mesh{routing.New(simnet.Full(n, 10*time.Millisecond), rand.New(rand.NewPCG(1, 1))), t}
	m.Run(3 * time.Second)
	m.Sent = func(from, to *simnet.Host, _ wire.Message) {
		if from.Name != "r0" {
			t.Errorf("%s passes it on to %s", from.Name, to.Name)
		}
	}
	m.at("r0").SetDraining(m.Now())
	m.Publish(m.source("main@r0"))
	m.Run(time.Second)
	m.expect(m.at("r7").Routes("c"), "main r7-r0")
}
