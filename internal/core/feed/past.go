package feed

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

// A feed that carries for short budgets has only their past. When a requester comes that wants more, the feed
// states its From again, and upstream sends the groups that were too old before. An older relay ignores that.

// reach is the groups that a request has brought and kept. The zero value is all of them.
type reach struct {
	born time.Time // of the oldest, if a shorter Keep once limited that
	// The latest recall brought older ones, but only from a number on. since is zero if there was none.
	from  media.Seq
	since time.Time
}

// at returns the reach of a request that has stood until now.
func (r reach) at(now time.Time, w wire.Want) reach {
	if since := now.Add(-w.Keep); since.After(r.born) {
		r.born = since
	}
	return r
}

func (r reach) has(seq media.Seq, born time.Time) bool {
	return !born.Before(r.born) || !r.since.IsZero() && seq >= r.from && !born.Before(r.since)
}

// recall is a feed's need to state a From again.
type recall struct {
	due  bool
	from media.Seq
}

// prolong sends again, for a longer Keep, the open groups that could outlast the old one. Their transfers can't
// just be given more time: frames that wait already would expire and leave a hole.
func (r *requester) prolong(now time.Time, old wire.Want) {
	f := r.feed
	for _, c := range f.open {
		i, long := c.transferTo(r), f.upstream.Basis != media.Events && (f.upstream.Period == 0 || 2*f.upstream.Period > old.Keep+media.MaxSkew)
		if f.stale(now, c.Born, old.Keep) || i >= 0 && long {
			c.sends = slices.DeleteFunc(c.sends, func(t transfer) bool { return t.to == r })
			r.offer(now, c)
		}
	}
}

// wouldOust reports whether a later group that is on its way to the requester has c's tag. The peer would give that
// one up, for everybody who shares its feed.
func (r *requester) wouldOust(c *Copy) bool {
	return slices.ContainsFunc(r.feed.open, func(open *Copy) bool {
		return open.tag() == c.tag() && open.Seq > c.Seq && open.Life == c.Life && open.transferTo(r) >= 0
	})
}

// transferTo returns the index in c.sends of a requester's, or -1.
func (c *Copy) transferTo(r *requester) int {
	return slices.IndexFunc(c.sends, func(t transfer) bool { return t.to == r })
}

// reachBack follows a request for frames from some group on, where old was the one before.
func (r *requester) reachBack(now time.Time, old wire.Want, from media.Seq) {
	f, had := r.feed, r.past.at(now, old)
	if r.past = had; old.Carry && (r.link == nil || from == maxSeq || r.want.Forgoes) {
		return
	}
	since := now.Add(-r.want.Keep)
	if r.past.from, r.past.since = from, since; !old.Carry {
		r.past = reach{}
	}
	if r.want.Keep == 0 || !f.upstream.Steady && f.upstream.State != wire.Waiting {
		return
	}
	for _, c := range f.Since(max(from, old.From)) {
		if old.Carry && c.Whole && !had.has(c.Seq, c.Born) {
			r.offer(now, c)
		}
	}
	lacks := len(f.copies) == 0 || from < f.copies[0].Seq
	if lacks && f.asked.Carry && !f.local() && !f.past.at(now, f.asked).has(from, since) && (!f.recall.due || from < f.recall.from) {
		f.recall = recall{true, from}
	}
}
