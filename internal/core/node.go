package core

import (
	"time"

	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/format/wire"
)

// Node is a router and one shard on one goroutine, for simulations. After each batch
// of events its owner calls Settle, and it calls Tick every TickEvery.
type Node struct {
	*Shard
	Routes *route.Table
	router *Router
}

// New returns a node with no links.
func New(cfg Config) *Node {
	router, shards := Split(cfg, []Output{{Send: cfg.Send, Outlet: cfg.Outlet}})
	return &Node{Shard: shards[0], Routes: router.Routes, router: router}
}

// LinkUp adds a link, or changes its cost.
func (n *Node) LinkUp(now time.Time, peer string, cost uint32) {
	n.Routes.LinkUp(now, peer, cost)
	n.Feeds.LinkUp(peer)
}

// LinkDown removes a link.
func (n *Node) LinkDown(now time.Time, peer string) {
	n.Routes.LinkDown(now, peer)
	n.Feeds.LinkDown(peer)
}

// Receive takes a message from a peer. An error means that the link should close.
func (n *Node) Receive(now time.Time, peer string, m wire.Message) error {
	if a, ok := m.(wire.Advert); ok {
		return n.Routes.Receive(now, peer, a.Data)
	}
	return n.Feeds.Receive(now, peer, m)
}

// SetLineup replaces the line-up. Settle must follow.
func (n *Node) SetLineup(l *lineup.Lineup) {
	n.Shard.SetLineup(l)
	n.router.Relist(l)
}

// Tick runs the timers. Settle must follow.
func (n *Node) Tick(now time.Time) {
	n.router.Tick(now)
	n.Shard.Tick(now)
}

// Settle draws the consequences of the events since it was last called. The shard goes
// first, with what it knew of routes before them, as it does in a relay.
func (n *Node) Settle(now time.Time) {
	for _, request := range n.Shard.Settle(now) {
		request(n.router, now)
	}
	if updates := n.router.Updates(); len(updates) > 0 {
		n.Apply(now, updates)
		for _, request := range n.Shard.Settle(now) {
			request(n.router, now)
		}
	}
}
