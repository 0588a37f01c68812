package sendqueue

import (
	"cmp"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

// Bounds on a lane's queue. The frames in it are shared with the relay's cache.
const (
	MaxWait        = media.DefaultBudget // a feed that has waited longer takes no more frames, unless its budget is longer
	maxFeedBytes   = 2 * media.MaxGroup
	fullBytes      = 256 << 20 // past this, only feeds with less than an even share take frames
	maxQueueBytes  = 512 << 20
	maxUnrefusable = 1 << 20 // messages
	entryBytes     = 80      // the memory that an entry takes besides its frame
)

// A feed is in a burst when it has queued more than a live source could have
// made since the oldest of it came: an allowance, plus a rate.
const (
	LiveFrames, liveFrameRate = 8, 240
	liveBytes, liveByteRate   = 1 << 20, 4 << 20

	liveTurn  = 16 << 10 // bytes that a live feed sends before the next one does
	burstTurn = 2 << 20  // the same for bursts: whole groups, yet a hog has to yield
	pieceSize = 16 << 10 // a burst's frames are cut to this, so that live ones can pass
)

// A Class holds the primary feeds' messages, or the spare ones'. Only the order within
// a feed is fixed. Live feeds take turns, and all go before any burst. Bursts
// go one group at a time, in the order in which they began, because half of every
// group is of no use to anybody. For the same reason, one that goes on with a
// group goes first.
type Class struct {
	feeds       map[wire.FeedID]*backlog // those with something to send
	live        fifo[*backlog]           // may still hold feeds that have moved to bursts
	bursts      fifo[*backlog]
	turn        int // bytes of frames that the first burst has sent in its turn
	cut         int // bytes sent of the first burst's first frame
	piece       int // if set, any larger frame goes as a burst does, in pieces of this size
	bytes       int // in frames
	entries     int
	unrefusable int // of those entries
	unused      []*backlog
	promoted    time.Duration // when promote last looked
}

// A backlog is what one feed has waiting.
type backlog struct {
	id            wire.FeedID
	entries       fifo[Entry]
	frames, bytes int
	burst         bool          // it is in bursts
	listed        bool          // it is in live, where it must never be twice
	refused       bool          // its next Abort drops frames
	life          time.Duration // the longest that one of its frames could wait and still be of use
}

// Len counts the messages that wait.
func (c *Class) Len() int { return c.entries }

// HasBursts reports whether a feed may be in a burst.
func (c *Class) HasBursts() bool { return c.bursts.len() > 0 }

// HasLive reports whether a feed that is not in a burst may have something to send.
func (c *Class) HasLive() bool { return c.live.len() > 0 }

// refusable reports whether m may be turned away.
func refusable(m wire.Message) bool {
	switch m.(type) {
	case wire.Frame, wire.Begin:
		return true
	default:
		return false
	}
}

// push adds a message of a feed, or reports false if it refuses it.
func (c *Class) push(id wire.FeedID, e Entry) bool {
	b := c.feeds[id]
	if abort, ok := e.msg.(wire.Abort); ok && b != nil && b.refused {
		c.dropGroup(b, abort.Tag)
	}
	if refusable(e.msg) && c.over(b, e.at) {
		if b != nil {
			b.refused = true
		}
		return false
	}
	c.Add(id, e)
	return true
}

// Add is Queue.Push without the bounds.
func (c *Class) Add(id wire.FeedID, e Entry) {
	b := c.feeds[id]
	if b == nil {
		b = c.open(id)
	}
	b.entries.push(e)
	b.life = max(b.life, time.Duration(e.expires)-e.at)
	c.count(b, e, 1)
	waited := (e.at - b.entries.first().at).Seconds()
	if !b.burst && (b.frames > LiveFrames+int(waited*liveFrameRate) || b.bytes > liveBytes+int(waited*liveByteRate)) {
		if b.burst = true; b.continues() {
			c.bursts.insert(min(c.cut, 1), b) // but not into the middle of a frame
		} else {
			c.bursts.push(b)
		}
	}
}

// continues reports whether the peer has the start of the first group that waits.
func (b *backlog) continues() bool {
	entries := b.entries.all()
	i := slices.IndexFunc(entries, func(e Entry) bool { return refusable(e.msg) })
	return i >= 0 && entries[i].size > 0
}

// endsGroup reports whether a group's End is next, or follows only the report of it. Its
// frames are of no use without that, so it doesn't wait for another feed's turn.
func (b *backlog) endsGroup() bool {
	for _, e := range b.entries.all() {
		if _, report := e.msg.(wire.Progress); !report {
			_, end := e.msg.(wire.End)
			return end
		}
	}
	return false
}

// over reports whether a feed, whose backlog may be nil, is past the bounds.
func (c *Class) over(b *backlog, now time.Duration) bool {
	total := c.bytes + c.entries*entryBytes
	if b == nil || total >= maxQueueBytes {
		return total >= maxQueueBytes
	}
	own := b.bytes + b.entries.len()*entryBytes
	return now-b.entries.first().at > max(MaxWait, b.life) || own >= maxFeedBytes ||
		total >= fullBytes && own >= total/len(c.feeds)
}

func (c *Class) open(id wire.FeedID) *backlog {
	var b *backlog
	if n := len(c.unused) - 1; n >= 0 {
		b, c.unused = c.unused[n], c.unused[:n]
	} else {
		b = new(backlog)
	}
	if c.feeds == nil {
		c.feeds = map[wire.FeedID]*backlog{}
	}
	b.id, b.refused, b.life = id, false, 0
	c.feeds[id] = b
	c.makeLive(b)
	return b
}

// makeLive gives a feed that is not in bursts its turn among the live ones.
func (c *Class) makeLive(b *backlog) {
	if b.burst = false; !b.listed {
		b.listed = true
		c.live.push(b)
	}
}

// count adds an entry to the totals, or with a sign of -1 takes it off.
func (c *Class) count(b *backlog, e Entry, sign int) {
	c.entries += sign
	if e.size > 0 {
		b.frames += sign
		b.bytes += sign * e.size
		c.bytes += sign * e.size
	} else if !refusable(e.msg) {
		c.unrefusable += sign
	}
}

// dropGroup drops the waiting frames of the open group with a tag.
func (c *Class) dropGroup(b *backlog, tag wire.Tag) {
	b.refused = false
	entries := b.entries.all()
scan:
	for i, e := range slices.Backward(entries) {
		switch m := e.msg.(type) {
		case wire.Begin:
			if wire.Tag(m.Seq) == tag {
				break scan
			}
		case wire.End:
			if m.Tag == tag {
				break scan // an earlier group's: this one's Begin was refused
			}
		case wire.Frame:
			if m.Tag == tag {
				c.discard(b, i)
			}
		}
	}
	b.entries.deleteFunc(func(e Entry) bool { return e.msg == nil })
}

// sift drops some of what a feed has waiting.
func (c *Class) sift(id wire.FeedID, useless func(wire.Message) bool) {
	b := c.feeds[id]
	if b == nil {
		return
	}
	for i, e := range b.entries.all() {
		if useless(e.msg) {
			c.discard(b, i)
		}
	}
	if b.entries.deleteFunc(func(e Entry) bool { return e.msg == nil }); b.entries.len() == 0 {
		delete(c.feeds, id)
	}
}

// remove takes out all that a feed has waiting.
func (c *Class) remove(id wire.FeedID) []Entry {
	b := c.feeds[id]
	if b == nil {
		return nil
	}
	removed := slices.Clone(b.entries.all())
	for i := range b.entries.len() {
		c.discard(b, i)
	}
	b.entries = fifo[Entry]{}
	delete(c.feeds, id)
	return removed
}

// moveTo gives another class all that a feed has waiting. A frame that is going in pieces goes on from the next, as a burst.
// But a full link has no room for bursts, so a frame that never expires, such as a catalog's, starts again.
func (c *Class) moveTo(other *Class, id wire.FeedID) {
	if c.cut > 0 && c.bursts.first().id == id && other.cut == 0 && other.feeds[id] == nil && c.bursts.first().entries.first().expires != 0 {
		b := other.open(id)
		b.burst, other.cut = true, c.cut
		other.bursts.insert(0, b)
	}
	for _, e := range c.remove(id) {
		other.Add(id, e)
	}
}

// discard blanks a backlog's i'th entry.
func (c *Class) discard(b *backlog, i int) {
	if i == 0 && c.cut > 0 && c.bursts.first() == b {
		c.cut = 0 // the next Large cancels it at the peer
	}
	e := &b.entries.all()[i]
	c.count(b, *e, -1)
	*e = Entry{}
}

// take appends the next messages to out, until their frames fill room or none is left. It drops
// frames that have expired, so that a backlog clears in the time that its fresh part needs.
func (c *Class) take(out []wire.Message, now time.Duration, room int, withBursts bool) []wire.Message {
	c.promote(now)
	turn := min(liveTurn, room) // whole even for the last feed in a write, or the same ones would always come short
	for room > 0 && c.live.len() > 0 {
		b := c.live.pop()
		if b.listed = false; b.burst {
			continue
		}
		sent := 0
		for b.entries.len() > 0 && (sent < turn || b.endsGroup()) && !c.cuts(b) {
			if e := c.pop(b); !e.expires.Passed(now) {
				out, sent = append(out, e.msg), sent+weight(e)
			}
		}
		room -= sent
		switch {
		case b.entries.len() == 0:
			c.unused = append(c.unused, b)
		case c.cuts(b):
			b.burst = true
			c.bursts.push(b)
		default:
			c.makeLive(b)
		}
	}
	for withBursts && room > 0 && c.bursts.len() > 0 {
		b := c.bursts.first()
		ended := false
		if b.entries.len() > 0 {
			var sent int
			e := b.entries.first()
			ended = is[wire.End](e.msg) && c.turn > 0 // a group whose frames were dropped has had no turn
			out, sent = c.takeBurst(out, b, now)
			room, c.turn = room-sent, c.turn+min(sent, e.size)
		}
		if b.entries.len() == 0 || ended || c.turn >= burstTurn && c.cut == 0 {
			c.bursts.pop()
			c.turn = 0
			if b.entries.len() > 0 {
				c.bursts.push(b)
			}
		}
	}
	return out
}

// promote lets a burst of frames that never expire, as state's, take turns with the live feeds once it has waited for MaxWait.
// A link that those fill would never get to it.
func (c *Class) promote(now time.Duration) {
	if now-c.promoted < MaxWait/4 {
		return
	}
	c.promoted = now
	c.bursts.deleteFunc(func(b *backlog) bool {
		entries := b.entries.all()
		i := slices.IndexFunc(entries, func(e Entry) bool { return e.size > 0 })
		if i < 0 || entries[i].expires != 0 || now-entries[i].at <= MaxWait || c.piece > 0 || c.cut > 0 && b == c.bursts.first() {
			return false
		}
		c.makeLive(b)
		return true
	})
}

// cuts reports whether a feed's next frame is too large to go whole.
func (c *Class) cuts(b *backlog) bool { return c.piece > 0 && b.entries.first().size > c.piece }

// takeBurst appends a burst's next message, or the next piece of it.
func (c *Class) takeBurst(out []wire.Message, b *backlog, now time.Duration) (_ []wire.Message, sent int) {
	e := b.entries.first()
	if e.expires.Passed(now) {
		c.cut = 0 // the next Large cancels it at the peer
		c.pop(b)
		return out, 0
	}
	size := min(cmp.Or(c.piece, pieceSize), pieceSize)
	if e.size <= size && c.cut == 0 {
		return append(out, c.pop(b).msg), weight(e)
	}
	f := e.msg.(wire.Frame)
	if c.cut == 0 {
		out = append(out, wire.Large{ID: f.ID, Tag: f.Tag, Size: e.size})
	}
	piece := f.Data[c.cut:min(c.cut+size, e.size)]
	if c.cut += len(piece); c.cut == e.size {
		c.cut = 0
		c.pop(b)
	}
	return append(out, wire.Piece{Data: piece}), len(piece)
}

func (c *Class) pop(b *backlog) Entry {
	e := b.entries.pop()
	c.count(b, e, -1)
	if b.entries.len() == 0 {
		delete(c.feeds, b.id)
	}
	return e
}

// weight is roughly an entry's size on the wire.
func weight(e Entry) int { return max(e.size, 24) }
