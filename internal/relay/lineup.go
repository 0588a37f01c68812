package relay

import (
	"time"

	"github.com/hitless/hitless/internal/core"
	"github.com/hitless/hitless/internal/core/lineup"
)

// SetLineup replaces the line-up.
func (r *Relay) SetLineup(l *lineup.Lineup) {
	r.engine.everyShard(func(s *core.Shard, _ time.Time) { s.SetLineup(l) })
	r.engine.router.post(func(c *core.Router, _ time.Time) { c.Relist(l) })
	r.sessions.ReviewBridges()
}

// Entry returns the entry by which a channel's viewers are served. It takes a shard's lock, so no Sink may call it.
func (e *engine) Entry(channel string) (entry lineup.Entry) {
	e.shardOf(channel).do(func(s *core.Shard, _ time.Time) { entry = s.Entry(channel) })
	return entry
}

// OwnEntry implements viewer.Lineup.
func (e *engine) OwnEntry(channel string) lineup.Entry { return e.router.core.LatestEntry(channel) }

// SeesAllOf implements contract.Entrances.
func (e *engine) SeesAllOf(channel, source string) bool {
	relays := e.router.core.LatestEntry(channel).RelaysOf(source)
	return relays != nil && e.router.core.Sees(relays)
}

// mayHide reports whether a source of a channel may be beyond a cut, by this relay's own line-up. It takes no lock.
func (e *engine) mayHide(channel string) bool {
	sources := e.router.core.LatestEntry(channel).Sources
	return e.router.core.Hides(sources, len(sources) == 0)
}
