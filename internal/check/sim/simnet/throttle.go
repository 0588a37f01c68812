package simnet

import (
	"math"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/wire"
)

// maxWait is how long a feed's messages may wait before it takes no more frames.
const maxWait = 4 * time.Second

// What the sockets hold of a feed can't be dropped: so much, or what the link sends in so long if that is less.
const socketBytes, socketTime = 64 << 10, 500 * time.Millisecond

// Spare frames go to the socket in pieces that each take sparePiece, and only while that holds less than one.
// So a primary frame waits for up to three, which is about what a real lane writes ahead.
const sparePiece = 35 * time.Millisecond

// primaryAhead is what a real lane writes ahead of a primary feed.
const primaryAhead = 200 * time.Millisecond

// throttle is the media queue of a slow link. As on a real link, feeds take turns, each is bounded
// by itself, and those that are spare go only while no other waits.
type throttle struct {
	from  *end
	feeds []*backlog // in the order of their turns
	spare map[wire.FeedID]bool
	busy  bool

	socket []piece // see Link.Socket
	held   int     // their bytes
}

// piece is some bytes of a message, which is set if they are its last.
type piece struct {
	wire.Message
	size int
}

type backlog struct {
	id      wire.FeedID
	waiting []waiting
	old     bool // these are a spare feed's reports that have waited too long, and go as primary
	refused bool // its next Abort takes the group's frames with it
}

type waiting struct {
	wire.Message
	since   time.Duration
	expires time.Time
	sent    int // bytes that have gone in pieces
}

func (w waiting) expired(now time.Time) bool { return !w.expires.IsZero() && now.After(w.expires) }

// describe returns a media message's feed and size, and whether it may be refused.
func describe(m wire.Message) (id wire.FeedID, size int, refusable bool) {
	const header = 8
	switch m := m.(type) {
	case wire.Frame:
		return m.ID, header + len(m.Data), true
	case wire.Begin:
		return m.ID, header, true
	}
	id, _ = wire.FeedOf(m)
	return id, header, false
}

func (t *throttle) push(m wire.Message, expires time.Time) bool {
	now := t.from.link.net.elapsed
	id, _, refusable := describe(m)
	b := t.backlogOf(id, false)
	// What is too old of a spare feed makes way, and its reports go as primary.
	for t.spare[id] && len(b.waiting) > 0 && now-b.waiting[0].since > maxWait {
		if w := b.waiting[0]; !isA[wire.Frame](w.Message) && !isA[wire.Mark](w.Message) {
			old := t.backlogOf(id, true)
			old.waiting = append(old.waiting, w)
		} else if isA[wire.Frame](w.Message) && !w.expired(t.from.link.net.Now()) {
			break
		}
		b.waiting = b.waiting[1:]
	}
	if refusable && len(b.waiting) > 0 && now-b.waiting[0].since > maxWait {
		b.refused = true
		return false
	}
	if abort, ok := m.(wire.Abort); ok && b.refused {
		b.refused = false
		b.waiting = slices.DeleteFunc(b.waiting, func(w waiting) bool {
			f, ok := w.Message.(wire.Frame)
			return ok && f.Tag == abort.Tag
		})
	}
	if b.waiting = append(b.waiting, waiting{Message: m, since: now, expires: expires}); !t.busy {
		t.sendNext()
	}
	t.fill(t.from.link.Socket)
	return true
}

// backlogOf returns one of a feed's two backlogs. The caller leaves something in it.
func (t *throttle) backlogOf(id wire.FeedID, old bool) *backlog {
	i := slices.IndexFunc(t.feeds, func(b *backlog) bool { return b.id == id && b.old == old })
	if i < 0 {
		i, t.feeds = len(t.feeds), append(t.feeds, &backlog{id: id, old: old})
	}
	return t.feeds[i]
}

// rejoin puts a feed's old reports back in front of the rest, so that its order holds once it is primary.
func (t *throttle) rejoin(id wire.FeedID) {
	if i := slices.IndexFunc(t.feeds, func(b *backlog) bool { return b.id == id && b.old }); i >= 0 {
		b := t.backlogOf(id, false)
		b.waiting = append(t.feeds[i].waiting, b.waiting...)
		t.feeds = slices.Delete(t.feeds, i, i+1)
	}
}

// heed takes a request for a feed.
func (t *throttle) heed(id wire.FeedID, want wire.Want) {
	if useless := want.Sieve(); useless != nil {
		t.sift(id, useless)
	}
	if want.Spare && !t.spare[id] {
		t.commit(id)
	}
	if delete(t.spare, id); want.Spare {
		t.spare[id] = true
	} else {
		t.rejoin(id)
	}
}

