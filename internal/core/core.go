// Package core is a relay without its sockets, goroutines and clock. Events and the
// time go in, and actions come out through Config, Output and the ports.
//
// It comes in parts that can run at once. Each Shard has the feeds, local sources and
// splicers of some of the channels. One Router has the route table. Neither calls the
// other: shards leave Requests, and the router publishes Updates. The relay runs each
// part on a core of its own, and the simulator joins the same parts in a Node.
//
// No part is safe for concurrent use, but different parts may be used at once.
package core

import (
	"hash/fnv"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/core/route"
	"github.com/hitless/hitless/internal/core/splice"
	"github.com/hitless/hitless/internal/core/status"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

// TickEvery is the resolution of the timers.
const TickEvery = 10 * time.Millisecond

// DefaultStateTracks are the tracks that hold state, unless configured otherwise.
var DefaultStateTracks = []string{"catalog.json"}

// Config describes a relay. Shards may call Directory and OnSwitch at once, for different channels.
type Config struct {
	Name        string
	Incarnation uint64         // random
	StateTracks []string       // nil for DefaultStateTracks
	Lineup      *lineup.Lineup // nil lists nothing; see Shard.SetLineup
	// Send queues the router's adverts, and all that a Node sends. It may refuse a Begin or a Frame.
	Send func(peer string, m wire.Message) bool
	// Outlet, if set, takes a Node's frames instead. See feed.Config.
	Outlet      func(peer string) feed.Outlet
	Memory      *feed.Memory // bounds the caches, if set
	Directory   contract.Directory
	OnSwitch    func(status.Switch)
	OnTake      func(route.Take)    // may be nil; the router calls it
	OnFailure   func(route.Failure) // likewise
	Revocations route.Revocations   // may be nil
	Saves       bool                // see route.Config
}

// Output takes what one shard sends to peers. See feed.Config.
type Output struct {
	Send   func(peer string, m wire.Message) bool
	Outlet func(peer string) feed.Outlet
}

// common is all that the parts of a relay share.
type common struct {
	cfg              Config
	rations          splice.Rations
	snapshot         atomic.Pointer[route.Snapshot]  // the router's latest
	catchingUp       atomic.Bool                     // see route.Table.CatchingUp
	split            atomic.Bool                     // see splice.Routing
	settled          atomic.Bool                     // see route.Table.Settled
	missingSince     atomic.Pointer[time.Time]       // see route.Table.MissingSince
	awaySince        atomic.Pointer[time.Time]       // see route.Table.AwaySince
	whole            atomic.Bool                     // see route.Table.Whole; false while catching up
	latest           atomic.Pointer[lineup.Lineup]   // the last that any shard was given
	inView           atomic.Pointer[map[string]bool] // see route.Table.InView
	meshSources      atomic.Int64                    // as the router last counted them
	sources, spliced atomic.Int64                    // sources and tracks, in all shards
}

// Split returns the parts of a relay with no links: a router, and a shard for each output.
func Split(cfg Config, outputs []Output) (*Router, []*Shard) {
	if cfg.StateTracks == nil {
		cfg.StateTracks = DefaultStateTracks
	}
	c := &common{cfg: cfg}
	c.latest.Store(cfg.Lineup)
	shards := make([]*Shard, len(outputs))
	for i, out := range outputs {
		shards[i] = newShard(c, out, i, len(outputs))
	}
	return newRouter(c), shards
}

// IsState reports whether a track is a state track. Any goroutine may call it.
func (c *common) IsState(track string) bool { return slices.Contains(c.cfg.StateTracks, track) }

// MeshUse returns the share of the mesh's limit on sources that is in use. Any goroutine may call it.
func (c *common) MeshUse() float64 { return float64(c.meshSources.Load()) / route.MaxMeshSources }

// ShardOf returns which of so many shards has a channel, its previews and its slates.
func ShardOf(channel string, shards int) int {
	channel, _ = media.CutSlate(channel)
	h := fnv.New64a()
	_, _ = h.Write([]byte(media.ChannelOf(channel)))
	// FNV's low bits depend only on the low bits of each byte, so the high ones are folded in.
	return int((h.Sum64() ^ h.Sum64()>>32) % uint64(shards))
}
