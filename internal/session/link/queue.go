package link

import (
	"cmp"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/format/wire"
)

// Bounds on a lane's queue. The frames in it are shared with the relay's cache.
const (
	maxWait        = media.DefaultBudget // a feed that has waited longer takes no more frames
	maxFeedBytes   = 2 * media.MaxGroup
	fullBytes      = 256 << 20 // past this, only feeds with less than an even share take frames
	maxQueueBytes  = 512 << 20
	maxUnrefusable = 1 << 20 // messages
	entryBytes     = 80      // the memory that an entry takes besides its frame
)

// A feed is in a burst when it has queued more than a live source could have
// made since the oldest of it came: an allowance, plus a rate.
const (
	liveFrames, liveFrameRate = 8, 240
	liveBytes, liveByteRate   = 1 << 20, 4 << 20

	liveTurn  = 16 << 10 // bytes that a live feed sends before the next one does
	burstTurn = 2 << 20  // the same for bursts: whole groups, yet a hog has to yield
	pieceSize = 16 << 10 // a burst's frames are cut to this, so that live ones can pass
)

// A queue decides the order in which a media lane sends. Only the order within
// a feed is fixed. Live feeds take turns, and all go before any burst. Bursts
// go one at a time, in the order in which they began, because half of every
// group is of no use to anybody. For the same reason, one that goes on with a
// group goes first. The queue does no I/O and reads no clock.
type queue struct {
	feeds       map[wire.FeedID]*backlog // those with something to send
	live        fifo[*backlog]           // may still hold feeds that have moved to bursts
	bursts      fifo[*backlog]
	turn        int // bytes that the first burst has sent in its turn
	cut         int // bytes sent of the first burst's first frame
	piece       int // if set, any larger frame goes as a burst does, in pieces of this size
	bytes       int // in frames
	entries     int
	unrefusable int // of those entries
	unused      []*backlog
}

// A backlog is what one feed has waiting.
type backlog struct {
	id            wire.FeedID
	entries       fifo[entry]
	frames, bytes int
	burst         bool
	refused       bool // its next Abort drops frames
}

type entry struct {
	msg     wire.Message
	size    int // of a Frame's data; otherwise 0
	at      time.Duration
	expires expiry
}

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
func (q *queue) push(id wire.FeedID, e entry) bool {
	b := q.feeds[id]
	if abort, ok := e.msg.(wire.Abort); ok && b != nil && b.refused {
		q.dropGroup(b, abort.Tag)
	}
	if refusable(e.msg) && q.over(b, e.at) {
		if b != nil {
			b.refused = true
		}
		return false
	}
	q.add(id, e)
	return true
}

// add is push without the bounds.
func (q *queue) add(id wire.FeedID, e entry) {
	b := q.feeds[id]
	if b == nil {
		b = q.open(id)
	}
	b.entries.push(e)
	q.count(b, e, 1)
	waited := (e.at - b.entries.first().at).Seconds()
	if !b.burst && (b.frames > liveFrames+int(waited*liveFrameRate) || b.bytes > liveBytes+int(waited*liveByteRate)) {
		if b.burst = true; b.continues() {
			q.bursts.insert(min(q.cut, 1), b) // but not into the middle of a frame
		} else {
			q.bursts.push(b)
		}
	}
}

// continues reports whether the peer has the start of the first group that waits.
func (b *backlog) continues() bool {
	entries := b.entries.all()
	i := slices.IndexFunc(entries, func(e entry) bool { return refusable(e.msg) })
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
func (q *queue) over(b *backlog, now time.Duration) bool {
	total := q.bytes + q.entries*entryBytes
	if b == nil || total >= maxQueueBytes {
		return total >= maxQueueBytes
	}
	own := b.bytes + b.entries.len()*entryBytes
	return now-b.entries.first().at > maxWait || own >= maxFeedBytes ||
		total >= fullBytes && own >= total/len(q.feeds)
}

func (q *queue) open(id wire.FeedID) *backlog {
	var b *backlog
	if n := len(q.unused) - 1; n >= 0 {
		b, q.unused = q.unused[n], q.unused[:n]
	} else {
		b = new(backlog)
	}
	if q.feeds == nil {
		q.feeds = map[wire.FeedID]*backlog{}
	}
	b.id, b.refused = id, false
	q.feeds[id] = b
	q.live.push(b)
	return b
}

// count adds an entry to the totals, or with a sign of -1 takes it off.
func (q *queue) count(b *backlog, e entry, sign int) {
	q.entries += sign
	if e.size > 0 {
		b.frames += sign
		b.bytes += sign * e.size
		q.bytes += sign * e.size
	} else if !refusable(e.msg) {
		q.unrefusable += sign
	}
}

// dropGroup drops the waiting frames of the open group with a tag.
func (q *queue) dropGroup(b *backlog, tag wire.Tag) {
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
				q.discard(b, i)
			}
		}
	}
	b.entries.deleteFunc(func(e entry) bool { return e.msg == nil })
}

