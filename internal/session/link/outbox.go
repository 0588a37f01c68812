package link

import (
	"maps"
	"time"

	"github.com/hitless/hitless/internal/core/sendqueue"
	"github.com/hitless/hitless/internal/format/wire"
)

// These bound a buffer, and with it how far a lane may be filled past its bounds.
const bufferItems, bufferBytes = 256, 1 << 20

// wideFrame is the size of frame that moves a feed to a wide lane.
const wideFrame = 4 << 10

// An Outbox sends to peers, for one goroutine at a time that works in batches. It gathers
// each lane's messages in a buffer, which takes no lock, and hands them over together.
// A Manager may have many Outboxes, but all of a feed's messages must go through one.
type Outbox struct {
	m       *Manager
	outlets map[string]*outlet
	up      *map[string]*link // Manager.up, as of the last Post
	filled  []*buffer         // those that this batch has used
	told    []*controlSender  // likewise
}

// An outlet is one Outbox's way into one link.
//
// Every feed starts on the thin lane, where reports and small frames of many
// feeds share TLS records and no video is ahead of them. A feed's first large
// frame moves it for good to one of the wide lanes, which are several because one
// TCP connection can't fill a long path that loses packets.
type outlet struct {
	link    *link
	buffers []buffer // the thin lane's, then the wide lanes'
	feeds   map[wire.FeedID]placing
}

// A placing says how a feed is sent. Those that are primary and on the thin lane need none.
type placing struct {
	lane  int // index in outlet.buffers
	spare bool
}

// A buffer holds what an Outbox has for one lane.
type buffer struct {
	sender *mediaSender
	items  []item
	bytes  int
	used   bool // it is in Outbox.filled
}

// NewOutbox returns an Outbox of m's.
func NewOutbox(m *Manager) *Outbox { return &Outbox{m: m, outlets: map[string]*outlet{}} }

// outlet returns the way into a peer's present link, or nil if it has none.
func (o *Outbox) outlet(peer string) *outlet {
	l, out := (*o.m.up.Load())[peer], o.outlets[peer]
	if l == nil {
		return nil
	}
	if out == nil || out.link != l {
		out = &outlet{link: l, feeds: map[wire.FeedID]placing{}}
		for _, s := range l.media.senders {
			out.buffers = append(out.buffers, buffer{sender: s})
		}
		o.outlets[peer] = out
	}
	return out
}

// Send takes a message for the next Post at the latest, or drops it if the peer has no
// link or its version lacks the message. It never blocks.
//
// It returns false only for a Begin or a Frame that it refuses because the
// feed's queue is over its bounds. The caller must then send Abort, which also
// drops the frames of that group that still wait.
func (o *Outbox) Send(peer string, msg wire.Message) bool {
	out := o.outlet(peer)
	if out == nil {
		return true
	}
	if f, ok := msg.(wire.Frame); ok {
		return o.add(out, &item{Frame: f})
	}
	if p, ok := msg.(wire.Progress); ok && out.link.loss.lossy.Load() {
		p.Lossy = true
		msg = p
	}
	msg = wire.ForVersion(msg, out.link.version)
	if id, ok := wire.FeedOf(msg); ok {
		return o.add(out, &item{Frame: wire.Frame{ID: id}, other: msg})
	}
	if l := out.link; msg != nil {
		if l.tell(msg); len(o.told) == 0 || o.told[len(o.told)-1] != l.control {
			o.told = append(o.told, l.control)
		}
	}
	return true
}

// Outlet returns Send for the frames of a peer's present link. Call it from LinkUp.
//
// A frame that still waits when it expires is dropped, unless that time is zero. A group's frames
// must expire together, so that the peer gets only its first few, and gives it up at its End.
func (o *Outbox) Outlet(peer string) func(f wire.Frame, expires time.Time) bool {
	out := o.outlet(peer)
	return func(f wire.Frame, expires time.Time) bool {
		return o.add(out, &item{Frame: f, expires: sendqueue.ExpiryAt(expires, o.m.epoch)})
	}
}

// Heed must be shown each message from a peer before anything is sent in answer, since requests bear on what is waiting.
func (o *Outbox) Heed(peer string, m wire.Message) {
	switch m := m.(type) {
	case wire.Subscribe:
		if m.Want.Spare {
			o.revise(peer, m.ID, m.Want)
		}
	case wire.Update:
		o.revise(peer, m.ID, m.Want)
	case wire.Unsubscribe:
		o.drop(peer, m.ID)
	}
}

// drop forgets a feed that the peer has closed, and all that it has waiting.
func (o *Outbox) drop(peer string, id wire.FeedID) {
	if out := o.outlet(peer); out != nil {
		b := &out.buffers[out.feeds[id].lane]
		b.handOver()
		b.sender.remove(id)
		delete(out.feeds, id)
	}
}

// revise drops what a request makes useless, and has the feed sent as spare or as primary, with all that it has waiting.
func (o *Outbox) revise(peer string, id wire.FeedID, want wire.Want) {
	out := o.outlet(peer)
	if out == nil {
		return
	}
	p := out.feeds[id]
	if p.spare == want.Spare && want.Sieve() == nil {
		return
	}
	b := &out.buffers[p.lane]
	b.handOver()
	b.sender.heed(id, p.spare, want)
	if p.spare != want.Spare {
		out.feeds[id] = placing{p.lane, want.Spare}
	}
}

func (o *Outbox) add(out *outlet, it *item) bool {
	p := out.feeds[it.ID]
	if thin := &out.buffers[0]; p.lane == 0 && len(it.Data) >= wideFrame && len(out.buffers) > 1 {
		p.lane = out.link.media.nextWide()
		out.feeds[it.ID] = p
		thin.handOver()
		out.buffers[p.lane].sender.adopt(it.ID, p.spare, thin.sender.remove(it.ID))
	}
	b := &out.buffers[p.lane]
	it.spare = p.spare
	if !b.used {
		b.used, o.filled = true, append(o.filled, b)
	}
	if len(b.items) < bufferItems && b.bytes+len(it.Data) <= bufferBytes && !b.sender.inbox.closed.Load() {
		b.items, b.bytes = append(b.items, *it), b.bytes+len(it.Data)
		return true
	}
	b.handOver()
	taken, err := b.sender.send(it)
	if err != nil {
		out.link.close(err)
	}
	return taken
}

// handOver moves the items to the lane's inbox.
func (b *buffer) handOver() {
	if len(b.items) > 0 {
		b.sender.inbox.putAll(b.items)
		clear(b.items)
		b.items, b.bytes = b.items[:0], 0
	}
}

// Posted is the lanes that have been given something to send.
type Posted []interface{ flush() }

// Post queues all that has been sent, and appends the lanes that it used to posted. It
// must end each batch.
func (o *Outbox) Post(posted Posted) Posted {
	for _, s := range o.told {
		posted = append(posted, s)
	}
	for _, b := range o.filled {
		b.handOver()
		b.used, posted = false, append(posted, b.sender)
	}
	clear(o.told)
	clear(o.filled)
	o.told, o.filled = o.told[:0], o.filled[:0]
	// A link that has gone may have seconds of frames queued, and its peer may never return.
	if up := o.m.up.Load(); up != o.up {
		o.up = up
		maps.DeleteFunc(o.outlets, func(peer string, out *outlet) bool { return (*up)[peer] != out.link })
	}
	return posted
}

// Flush starts the sending. It wakes goroutines, so it is best done with no lock held.
func (p Posted) Flush() {
	for _, lane := range p {
		lane.flush()
	}
}
