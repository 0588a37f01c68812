// Package routing runs route tables alone on a simulated network, which lets it
// reach hundreds of relays, and checks routes against plain shortest paths.
package routing

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/check/sim/simnet"
	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/format/wire"
)

// Source is a source as its operator configured it.
type Source struct {
	Host          *simnet.Host
	Channel, Name string
	Cost          uint32
	Process       uint64 // see route.Table.Identify
}

// Mesh is a network with a route table on each host.
type Mesh struct {
	*simnet.Net
	// Sources are those that publish whenever their host runs.
	Sources []Source
	// Err is the first advert that a table refused.
	Err error
}

type node struct{ *route.Table }

func (node) LinkQuiet(time.Time, string, bool) {}

func (n node) Receive(now time.Time, peer string, m wire.Message) error {
	return n.Table.Receive(now, peer, m.(wire.Advert).Data)
}

// New returns a mesh whose hosts have just started.
func New(top simnet.Topology, rng *rand.Rand) *Mesh {
	m := &Mesh{Net: simnet.New(top, rng)}
	m.Refused = func(h *simnet.Host, peer string, err error) {
		if m.Err == nil {
			m.Err = fmt.Errorf("%s from %s: %w", h.Name, peer, err)
		}
	}
	m.Boot = func(h *simnet.Host) simnet.Node {
		t := route.New(route.Config{
			Name: h.Name, Incarnation: rng.Uint64(), Send: func(peer string, a wire.Advert) { h.Send(peer, a) },
		})
		for _, s := range m.Sources {
			if s.Host == h {
				m.publish(t, s)
			}
		}
		return node{t}
	}
	for _, h := range m.Hosts {
		h.Start()
	}
	return m
}

// Table returns a running host's table.
func Table(h *simnet.Host) *route.Table { return h.Node.(node).Table }

// Publish connects a source.
func (m *Mesh) Publish(s Source) {
	m.Sources = append(m.Sources, s)
	s.Host.Do(func() { m.publish(Table(s.Host), s) })
}

func (m *Mesh) publish(t *route.Table, s Source) {
	t.Identify(s.Channel, s.Name, s.Process)
	if err := t.Publish(m.Now(), s.Channel, s.Name, s.Cost); err != nil && m.Err == nil {
		m.Err = err
	}
}

// Withdraw disconnects a source.
func (m *Mesh) Withdraw(s Source) {
	m.Sources = slices.DeleteFunc(m.Sources, func(o Source) bool { return o == s })
	s.Host.Do(func() { Table(s.Host).Withdraw(m.Now(), s.Channel, s.Name) })
}

// Check returns an error unless every working host has exactly the right routes.
func (m *Mesh) Check() error {
	for _, h := range m.Hosts {
		if h.Working() {
			if err := m.CheckHost(h); err != nil {
				return err
			}
		}
	}
	return m.Err
}

// CheckHost is Check for one host.
func (m *Mesh) CheckHost(h *simnet.Host) error {
	t := Table(h)
	var all []route.Route
	for _, channel := range t.Channels() {
		all = append(all, t.Routes(channel)...)
	}
	return Check(m.Net, h, all, m.Sources)
}
