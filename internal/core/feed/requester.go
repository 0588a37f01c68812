package feed

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

// requester is one party that wants a feed: a peer, or a listener at this relay.
// While it carries, it is offered each group from want.From on exactly once.
type requester struct {
	feed *Feed
	want wire.Want
	past reach

	link   *link
	id     wire.FeedID
	missed bool // its link refused a group
	held   bool // its request has been, which happens only once; see Feed.holdsBack

	listener Listener
}

// transfer is a group on its way to a peer. It repeats what each frame needs of its
// requester: a gateway has ten thousand of those, and fetching one costs more than the send.
type transfer struct {
	to      *requester
	outlet  Outlet
	id      wire.FeedID
	expires time.Time // when the group becomes too old for the peer, if ever
	next    int       // index of the next frame to send
	timed   bool
	marked  time.Time
}

func (r *requester) send(m wire.Message) bool { return r.feed.table.cfg.Send(r.link.peer, m) }

func (r *requester) set(now time.Time, want wire.Want) {
	want.Keep = min(want.Keep, media.MaxBudget)
	old, from := r.want, want.From
	r.feed.table.now = now
	if want.Forgoes && want.Carry {
		r.feed.forgone = want.From
	} else if want.Carry && old.Carry && want.From >= old.From {
		want.From, want.Skip, want.Life = old.From, old.Skip, old.Life
	}
	if r.want = want; want.Carry {
		if want.Timed != old.Timed || want.Omit != old.Omit || want.Forgoes {
			r.revise()
		}
		for _, c := range r.feed.copies {
			if old.Carry && c.Seq >= old.From {
				break
			}
			r.offer(now, c)
		}
		if old.Carry && old.Keep > 0 && want.Keep > old.Keep {
			r.prolong(now, old)
		}
		r.reachBack(now, old, from)
	} else if old.Carry {
		r.stop()
	}
	r.feed.table.touch(r.feed)
}

// stop abandons the requester's transfers. It knows, so it isn't told.
func (r *requester) stop() {
	for _, c := range r.feed.copies {
		c.sends = slices.DeleteFunc(c.sends, func(t transfer) bool { return t.to == r })
	}
}

// revise applies a new request to the transfers under way.
func (r *requester) revise() {
	for _, c := range r.feed.copies {
		i := c.transferTo(r)
		switch {
		case i < 0:
		case r.want.Omit.Has(c.Seq) || c.Seq < r.want.From:
			c.sends = slices.Delete(c.sends, i, i+1)
			r.send(wire.Abort{ID: r.id, Tag: c.tag()})
		default:
			c.sends[i].timed = r.want.Timed
		}
	}
}

// offer starts sending c if the requester is a peer that wants it.
func (r *requester) offer(now time.Time, c *Copy) {
	w := r.want
	if r.link == nil || !w.Carry || c.Seq < w.From || w.Omit.Has(c.Seq) || c.Dead || r.feed.stale(now, c.Born, w.Keep) || r.wouldOust(c) {
		return
	}
	t := transfer{to: r, outlet: r.link.outlet, id: r.id, timed: w.Timed}
	if w.Keep > 0 {
		t.expires = c.Born.Add(w.Keep)
	}
	if c.Seq == w.From && c.Life == w.Life {
		t.next = w.Skip
	}
	if !r.send(wire.Begin{ID: r.id, Seq: c.Seq, Life: c.Life, Born: c.Born, Skip: t.next}) {
		r.refused()
		return
	}
	if t.advance(c) {
		c.sends = append(c.sends, t)
	}
}

func (r *requester) refused() {
	r.feed.table.shed++
	r.missed = true
}

// maxRetried is the most bytes of events that are offered again to a link that is short of room.
const maxRetried = 64 << 10

// retry offers a state track's group, or fresh events, again after a refusal. Media has a next
// group coming, and the edge to judge what is still worth fetching; these don't.
func (r *requester) retry(now time.Time) {
	if f := r.feed; !r.missed || r.want.Keep != 0 && (f.upstream.Basis != media.Events || f.size > maxRetried) {
		return
	}
	r.missed = false
	r.stop()
	for _, c := range r.feed.copies {
		r.offer(now, c)
	}
}

// forward sends whatever is new in c to the peers that are getting it.
func (c *Copy) forward() {
	going := c.sends[:0]
	for _, t := range c.sends {
		if t.advance(c) {
			going = append(going, t)
		}
	}
	clear(c.sends[len(going):])
	c.sends = going
}

// advance sends what the peer lacks of c, and reports whether more is to come.
func (t *transfer) advance(c *Copy) bool {
	r := t.to
	for ; t.next < len(c.Frames); t.next++ {
		if t.timed {
			t.mark(c)
		}
		if !t.outlet(wire.Frame{ID: t.id, Tag: c.tag(), Data: c.Frames[t.next]}, t.expires) {
			r.refused()
			r.send(wire.Abort{ID: r.id, Tag: c.tag()})
			return false
		}
	}
	switch {
	case c.Whole:
		r.send(wire.End{ID: r.id, Tag: c.tag(), Frames: len(c.Frames), Born: c.Born, Short: c.Short})
	case c.Dead:
		r.send(wire.Abort{ID: r.id, Tag: c.tag()})
	default:
		return true
	}
	return false
}

// Listener is told what happens on a feed. It must not change the table from
// inside these calls.
type Listener interface {
	// Changed: the report is new, or a group was begun, finished or given up.
	Changed()
	// Heard: a frame arrived while the listener was carrying.
	Heard(now time.Time)
}

// Hold is a listener's share of a feed.
type Hold struct {
	*Feed
	r *requester
}

// Hold joins the feed with this hop list, which starts at this relay.
func (t *Table) Hold(track Track, hops []string, l Listener) Hold {
	f := t.find(track, hops)
	r := &requester{feed: f, listener: l}
	f.requesters, f.listeners = append(f.requesters, r), append(f.listeners, r)
	t.touch(f)
	return Hold{f, r}
}

// Report returns the feed's progress.
func (h Hold) Report() *wire.Report { return &h.report }

// Want says what the listener needs, and for how many viewers.
func (h Hold) Want(now time.Time, want wire.Want, viewers int) {
	h.viewers = viewers
	h.r.set(now, want)
	h.listCarrying()
}

// Release leaves the feed.
func (h Hold) Release() {
	h.viewers, h.listeners = 0, without(h.listeners, h.r)
	h.listCarrying()
	h.remove(h.r)
}
