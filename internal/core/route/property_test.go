package route_test

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/hitless/hitless/internal/check/sim/routing"
	"github.com/hitless/hitless/internal/check/sim/simnet"
	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/format/wire"
)

var seeds = flag.Uint64("seeds", 150, "random meshes for each property")

// churn returns a random mesh that has been through random faults, some of which
// last. prepare is called before any time passes.
func churn(seed uint64, prepare func(*routing.Mesh)) *routing.Mesh {
	rng := rand.New(rand.NewPCG(seed, 0))
	n := 2 + rng.IntN(9)
	m := routing.New(simnet.Random(rng, n, rng.IntN(n*n), 60*time.Millisecond), rng)
	m.TickEvery = 50 * time.Millisecond
	prepare(m)
	for i := range 60 {
		h, l := m.Hosts[rng.IntN(n)], m.Links[rng.IntN(len(m.Links))]
		span := m.Between(0, []time.Duration{time.Second, 3 * time.Second, 90 * time.Second}[rng.IntN(3)])
		switch rng.IntN(12) {
		case 0:
			h.Crash()
			m.After(span, h.Start)
		case 1:
			h.PowerOff()
			m.After(span, h.Start)
		case 2:
			h.Pause()
			m.After(span, h.Wake)
		case 3, 4:
			from := l.Hosts[rng.IntN(2)]
			l.Cut(from)
			if rng.IntN(6) > 0 {
				m.After(span, func() { l.Heal(from) })
			}
		case 5:
			l.Reset()
		case 6:
			l.SetCost(rng.Uint32N(4))
		case 7:
			if len(m.Sources) > 0 {
				m.Withdraw(m.Sources[rng.IntN(len(m.Sources))])
			}
		default:
			m.Publish(routing.Source{Host: h, Channel: fmt.Sprint("c", rng.IntN(12)), Name: fmt.Sprint("s", i), Cost: rng.Uint32N(3)})
		}
		m.Run(m.Between(0, []time.Duration{5 * time.Millisecond, 100 * time.Millisecond, time.Second}[rng.IntN(3)]))
	}
	return m
}

// watch does what a relay does: it plans again whatever is reported as changed.
func watch(t *testing.T, m *routing.Mesh) map[*route.Table]map[string][]route.Route {
	plans := map[*route.Table]map[string][]route.Route{}
	m.Around = func(h *simnet.Host, step func()) {
		step()
		table := routing.Table(h)
		if plans[table] == nil {
			plans[table] = map[string][]route.Route{}
		}
		for _, channel := range table.Changed() {
			plans[table][channel] = table.Plan(channel)
			for _, r := range plans[table][channel] {
				if len(slices.Compact(slices.Sorted(slices.Values(r.Hops)))) != len(r.Hops) {
					t.Errorf("%s plans a loop: %v", h.Name, r)
				}
			}
		}
	}
	return plans
}

func TestRoutesAndPlansSettleAfterAnyFaults(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		var plans map[*route.Table]map[string][]route.Route
		m := churn(seed, func(m *routing.Mesh) { plans = watch(t, m) })
		m.Run(95 * time.Second)
		if err := m.Check(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for _, h := range m.Hosts {
			table := routing.Table(h)
			if !table.Ready(m.Now()) || len(table.Conflicts()) > 0 {
				t.Fatalf("seed %d: %s: ready %v, conflicts %v", seed, h.Name, table.Ready(m.Now()), table.Conflicts())
			}
			for _, channel := range table.Channels() {
				if err := checkPlan(m, h, channel, plans[table][channel]); err != nil {
					t.Fatalf("seed %d: %s plans %v: %v", seed, h.Name, plans[table][channel], err)
				}
			}
		}
	}
}

func checkPlan(m *routing.Mesh, h *simnet.Host, channel string, plan []route.Route) error {
	table := routing.Table(h)
	if fresh := table.FreshPlan(channel); !reflect.DeepEqual(plan, fresh) {
		return fmt.Errorf("a change was not reported; it should be %v", fresh)
	}
	routes := table.Routes(channel)
	best := routes[0]
	if !reflect.DeepEqual(plan[0], best) || len(routes) > 1 && len(plan) != len(routes) {
		return fmt.Errorf("the routes are %v", routes)
	}
	if len(best.Hops) > 1 {
		next := routing.Table(m.Host(best.Hops[1])).Routes(channel)
		if !slices.ContainsFunc(next, func(r route.Route) bool { return r.Source == best.Source && slices.Equal(r.Hops, best.Hops[1:]) }) {
			return fmt.Errorf("the next relay goes on differently: %v", next)
		}
	}
	for _, r := range routes[min(1, len(routes)-1):] {
		apart := func(l *simnet.Link) bool {
			for _, end := range l.Hosts {
				if end != h && end.Name != r.Ingress() && slices.Contains(best.Hops, end.Name) {
					return false
				}
			}
			a, b := slices.Index(best.Hops, l.Hosts[0].Name), slices.Index(best.Hops, l.Hosts[1].Name)
			return l.Working() && (a < 0 || b < 0 || a-b != 1 && b-a != 1)
		}
		want := m.Shortest(h, apart)[m.Host(r.Ingress()).Index]
		if want.Hops <= 0 {
			continue
		}
		i := slices.IndexFunc(plan[1:], func(p route.Route) bool { return p.Source == r.Source })
		if i < 0 {
			return fmt.Errorf("%s has a disjoint path", r.Source)
		}
		hops := plan[1+i].Hops
		shares := slices.ContainsFunc(hops[1:len(hops)-1], func(hop string) bool { return slices.Contains(best.Hops, hop) })
		if cost, err := routing.Walk(h, hops); err != nil || shares || cost != want.Cost {
			return fmt.Errorf("the best disjoint path to %s is %+v", r.Source, want)
		}
	}
	return nil
}

func TestASettledMeshIsSilentAndForgetsTheDead(t *testing.T) {
	t.Parallel()
	for seed := range *seeds / 5 {
		m := churn(seed, func(*routing.Mesh) {})
		m.Run(160 * time.Second)
		m.Sent = func(from, to *simnet.Host, _ wire.Message) {
			t.Fatalf("seed %d: %s still sends to %s", seed, from.Name, to.Name)
		}
		m.Run(10 * time.Second)
		for _, h := range m.Hosts {
			table := routing.Table(h)
			top, s := table.Topology(), table.Stats()
			if s.Relays != len(top.Relays) || s.Links != 2*len(top.Links) || s.Flapping != 0 {
				t.Fatalf("seed %d: %s holds %+v for %+v", seed, h.Name, s, top)
			}
		}
	}
}

func TestEqualInputsGiveEqualAdverts(t *testing.T) {
	t.Parallel()
	digest := func(seed uint64) string {
		sum := sha256.New()
		churn(seed, func(m *routing.Mesh) {
			m.Sent = func(from, to *simnet.Host, msg wire.Message) {
				sum.Write(fmt.Append(nil, m.Elapsed(), from.Name, to.Name, msg))
			}
		}).Run(5 * time.Second)
		return string(sum.Sum(nil))
	}
	for seed := range *seeds / 10 {
		if first := digest(seed); digest(seed) != first {
			t.Fatalf("seed %d: two runs differ", seed)
		}
	}
}
