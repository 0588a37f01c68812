package simnet

import (
	"cmp"
	"time"

	"github.com/hitless/hitless/internal/core/sendqueue"
	"github.com/hitless/hitless/internal/format/wire"
)

// What a real lane writes ahead on a link that it knows to be narrow, and the size of each write, in the link's time.
const primaryAhead, spareAhead, writeTakes = 200 * time.Millisecond, 35 * time.Millisecond, 35 * time.Millisecond

// throttle is the media lane of a slow link: the real lanes' queue, and a socket. What is in that leaves
// in order, and can't be dropped or overtaken.
type throttle struct {
	from  *end
	queue sendqueue.Queue
	spare map[wire.FeedID]bool
	busy  bool

	socket []wire.Message
	held   int // its bytes

	large wire.Large // the frame that is arriving in pieces,
	data  []byte     // and those so far
}

// HeaderSize is the bytes that each message takes of a slow link, besides a frame.
const HeaderSize = 8

// sizeOf returns roughly what a message takes of the line.
func sizeOf(m wire.Message) int {
	switch m := m.(type) {
	case wire.Frame:
		return HeaderSize + len(m.Data)
	case wire.Piece:
		return len(m.Data) // real ones are large, so their headers don't count
	}
	return HeaderSize
}

func (t *throttle) push(m wire.Message, expires time.Time) bool {
	id, _ := wire.FeedOf(m)
	taken := t.queue.Push(id, t.spare[id], sendqueue.NewEntry(m, t.from.link.net.elapsed, sendqueue.ExpiryAt(expires, Start)))
	t.wake()
	return taken
}

// heed takes a request for a feed.
func (t *throttle) heed(id wire.FeedID, want wire.Want) {
	t.queue.Heed(id, t.spare[id], want)
	t.spare[id] = want.Spare
}

func (t *throttle) forget(id wire.FeedID) {
	t.queue.Remove(id)
	delete(t.spare, id)
}

// wake has the lane write once the relay has finished its batch, as a real one does.
func (t *throttle) wake() {
	if t.busy {
		t.from.link.net.After(0, t.write)
		return
	}
	t.busy = true
	t.from.link.net.After(0, t.sendNext)
}

// bytesIn returns what the link carries in a time.
func (t *throttle) bytesIn(d time.Duration) int {
	return max(int(float64(cmp.Or(t.from.link.rate, 1<<30))*d.Seconds()), 1)
}

// write fills the socket from the queue.
func (t *throttle) write() {
	for t.queue.Len() > 0 {
		ahead, spare := cmp.Or(t.from.link.Socket, t.bytesIn(primaryAhead)), t.queue.Primary.Len() == 0
		if spare {
			ahead = t.bytesIn(spareAhead)
		}
		if t.held >= ahead {
			return
		}
		size := t.bytesIn(writeTakes)
		for _, m := range t.queue.Take(nil, t.from.link.net.elapsed, spare, size, size, true) {
			t.socket, t.held = append(t.socket, m), t.held+sizeOf(m)
		}
	}
}

func (t *throttle) sendNext() {
	t.write()
	if t.busy = len(t.socket) > 0; !t.busy {
		return
	}
	m := t.socket[0]
	t.socket, t.held = t.socket[1:], t.held-sizeOf(m)
	t.sendRest(m, sizeOf(m))
}

// sendRest passes the bytes that are left of a message, a few at a time, since the rate may change.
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
			t.sent(m)
			t.sendNext()
		}
	})
}

// sent takes a message that has left the socket, and joins pieces as a real link's reader does.
func (t *throttle) sent(m wire.Message) {
	switch m := m.(type) {
	case wire.Large:
		t.large, t.data = m, nil
	case wire.Piece:
		if t.data = append(t.data, m.Data...); len(t.data) == t.large.Size {
			t.sent(wire.Frame{ID: t.large.ID, Tag: t.large.Tag, Data: t.data})
		}
	default:
		t.from.transmit(&t.from.media, m)
	}
}
