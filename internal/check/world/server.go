package world

import (
	"context"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"github.com/hitless/hitless/internal/check/drill/scenario"
	"github.com/hitless/hitless/internal/check/localmesh"
	"github.com/hitless/hitless/internal/check/world/network"
	"github.com/hitless/hitless/internal/daemon"
	"github.com/hitless/hitless/internal/daemon/config"
	"github.com/hitless/hitless/internal/relay"
)

// prices is the CPU time of each kind of work on a test machine's core, with all of the relay's own that goes with it.
// journal/world.md has what they were fitted to.
var prices = [...]time.Duration{
	network.TCPRead: 15 * time.Microsecond, network.TCPWrite: 35 * time.Microsecond, network.TCPByte: 1,
	network.UDPRead: 25 * time.Microsecond, network.UDPWrite: 80 * time.Microsecond, network.UDPByte: 3,
	network.TCPAccept: 50 * time.Microsecond, network.TLSHandshake: 700 * time.Microsecond, network.QUICHandshake: 400 * time.Microsecond,
}

const (
	relayPort = 4443
	// portQueue is how much a port or a network card buffers before it drops.
	portQueue = 20 * time.Millisecond
)

// server is the machine of a relay, through all its lives.
type server struct {
	*network.Host
	scenario.Machine
	spent      time.Duration
	stolen     float64                       // share of the cores
	lastStolen float64                       // on a slow host, in the second before
	readSteal  func() (ratio, share float64) // for relay.Machine.Stolen
}

func (m *machines) addServer() *server {
	s := &server{Host: m.addHost(), Machine: m.kind}
	s.MaxFiles = s.Machine.Files
	card := network.Line{Packets: float64(s.Packets), Burst: 2 * time.Millisecond, Queue: portQueue}
	s.Out, s.In, s.LineTo = new(card), new(card), map[*network.Host]*network.Line{}
	if t := s.Machine.Tunnel; t != nil {
		s.Host.Tunnel = &network.Tunnel{Packets: float64(t.Packets), Shared: t.Shared, Out: network.TunnelQueue{Limit: max(t.Queue, portQueue)}, In: network.TunnelQueue{Limit: max(t.Backlog, portQueue)}}
	}
	if port := m.plan.Mesh.Port; port > 0 {
		s.Port = &network.Line{Bits: float64(port), Burst: max(4*time.Millisecond, port.Time(128<<10))}
		s.Port.Queue = portQueue + s.Port.Burst // as a drill's token bucket has it
	}
	random := rand.New(rand.NewPCG(m.plan.Seed, uint64(len(m.relays))))
	if s.Slow != nil && slices.ContainsFunc(s.Slow.Relays, func(name string) bool { return m.plan.RelayIndex(name) == len(m.relays) }) {
		s.readSteal = func() (ratio, share float64) {
			share = (s.stolen + s.lastStolen) / 2
			return share / (1 - share), share
		}
		go s.slowDown(random, time.Now().Add(leadTime))
	} else {
		go s.shareHost(random)
	}
	return s
}

// shareHost has the machine go without some of its cores: usually few, and now and then nearly Steal.
func (s *server) shareHost(random *rand.Rand) {
	for s.Steal > 0 {
		s.stolen = float64(s.Steal) * math.Pow(random.Float64(), 2)
		time.Sleep(scenario.Span{Min: time.Second / 2, Max: 4 * time.Second}.Draw(random))
	}
}

// slowDown follows Slow, in a scenario that begins at start.
func (s *server) slowDown(random *rand.Rand, start time.Time) {
	for onset := s.Slow.Onset; ; time.Sleep(time.Second) {
		risen := min(max((time.Since(start)-onset.Min).Seconds()/max(onset.Max-onset.Min, 1).Seconds(), 0), 1)
		s.lastStolen, s.stolen = s.stolen, risen*float64(s.Slow.Steal)*(1-random.Float64()/5)
		if t := s.Host.Tunnel; t != nil {
			t.Packets = float64(s.Machine.Tunnel.Packets) * (1 - s.stolen)
		}
	}
}

// StartRelay implements drill.Machines. A twin gets a machine of its own.
func (m *machines) StartRelay(name string, args []string) (localmesh.Child, error) {
	flags := pflag.NewFlagSet(name, pflag.ContinueOnError)
	input := config.NewInput(flags, func(string) string { return "" })
	if err := flags.Parse(args); err != nil {
		return nil, err
	}
	var s *server
	if i := m.plan.RelayIndex(name); i >= 0 {
		s = m.relays[i]
	} else {
		s = m.addServer()
	}
	s.SetPower(true)
	var transmitted func() (bytes, dropped, packets uint64)
	if t := s.Host.Tunnel; t != nil {
		transmitted = func() (_, _, _ uint64) { return uint64(t.Sent), t.Drops, uint64(t.Counted) }
	}
	return startProcess(m.newThreads(), s.Host, m.logs.of(name+".log"), func(ctx context.Context, p *process) error {
		began := s.spent
		s.OnWork = func(what network.Work, times float64) {
			cost := time.Duration(times * float64(prices[what]) / float64(s.Speed))
			s.spent += cost
			p.occupy(time.Duration(float64(cost) / float64(s.Cores) / (1 - s.stolen)))
		}
		return daemon.Run(ctx, &relay.Machine{
			Cores: s.Cores, Memory: int64(s.Cores) * 4 << 30, Files: func() int { return s.MaxFiles },
			CPU: func() time.Duration { return s.spent - began }, Runnable: p.threads.Waiting, Stolen: s.readSteal, Transmitted: transmitted,
			Bind: s.bind, Dial: s.Dial, Listen: func(_, addr string) (l net.Listener, err error) {
				l, err = m.listenForAdmin(addr)
				p.admin = l
				return l, err
			},
		}, input, "simulated", p.log)
	}), nil
}

func (s *server) bind(string) (net.Listener, []net.PacketConn, error) {
	tcp, err := s.Listen(relayPort)
	if err != nil {
		return nil, nil, err
	}
	udp, err := s.ListenPacket(relayPort)
	return tcp, []net.PacketConn{udp}, err
}

// The admin ports are all on a host apart, since the size of a page of metrics differs from run to run.

func (m *machines) listenForAdmin(addr string) (net.Listener, error) {
	if at := netip.MustParseAddrPort(addr); at.Port() != 0 {
		return m.loopback.Listen(at.Port())
	}
	return m.addHost().Listen(0) // nobody will ask
}

// Admin implements drill.Machines.
func (m *machines) Admin() *http.Client {
	return &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{DialContext: m.loopback.Dial, DisableKeepAlives: true, DisableCompression: true}}
}
