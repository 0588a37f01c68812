package main

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/format/wire"
	"github.com/hitless/hitless/internal/session/link"
	"github.com/hitless/hitless/internal/transport"
)

const sourceName = "source"

// An end is a Manager with its Outbox behind a lock, as in a relay.
type end struct {
	*link.Manager
	mu     sync.Mutex
	outbox *link.Outbox
}

func newEnd(cfg link.Config) *end {
	m := link.New(cfg)
	return &end{Manager: m, outbox: link.NewOutbox(m)}
}

type linkCarrier struct {
	*end
	peer string
}

func (c linkCarrier) send(m wire.Message) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.outbox.Send(c.peer, m)
}

func (c linkCarrier) flush() {
	c.mu.Lock()
	posted := c.outbox.Post(nil)
	c.mu.Unlock()
	posted.Flush()
}

// sources is the listening end's link.Handler.
type sources struct {
	links *end
	peers sync.Map // of running
}

type running struct {
	*source
	stop context.CancelFunc
}

func (h *sources) LinkUp(peer string, _ uint32) {
	ctx, stop := context.WithCancel(context.Background())
	h.peers.Store(peer, running{startSource(ctx, linkCarrier{h.links, peer}), stop})
}

func (h *sources) LinkDown(peer string) {
	r, _ := h.peers.LoadAndDelete(peer)
	r.(running).stop()
}

func (h *sources) LinkQuiet(string, bool) {}

func (h *sources) Receive(peer string, batch []wire.Message) error {
	r, _ := h.peers.Load(peer)
	r.(running).request(batch)
	return nil
}

func serverTLS() *tls.Config {
	config := auth.Dev(sourceName).PeerServerTLS()
	config.NextProtos = []string{transport.MeshALPN}
	return config
}

func serveTCP(addr, congestion string) error {
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return err
	}
	h, config := new(sources), serverTLS()
	h.links = newEnd(link.Config{Name: sourceName, Handler: h, Log: slog.Default()})
	for {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		h.links.Accept(tls.Server(conn, config))
		if congestion != "" {
			if err := setCongestion(conn.(*net.TCPConn), congestion); err != nil {
				return err
			}
		}
	}
}

// sinkHandler is the dialling end's link.Handler.
type sinkHandler struct {
	*sink
	up func()
}

func (h sinkHandler) LinkUp(string, uint32) { h.up() }
func (h sinkHandler) LinkDown(string)       { h.locked(func() { h.downs++ }) }

func (h sinkHandler) LinkQuiet(_ string, quiet bool) {
	if quiet {
		h.locked(func() { h.quiets++ })
	}
}

func (h sinkHandler) Receive(_ string, batch []wire.Message) error {
	h.receive(batch)
	return nil
}

func dialTCP(addr string, lanes int, s *sink) (carrier, error) {
	name, up := rand.Text(), make(chan struct{})
	links := newEnd(link.Config{
		Name: name, ClientTLS: auth.Dev(name).PeerClientTLS, Lanes: lanes,
		Handler: sinkHandler{s, sync.OnceFunc(func() { close(up) })},
	})
	links.SetPeers([]link.Peer{{Addr: addr, Cost: 1}})
	select {
	case <-up:
		return linkCarrier{links, sourceName}, nil
	case <-time.After(10 * time.Second):
		return nil, errors.New(links.Links()[0].Error)
	}
}
