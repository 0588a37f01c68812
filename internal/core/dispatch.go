package core

import (
	"fmt"

	"github.com/hitless/hitless/internal/core/feed"
	"github.com/hitless/hitless/internal/format/wire"
)

// MaxFeedsPerLink is the most feeds that one peer may hold open here.
const MaxFeedsPerLink = 250_000

// A Dispatcher finds the shard for each feed message that comes by one link. Requests
// must be given to it one at a time, in order; what travels downstream, by any goroutine.
type Dispatcher struct {
	shards int
	open   map[wire.FeedID]int // the shard of each feed that the peer has asked for
}

// NewDispatcher returns a Dispatcher for a link that has just come up.
func NewDispatcher(shards int) *Dispatcher {
	return &Dispatcher{shards: shards, open: map[wire.FeedID]int{}}
}

// Shard returns the shard that m is for. An error means that the peer is faulty.
// A request about a feed that isn't open goes to shard 0, which ignores it.
func (d *Dispatcher) Shard(m wire.Message) (int, error) {
	switch m := m.(type) {
	case wire.Subscribe:
		if _, taken := d.open[m.ID]; taken {
			return 0, fmt.Errorf("feed %d is already open", m.ID)
		}
		if len(d.open) >= MaxFeedsPerLink {
			return 0, fmt.Errorf("more than %d feeds on one link", MaxFeedsPerLink)
		}
		d.open[m.ID] = ShardOf(m.Channel, d.shards)
		return d.open[m.ID], nil
	case wire.Update:
		return d.open[m.ID], nil
	case wire.Unsubscribe:
		defer delete(d.open, m.ID)
		return d.open[m.ID], nil
	}
	id, _ := wire.FeedOf(m)
	return feed.ShardOf(id, d.shards), nil
}