// commit moves to the socket what a real lane would have written already of a feed that was primary until now.
func (t *throttle) commit(id wire.FeedID) {
	for room := int(float64(t.from.link.rate) * primaryAhead.Seconds()); t.held < room; {
		i := slices.IndexFunc(t.feeds, func(b *backlog) bool { return b.id == id })
		if i < 0 {
			return
		}
		p := t.takeTurn(i, room-t.held)
		t.socket, t.held = append(t.socket, p), t.held+p.size
	}
}

// sift drops some of what a feed has waiting.
func (t *throttle) sift(id wire.FeedID, useless func(wire.Message) bool) {
	t.feeds = slices.DeleteFunc(t.feeds, func(b *backlog) bool {
		if b.id == id {
			t.drop(b, func(w waiting) bool { return useless(w.Message) })
		}
		return len(b.waiting) == 0
	})
}

// drop takes messages out of a backlog, but for the first, and those that follow it in the sockets. A spare feed has none there.
func (t *throttle) drop(b *backlog, useless func(waiting) bool) {
	l := t.from.link
	room := min(int(float64(l.rate)*socketTime.Seconds()), socketBytes)
	if l.Socket > 0 {
		room = 0
	}
	if t.spare[b.id] {
		room = -1
	}
	b.waiting = slices.DeleteFunc(b.waiting, func(w waiting) bool {
		if room < 0 {
			return useless(w)
		}
		_, size, _ := describe(w.Message)
		room -= size
		return false
	})
}

func (t *throttle) sendNext() {
	t.fill(max(t.from.link.Socket, 1))
	if t.busy = len(t.socket) > 0; !t.busy {
		return
	}
	p := t.socket[0]
	t.socket, t.held = t.socket[1:], t.held-p.size
	t.sendRest(p.Message, p.size)
}

// fill moves messages to the socket: primary ones until that holds so many bytes, and then spare ones.
func (t *throttle) fill(bytes int) {
	for len(t.feeds) > 0 {
		i, most := slices.IndexFunc(t.feeds, func(b *backlog) bool { return b.old || !t.spare[b.id] }), math.MaxInt
		if rate := t.from.link.rate; i < 0 && rate > 0 {
			most = max(int(float64(rate)*sparePiece.Seconds()), 1)
			bytes = most
		}
		if t.held >= bytes {
			return
		}
		p := t.takeTurn(max(i, 0), most)
		t.socket, t.held = append(t.socket, p), t.held+p.size
	}
}

// takeTurn takes up to so many bytes of the i'th feed's next message.
func (t *throttle) takeTurn(i, most int) piece {
	b, now := t.feeds[i], t.from.link.net.Now()
	if i := slices.IndexFunc(b.waiting, func(w waiting) bool { return !w.expires.IsZero() }); i >= 0 && b.waiting[i].expired(now) {
		t.drop(b, func(w waiting) bool { return w.expired(now) })
	}
	var p piece
	if len(b.waiting) > 0 {
		w := &b.waiting[0]
		_, size, _ := describe(w.Message)
		if size-w.sent > most {
			w.sent += most
			return piece{size: most}
		}
		p, b.waiting = piece{w.Message, size - w.sent}, b.waiting[1:]
	}
	if len(b.waiting) == 0 {
		t.feeds = slices.Delete(t.feeds, i, i+1)
	} else if !isA[wire.Mark](p.Message) && !b.endsGroup() { // a real turn has room for those
		t.feeds = append(slices.Delete(t.feeds, i, i+1), b)
	}
	return p
}

// endsGroup reports whether a group's End is next, or follows only the report of it.
func (b *backlog) endsGroup() bool {
	i := slices.IndexFunc(b.waiting, func(w waiting) bool { return !isA[wire.Progress](w.Message) })
	return i >= 0 && isA[wire.End](b.waiting[i].Message)
}

func isA[M wire.Message](m wire.Message) bool {
	_, ok := m.(M)
	return ok
}

// sendRest passes the bytes that are left of a piece, a few at a time, since the rate may change.
func (t *throttle) sendRest(m wire.Message, left int) {
	l, part, takes := t.from.link, left, time.Duration(0)
	if l.rate > 0 {
		part = min(left, max(l.rate/10, 1))
		takes = time.Duration(part) * time.Second / time.Duration(l.rate)
	}
	l.net.After(takes, func() {
		switch {
		case !t.from.up():
		case part < left:
			t.sendRest(m, left-part)
		default:
			if m != nil {
				t.from.transmit(&t.from.media, m)
			}
			t.sendNext()
		}
	})
}
