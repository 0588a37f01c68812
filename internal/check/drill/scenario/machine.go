package scenario

import (
	"cmp"
	"time"
)

// Machine is what each relay runs on in a simulated world.
type Machine struct {
	Cores int `yaml:"cores,omitempty"`
	// Speed is a core's, beside one of the test machines'.
	Speed Share `yaml:"speed,omitempty"`
	// Steal is the most of its cores that a machine goes without. Each draws its share afresh every few seconds.
	Steal Share `yaml:"steal,omitempty"`
	// Slow, if set, puts some relays on hosts that withhold more.
	Slow  *SlowHosts `yaml:"slow,omitempty"`
	Files int        `yaml:"files,omitempty"`
	// Packets is how many pass in a second, each way; 0 is unlimited.
	Packets int `yaml:"packets,omitempty"`
	MTU     int `yaml:"mtu,omitempty"`
	// Tunnel, if set, is a further limit, on both ways together.
	Tunnel *Tunnel `yaml:"tunnel,omitempty"`
	// Links is what the packets and the work of links and sources count for. They don't
	// shrink with the audience, so a scenario that is scaled down must discount them.
	Links Share `yaml:"links,omitempty"`
	// Egress is what the relay is told of its port.
	Egress Rate `yaml:"egress,omitempty"`
}

// SlowHosts withhold from four fifths of Steal to all of it, of a machine's cores and of its Tunnel. Their relays can read that.
type SlowHosts struct {
	Relays []string `yaml:"relays"`
	Steal  Share    `yaml:"steal"`
	// Onset is the time over which it rises from nothing.
	Onset Span `yaml:"onset"`
}

// Tunnel is one thread that carries all of a virtual machine's packets.
type Tunnel struct {
	// Packets is how many small ones it carries in a second.
	Packets int `yaml:"packets"`
	// Backlog is how much of its time the packets that wait to come in may add up to.
	Backlog time.Duration `yaml:"backlog,omitempty"`
	// Queue is that for those that wait to go out. By default they are soon dropped.
	Queue time.Duration `yaml:"queue,omitempty"`
	// Shared puts both ways, and links too, in one queue as long as Backlog. It is beyond the machine, which sees no drops.
	Shared bool `yaml:"shared,omitempty"`
}

// WithDefaults returns m with its unset keys filled in.
func (m Machine) WithDefaults() Machine {
	m.Cores, m.Files, m.MTU = cmp.Or(m.Cores, 2), cmp.Or(m.Files, 20_000), cmp.Or(m.MTU, 1500)
	m.Speed, m.Links = cmp.Or(m.Speed, 1), cmp.Or(m.Links, 1)
	return m
}

// CheckWorld names each key that a simulated world can't follow.
func (s *Scenario) CheckWorld() error {
	c, m := s.checkDrill(), s.Mesh.Machine.WithDefaults()
	c.require(!s.Flat, "flat", "only hitless drill can do this; see docs/drills.md")
	between(c, "mesh.machine.cores", m.Cores, 1, 256)
	c.require(m.Steal < 1, "mesh.machine.steal", "must be under 100%%")
	c.require(m.Slow == nil || m.Slow.Steal < 1, "mesh.machine.slow.steal", "must be under 100%%")
	between(c, "mesh.machine.files", m.Files, 100, 1<<20)
	between(c, "mesh.machine.packets", m.Packets, 0, 1e9)
	if m.Tunnel != nil {
		between(c, "mesh.machine.tunnel.packets", m.Tunnel.Packets, 1, 1e9)
	}
	between(c, "mesh.machine.mtu", m.MTU, 1280, 65535)
	return c.err()
}
