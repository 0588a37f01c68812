package simnet

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/wire"
)

// maxWait is how long a feed's messages may wait before it takes no more frames.
const maxWait = 4 * time.Second

// throttle is the media queue of a slow link. As on a real link, feeds take turns,
// and each is bounded by itself.
type throttle struct {
	from  *end
	feeds []*backlog // in the order of their turns
	busy  bool
}

type backlog struct {
	id      wire.FeedID
	waiting []waiting
	refused bool // its next Abort takes the group's frames with it
}

type waiting struct {
	wire.Message
	since time.Duration
}

// describe returns a media message's feed and size, and whether it may be refused.
func describe(m wire.Message) (id wire.FeedID, size int, refusable bool) {
	const header = 8
	switch m := m.(type) {
	case wire.Frame:
		return m.ID, header + len(m.Data), true
	case wire.Begin:
		return m.ID, header, true
	case wire.End:
		id = m.ID
	case wire.Abort:
		id = m.ID
	case wire.Progress:
		id = m.ID
	}
	return id, header, false
}

func (t *throttle) push(m wire.Message) bool {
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
	if b.waiting = append(b.waiting, waiting{m, now}); !t.busy {
		t.sendNext()
	}
	return true
}

// drop forgets a feed that the peer has closed.
func (t *throttle) drop(id wire.FeedID) {
	t.feeds = slices.DeleteFunc(t.feeds, func(b *backlog) bool { return b.id == id })
}

func (t *throttle) sendNext() {
	if t.busy = len(t.feeds) > 0; !t.busy {
		return
	}
	b := t.feeds[0]
	m := b.waiting[0].Message
	if b.waiting = b.waiting[1:]; len(b.waiting) == 0 {
		t.feeds = t.feeds[1:]
	} else if _, isEnd := b.waiting[0].Message.(wire.End); !isEnd { // a real turn has room for that
		t.feeds = append(t.feeds[1:], b)
	}
	_, size, _ := describe(m)
	t.sendRest(m, size)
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
