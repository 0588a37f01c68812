package simnet

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/wire"
)

// maxWait is how long a feed's messages may wait before it takes no more frames.
const maxWait = 4 * time.Second

// What the sockets hold of a feed can't be dropped: so much, or what the link sends in so long if that is less.
const socketBytes, socketTime = 64 << 10, 500 * time.Millisecond

// throttle is the media queue of a slow link. As on a real link, feeds take turns,
// and each is bounded by itself.
type throttle struct {
	from  *end
	feeds []*backlog // in the order of their turns
	busy  bool

	socket []wire.Message // see Link.Socket
	held   int            // their bytes
}

type backlog struct {
	id      wire.FeedID
	waiting []waiting
	refused bool // its next Abort takes the group's frames with it
}

type waiting struct {
	wire.Message
	since   time.Duration
	expires time.Time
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
	i := slices.IndexFunc(t.feeds, func(b *backlog) bool { return b.id == id })
	if i < 0 {
		i, t.feeds = len(t.feeds), append(t.feeds, &backlog{id: id})
	}
	b := t.feeds[i]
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
	if b.waiting = append(b.waiting, waiting{m, now, expires}); !t.busy {
		t.sendNext()
	}
	t.fill(t.from.link.Socket)
	return true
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

// drop takes messages out of a backlog, but for the first, and those that follow it in the sockets.
func (t *throttle) drop(b *backlog, useless func(waiting) bool) {
	l := t.from.link
	room := min(int(float64(l.rate)*socketTime.Seconds()), socketBytes)
	if l.Socket > 0 {
		room = 0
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
	m := t.socket[0]
	_, size, _ := describe(m)
	t.socket, t.held = t.socket[1:], t.held-size
	t.sendRest(m, size)
}

// fill moves messages to the socket until that holds so many bytes.
func (t *throttle) fill(bytes int) {
	for t.held < bytes && len(t.feeds) > 0 {
		m := t.takeTurn()
		_, size, _ := describe(m)
		t.socket, t.held = append(t.socket, m), t.held+size
	}
}

func (t *throttle) takeTurn() wire.Message {
	b, now := t.feeds[0], t.from.link.net.Now()
	if i := slices.IndexFunc(b.waiting, func(w waiting) bool { return !w.expires.IsZero() }); i >= 0 && b.waiting[i].expired(now) {
		t.drop(b, func(w waiting) bool { return w.expired(now) })
	}
	m := b.waiting[0].Message
	if b.waiting = b.waiting[1:]; len(b.waiting) == 0 {
		t.feeds = t.feeds[1:]
	} else if !isA[wire.Mark](m) && !b.endsGroup() { // a real turn has room for those
		t.feeds = append(t.feeds[1:], b)
	}
	return m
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

// sendRest passes the bytes that are left of m, a few at a time, since the rate may change.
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
			t.from.transmit(&t.from.media, m)
			t.sendNext()
		}
	})
}
