package feed

import "github.com/hitless/hitless/internal/format/wire"

// A peer closes a link on which it is asked for too many feeds, and a gateway's link carries the sum of its edges'.
// So the asking end keeps to the limit. Viewers choose the names, so feeds that have brought nothing give way, the oldest first.

// findRoom reports whether f may be opened on l. If not, it is broken until a sweep finds room.
func (f *Feed) findRoom(l *link) bool {
	t := f.table
	if t.cfg.MaxAsked > 0 && len(l.up) >= t.cfg.MaxAsked {
		var barren *Feed
		if !f.crowdedOut { // or those that wait would take turns to put each other out
			barren = t.oldestBarren(l)
		}
		if barren == nil {
			f.crowdOut()
			return false
		}
		barren.unsubscribe()
		barren.crowdOut()
	}
	if f.crowdedOut {
		f.crowdedOut, f.upstream.State = false, wire.Waiting
	}
	return true
}

func (t *Table) oldestBarren(l *link) *Feed {
	for ; l.tried < l.asked; l.tried++ {
		if f := l.up[t.feedID(l.tried)]; f != nil && f.upstream.Life == 0 {
			return f
		}
	}
	return nil
}

// feedID numbers the feed that this table asks of a link after n others.
func (t *Table) feedID(n int) wire.FeedID { return wire.FeedID(1 + t.cfg.Shard + n*t.cfg.Shards) }

func (f *Feed) unsubscribe() {
	delete(f.link.up, f.id)
	if f.link.crossing[f.trackName()] == f {
		delete(f.link.crossing, f.trackName())
	}
	f.table.cfg.Send(f.link.peer, wire.Unsubscribe{ID: f.id})
}

func (f *Feed) crowdOut() {
	f.crowdedOut = true
	f.breakOff()
}
