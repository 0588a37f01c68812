package relay

import (
	"time"

	"github.com/hitless/hitless/internal/core"
	"github.com/hitless/hitless/internal/format/wire"
)

// This file has the engine's side of link.Handler.

func (e *engine) LinkUp(peer string, cost uint32) {
	e.dispatchers.LoadOrStore(peer, core.NewDispatcher(len(e.shards)))
	e.router.post(func(r *core.Router, now time.Time) { r.Routes.LinkUp(now, peer, cost) })
	e.everyShard(func(s *core.Shard, _ time.Time) { s.Feeds.LinkUp(peer) })
}

func (e *engine) LinkDown(peer string) {
	e.dispatchers.Delete(peer)
	e.router.post(func(r *core.Router, now time.Time) { r.Routes.LinkDown(now, peer) })
	e.everyShard(func(s *core.Shard, _ time.Time) { s.Feeds.LinkDown(peer) })
	// The peer's next link may follow at once, and must get no advert that was meant for this one.
	e.router.do(func(*core.Router, time.Time) {})
}

func (e *engine) LinkQuiet(peer string, quiet bool) {
	e.everyShard(func(s *core.Shard, _ time.Time) { s.Feeds.LinkQuiet(peer, quiet) })
}

// sortedBatch is one batch from a link, sorted by shard.
type sortedBatch struct {
	byShard [][]arrival
	adverts []wire.HeldAdvert
}

// handOverFrom is how many messages for one shard are left for its own goroutine. The shards then work at once,
// and the link's reader goes on to the next batch. Fewer aren't worth waking a core for.
const handOverFrom = 16

func (e *engine) Receive(peer string, batch []wire.Message) error {
	found, _ := e.dispatchers.Load(peer)
	dispatcher, sorted := found.(*core.Dispatcher), e.sortedBatches.Get().(*sortedBatch)
	defer e.recycle(sorted)
	for _, m := range batch {
		switch a := m.(type) {
		case wire.Advert:
			sorted.adverts = append(sorted.adverts, wire.HeldAdvert{Advert: a})
			continue
		case wire.HeldAdvert:
			sorted.adverts = append(sorted.adverts, a)
			continue
		}
		i, err := dispatcher.Shard(m)
		if err != nil {
			return err
		}
		sorted.byShard[i] = append(sorted.byShard[i], arrival{peer, m})
	}
	for i, part := range sorted.byShard {
		if len(part) > 0 {
			e.shards[i].receive(part, len(part) >= handOverFrom)
		}
	}
	for _, a := range sorted.adverts {
		e.router.receive(peer, a)
	}
	return nil
}

func (e *engine) recycle(sorted *sortedBatch) {
	for i, part := range sorted.byShard {
		clear(part)
		sorted.byShard[i] = part[:0]
	}
	sorted.adverts = nil
	e.sortedBatches.Put(sorted)
}
