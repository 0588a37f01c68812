package world

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"time"

	"github.com/hitless/hitless/internal/check/drill/load"
	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/scenario"
	"github.com/hitless/hitless/internal/check/localmesh"
	"github.com/hitless/hitless/internal/check/world/network"
)

// routerQueue is how much the bottleneck of a link or of a viewer's line buffers before it drops.
const routerQueue = 100 * time.Millisecond

// machines is a drill.Machines. Every relay, viewer and life of a source has a host to itself. Only the relays' have limits.
type machines struct {
	plan       *plan.Plan
	kind       scenario.Machine
	newThreads func() Threads
	net        *network.Network
	lastAddr   netip.Addr

	loopback *network.Host
	relays   []*server
	sources  map[[2]int]*network.Host // by source and life
	ways     map[plan.Way]*network.Line

	logs    logs
	clients *slog.Logger
}

func newMachines(ctx context.Context, p *plan.Plan, newThreads func() Threads, logClients bool) *machines {
	m := &machines{
		plan: p, kind: p.Mesh.Machine.WithDefaults(), newThreads: newThreads, net: network.New(ctx, p.Seed), lastAddr: netip.MustParseAddr("10.0.0.0"),
		sources: map[[2]int]*network.Host{}, ways: map[plan.Way]*network.Line{}, logs: logs{}, clients: slog.New(slog.DiscardHandler),
	}
	if logClients {
		m.clients = slog.New(slog.NewTextHandler(m.logs.of("clients.log"), &slog.HandlerOptions{Level: slog.LevelDebug}))
	}
	m.loopback = m.net.Add(netip.MustParseAddr("127.0.0.1"))
	m.loopback.MTU = 1 << 30
	for range p.Relays {
		m.relays = append(m.relays, m.addServer())
	}
	for i, l := range p.Links {
		from, to := m.relays[l.From].Host, m.relays[l.To].Host
		from.LineTo[to], to.LineTo[from] = new(network.Line), new(network.Line)
		m.ways[plan.Way{Link: i}], m.ways[plan.Way{Link: i, Reverse: true}] = from.LineTo[to], to.LineTo[from]
		m.tune(i, 0, 0)
	}
	return m
}

func (m *machines) addHost() *network.Host {
	m.lastAddr = m.lastAddr.Next()
	h := m.net.Add(m.lastAddr)
	h.MTU, h.Weight = m.kind.MTU, float64(m.kind.Links)
	return h
}

func (m *machines) addresses() (hosts []string) {
	for _, s := range m.relays {
		hosts = append(hosts, netip.AddrPortFrom(s.Addr, relayPort).String())
	}
	return hosts
}

func (m *machines) home(h *network.Host, who ...any) load.Home {
	return load.Home{Dial: h.Dial, ListenPacket: func() (net.PacketConn, error) { return h.ListenPacket(0) }, Logger: m.clients.With(who...)}
}

// Viewer implements load.Network.
func (m *machines) Viewer(v *plan.Viewer) load.Home {
	h := m.addHost()
	h.Home, h.Weight, h.NoUDP, h.NAT = true, 1, v.Audience.NoUDP, v.Audience.NAT
	if l := v.Audience.Line; l != nil {
		way := network.Line{Delay: l.RTT / 2, Jitter: l.Jitter / 2, Loss: float64(l.Loss), Queue: routerQueue}
		h.Up, h.Down = new(way), new(way)
		h.Down.Bits = float64(l.Rate)
	}
	return m.home(h, "viewer", v.ID)
}

func (m *machines) sourceHost(s *plan.Source, life int) *network.Host {
	key := [2]int{s.Index, life}
	if m.sources[key] == nil {
		m.sources[key] = m.addHost()
	}
	return m.sources[key]
}

// Source implements load.Network.
func (m *machines) Source(s *plan.Source, life int) load.Home {
	return m.home(m.sourceHost(s, life), "publisher", s.Channel.Path+"/"+s.Name)
}

// StartSource implements drill.Machines.
func (m *machines) StartSource(s *plan.Source, life int, run func(context.Context) error) localmesh.Child {
	log := m.logs.of(fmt.Sprintf("source-%d.log", s.Index))
	return startProcess(m.newThreads(), m.sourceHost(s, life), log, func(ctx context.Context, _ *process) error { return run(ctx) })
}

// tune gives both ways of a link its settings, with another rate unless that is 0, and a further delay.
func (m *machines) tune(link int, rate scenario.Rate, by time.Duration) {
	l := m.plan.Links[link].Line
	if m.plan.Mesh.Direct {
		l = scenario.Line{}
	}
	for _, reverse := range []bool{false, true} {
		w := m.ways[plan.Way{Link: link, Reverse: reverse}]
		w.Bits, w.Queue = float64(cmp.Or(rate, l.Rate)), routerQueue
		w.Delay, w.Jitter, w.Loss = l.RTT/2+by, l.Jitter/2, float64(l.Loss)
	}
}

// Strike implements drill.Machines.
func (m *machines) Strike(f *plan.Fault, undo bool) {
	for _, r := range f.Relays {
		if f.Do == scenario.PowerOff && !undo && !f.Outside {
			m.relays[r].SetPower(false) // until StartRelay
		}
	}
	cuts := 1
	if undo {
		cuts = -1
	}
	for _, way := range f.Links {
		switch l := m.plan.Links[way.Link]; {
		case f.Do == scenario.Reset && undo:
		case f.Do == scenario.Reset:
			m.relays[l.From].Reset(m.relays[l.To].Host)
		case f.Do == scenario.Slow && undo:
			m.tune(way.Link, 0, 0)
		case f.Do == scenario.Slow:
			m.tune(way.Link, f.Rate, f.By)
		case f.Do == scenario.CutOneWay:
			m.ways[way].Cuts += cuts
		default:
			m.ways[way].Cuts += cuts
			m.ways[plan.Way{Link: way.Link, Reverse: !way.Reverse}].Cuts += cuts
		}
	}
}

// Carried implements drill.Machines.
func (m *machines) Carried(way plan.Way) int64 { return m.ways[way].Payload }