// sift drops some of what a feed has waiting.
func (q *queue) sift(id wire.FeedID, useless func(wire.Message) bool) {
	b := q.feeds[id]
	if b == nil {
		return
	}
	for i, e := range b.entries.all() {
		if useless(e.msg) {
			q.discard(b, i)
		}
	}
	if b.entries.deleteFunc(func(e entry) bool { return e.msg == nil }); b.entries.len() == 0 {
		delete(q.feeds, id)
	}
}

// remove takes out all that a feed has waiting.
func (q *queue) remove(id wire.FeedID) []entry {
	b := q.feeds[id]
	if b == nil {
		return nil
	}
	removed := slices.Clone(b.entries.all())
	for i := range b.entries.len() {
		q.discard(b, i)
	}
	b.entries = fifo[entry]{}
	delete(q.feeds, id)
	return removed
}

// discard blanks a backlog's i'th entry.
func (q *queue) discard(b *backlog, i int) {
	if i == 0 && q.cut > 0 && q.bursts.first() == b {
		q.cut = 0 // the next Large cancels it at the peer
	}
	e := &b.entries.all()[i]
	q.count(b, *e, -1)
	*e = entry{}
}

// take appends the next messages to out, until their frames fill room or none is left. It drops
// frames that have expired, so that a backlog clears in the time that its fresh part needs.
func (q *queue) take(out []wire.Message, now time.Duration, room int, withBursts bool) []wire.Message {
	turn := min(liveTurn, room) // whole even for the last feed in a write, or the same ones would always come short
	for room > 0 && q.live.len() > 0 {
		b := q.live.pop()
		if b.burst {
			continue
		}
		sent := 0
		for b.entries.len() > 0 && (sent < turn || b.endsGroup()) && !q.cuts(b) {
			if e := q.pop(b); !e.expires.passed(now) {
				out, sent = append(out, e.msg), sent+weight(e)
			}
		}
		room -= sent
		switch {
		case b.entries.len() == 0:
			q.unused = append(q.unused, b)
		case q.cuts(b):
			b.burst = true
			q.bursts.push(b)
		default:
			q.live.push(b)
		}
	}
	for withBursts && room > 0 && q.bursts.len() > 0 {
		b := q.bursts.first()
		if b.entries.len() > 0 {
			var sent int
			out, sent = q.takeBurst(out, b, now)
			room, q.turn = room-sent, q.turn+sent
		}
		if b.entries.len() == 0 || q.turn >= burstTurn && q.cut == 0 {
			q.bursts.pop()
			q.turn = 0
			if b.entries.len() > 0 {
				q.bursts.push(b)
			}
		}
	}
	return out
}

// cuts reports whether a feed's next frame is too large to go whole.
func (q *queue) cuts(b *backlog) bool { return q.piece > 0 && b.entries.first().size > q.piece }

// takeBurst appends a burst's next message, or the next piece of it.
func (q *queue) takeBurst(out []wire.Message, b *backlog, now time.Duration) (_ []wire.Message, sent int) {
	e := b.entries.first()
	if e.expires.passed(now) {
		q.cut = 0 // the next Large cancels it at the peer
		q.pop(b)
		return out, 0
	}
	size := min(cmp.Or(q.piece, pieceSize), pieceSize)
	if e.size <= size && q.cut == 0 {
		return append(out, q.pop(b).msg), weight(e)
	}
	f := e.msg.(wire.Frame)
	if q.cut == 0 {
		out = append(out, wire.Large{ID: f.ID, Tag: f.Tag, Size: e.size})
	}
	piece := f.Data[q.cut:min(q.cut+size, e.size)]
	if q.cut += len(piece); q.cut == e.size {
		q.cut = 0
		q.pop(b)
	}
	return append(out, wire.Piece{Data: piece}), len(piece)
}

func (q *queue) pop(b *backlog) entry {
	e := b.entries.pop()
	q.count(b, e, -1)
	if b.entries.len() == 0 {
		delete(q.feeds, b.id)
	}
	return e
}

// weight is roughly an entry's size on the wire.
func weight(e entry) int { return max(e.size, 24) }
