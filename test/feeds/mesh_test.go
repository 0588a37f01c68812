// Package feeds plays unsteady feeds to a pair of publishers in virtual time, and judges what a viewer gets.
// The publishers, the relays and the viewer are the real ones, on a simulated network.
package feeds

import (
	"context"
	"flag"
	"log/slog"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/check/world/network"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/pattern"
	"github.com/hitless/hitless/internal/relay"
	"github.com/hitless/hitless/internal/session/link"
)

const (
	s, ms     = time.Second, time.Millisecond
	relayPort = 4443
	linkTime  = 5 * s
)

var showLogs = flag.Bool("logs", false, "show the logs of the publishers and the relays, and each group that the viewer gets")

// station is one channel. Each of its two receivers has a relay, and the viewer has a third, which no fault touches.
type station struct {
	t        *testing.T
	start    time.Time
	net      *network.Network
	lastAddr netip.Addr
	sites    []*site

	encoder      *encoder // that both receivers have at first
	main, backup *receiver
	viewer       *viewer
}

// site is a relay's machine.
type site struct {
	st     *station
	name   string
	host   *network.Host
	relay  *relay.Relay
	client *network.Host // the latest
	spare  *site         // that its next clients go to if it fails
}

// onAir runs a story, which begins when a feed whose first timestamp is given has played to both receivers for 10 s.
func onAir(t *testing.T, f format, first time.Duration, story func(*station)) {
	t.Helper()
	fromTheStart(t, f, first, func(st *station) {
		st.play(10 * s)
		story(st)
	})
}

// fromTheStart runs a story that begins before the feed does.
func fromTheStart(t *testing.T, f format, first time.Duration, story func(*station)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(context.Background())
		st := &station{t: t, net: network.New(ctx, 1), lastAddr: netip.MustParseAddr("10.0.0.0")}
		defer func() {
			for _, site := range st.sites {
				site.kill()
			}
			time.Sleep(time.Minute) // for the connections to end
			stop()
		}()
		time.Sleep(time.Minute - linkTime) // so that the seconds in the logs are those of the story
		for _, name := range []string{"a", "b", "edge"} {
			st.addSite(name)
		}
		time.Sleep(linkTime)
		st.start = time.Now()
		st.encoder = st.newEncoder(f, first)
		st.main, st.backup = st.newReceiver("main", 0, st.sites[0]), st.newReceiver("backup", 100, st.sites[1])
		defer st.main.kill()
		defer st.backup.kill()
		st.viewer = st.newViewer(st.sites[2])
		defer st.viewer.watcher.Close()
		story(st)
		defer st.viewer.watcher.Close() // the story may have brought another
		st.play(12 * s)
		st.viewer.judge()
	})
}

func (st *station) now() time.Duration { return time.Since(st.start) }

// play lets some time pass.
func (st *station) play(d time.Duration) {
	for end := st.now() + d; st.now() < end; time.Sleep(20 * ms) {
		for _, r := range []*receiver{st.main, st.backup} {
			r.encoder.encode()
			r.receive()
		}
	}
}

func (st *station) must(err error) {
	if st.t.Helper(); err != nil {
		st.t.Fatalf("at %v: %v", st.now(), err)
	}
}

func (st *station) log(who string) *slog.Logger {
	if !*showLogs {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(st.t.Output(), nil)).With("who", who)
}

func (st *station) addHost() *network.Host {
	st.lastAddr = st.lastAddr.Next()
	return st.net.Add(st.lastAddr)
}

func (st *station) addSite(name string) {
	added := &site{st: st, name: name, host: st.addHost()}
	st.net.Change(func() {
		added.host.LineTo = map[*network.Host]*network.Line{}
		for _, other := range st.sites {
			added.host.LineTo[other.host], other.host.LineTo[added.host] = &network.Line{Delay: 10 * ms}, &network.Line{Delay: 10 * ms}
		}
	})
	st.sites = append(st.sites, added)
	added.start()
}

// state puts what the encoders are in every relay's line-up. Sources that start afterwards hear of it at once.
func (st *station) state(encoders media.Encoders) { st.list(lineup.Entry{Encoders: encoders}) }

// list gives the channel an entry in every relay's line-up.
func (st *station) list(entry lineup.Entry) {
	all, err := pattern.Parse("**")
	st.must(err)
	for _, site := range st.sites {
		site.relay.SetLineup(lineup.New(lineup.Unstated, lineup.Rule{Match: all, Entry: entry}))
	}
}

func (m *site) address() string { return netip.AddrPortFrom(m.host.Addr, relayPort).String() }

func (m *site) start() {
	cfg := relay.Config{Name: m.name, Listen: m.address(), Dev: true, Auth: auth.Dev(m.name), Log: m.st.log(m.name), Machine: &relay.Machine{
		Cores: 1, Memory: 4 << 30, Files: func() int { return 1 << 14 }, Dial: m.host.Dial,
		CPU: func() time.Duration { return 0 }, Runnable: func() int { return 0 },
		Bind: func(string) (net.Listener, []net.PacketConn, error) {
			tcp, err := m.host.Listen(relayPort)
			m.st.must(err)
			udp, err := m.host.ListenPacket(relayPort)
			return tcp, []net.PacketConn{udp}, err
		},
	}}
	cfg.OnSwitch = func(sw status.Switch) { cfg.Log.Info("switch", "what", sw) }
	for _, other := range m.st.sites {
		if other != m {
			cfg.Peers = append(cfg.Peers, link.Peer{Addr: other.address(), Cost: 1})
		}
	}
	var err error
	m.relay, err = relay.Start(cfg)
	m.st.must(err)
}

func (m *site) kill() {
	if m.relay != nil {
		m.host.Exit()
		_ = m.relay.Close()
		m.relay = nil
	}
}

// cutOff parts the relay from the others, until the function that it returns is called.
func (m *site) cutOff() (heal func()) {
	cut := func(n int) {
		m.st.net.Change(func() {
			for other, line := range m.host.LineTo {
				line.Cuts += n
				other.LineTo[m.host].Cuts += n
			}
		})
	}
	cut(1)
	return func() { cut(-1) }
}

// slowAnswers delays what the relay sends to its latest client.
func (m *site) slowAnswers(by time.Duration) {
	m.st.net.Change(func() { m.client.Down = &network.Line{Delay: by} })
}

// mesh returns how a new client reaches the relay.
func (m *site) mesh(who string) client.Mesh {
	m.client = m.st.addHost()
	relays := []string{"ws://" + m.address()}
	if m.spare != nil {
		relays = append(relays, "ws://"+m.spare.address())
	}
	return client.Mesh{Relays: relays, InOrder: true, Dial: m.client.Dial, Logger: m.st.log(who)}
}
