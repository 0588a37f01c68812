// Package sendqueue decides the order in which one connection between relays sends its feeds' messages, and what it drops.
// It does no I/O and reads no clock, so real links and the simulator's run the same code.
package sendqueue

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/wire"
)

// A Queue holds what waits for one connection. The zero value is empty.
type Queue struct {
	Primary, Spare Class // see wire.Want.Spare
}

// An Entry is a message that waits.
type Entry struct {
	msg     wire.Message
	size    int // of a Frame's data; otherwise 0
	at      time.Duration
	expires Expiry
}

// NewEntry returns the entry of a message that was queued at a time on the connection's clock. Only frames expire.
func NewEntry(m wire.Message, at time.Duration, expires Expiry) Entry {
	f, _ := m.(wire.Frame)
	return Entry{m, len(f.Data), at, expires}
}

// At returns when the entry was queued.
func (e Entry) At() time.Duration { return e.at }

// An Expiry is the time on the connection's clock after which a frame is of no use, or 0 for never.
type Expiry time.Duration

// ExpiryAt returns the Expiry for a time, which may be zero, on a clock that began at epoch.
func ExpiryAt(t, epoch time.Time) Expiry {
	if t.IsZero() {
		return 0
	}
	return Expiry(max(t.Sub(epoch), 1))
}

// Passed reports whether the frame is of no use by now.
func (e Expiry) Passed(now time.Duration) bool { return e != 0 && now > time.Duration(e) }

// Of returns one of the two classes.
func (q *Queue) Of(spare bool) *Class {
	if spare {
		return &q.Spare
	}
	return &q.Primary
}

// Len counts the messages that wait.
func (q *Queue) Len() int { return q.Primary.entries + q.Spare.entries }

// Bytes returns the size of the frames that wait.
func (q *Queue) Bytes() int { return q.Primary.bytes + q.Spare.bytes }

// Overflows reports whether so many messages wait that can't be refused that the connection must close.
func (q *Queue) Overflows() bool { return q.Primary.unrefusable+q.Spare.unrefusable >= maxUnrefusable }

// Push adds a message of a feed, or reports false if the feed is past its bounds. Only a Begin or a Frame is refused.
func (q *Queue) Push(id wire.FeedID, spare bool, e Entry) bool {
	if spare {
		q.clearOldSpares(id, e.at)
	}
	return q.Of(spare).push(id, e)
}

// clearOldSpares keeps a spare feed that gets no room from being refused its fresh groups. What has waited
// too long makes way: expired frames are dropped, and the reports between them go as primary.
func (q *Queue) clearOldSpares(id wire.FeedID, now time.Duration) {
	c := &q.Spare
	for b := c.feeds[id]; b != nil && now-b.entries.first().at > MaxWait; b = c.feeds[id] {
		e := b.entries.first()
		if e.size > 0 && !e.expires.Passed(now) {
			return
		}
		if c.cut > 0 && c.bursts.first() == b {
			c.cut = 0
		}
		if c.pop(b); e.size == 0 && !is[wire.Mark](e.msg) {
			q.Primary.Add(id, e)
		}
	}
}

// Heed applies a request to all that its feed has waiting: it drops what has become useless, and moves the rest to the request's class.
func (q *Queue) Heed(id wire.FeedID, wasSpare bool, want wire.Want) {
	if want.Spare != wasSpare {
		q.Of(wasSpare).moveTo(q.Of(want.Spare), id)
	}
	if useless := want.Sieve(); useless != nil {
		q.Primary.sift(id, useless)
		q.Spare.sift(id, useless)
	}
}

// Remove takes out all that a feed has waiting.
func (q *Queue) Remove(id wire.FeedID) []Entry {
	return append(q.Primary.remove(id), q.Spare.remove(id)...)
}

// Take returns the next messages of one class, appended to out, until their frames fill room or none is left.
// Spare frames that are larger than piece go in pieces, so that a primary frame never waits behind a whole one.
func (q *Queue) Take(out []wire.Message, now time.Duration, spare bool, room, piece int, withBursts bool) []wire.Message {
	q.Spare.piece = piece
	out = q.Of(spare).take(out, now, room, withBursts)
	if !spare && slices.ContainsFunc(out, is[wire.Large]) {
		q.Spare.cut = 0 // that has cancelled the spare frame which was going in pieces
	}
	return out
}

func is[M wire.Message](m wire.Message) bool {
	_, ok := m.(M)
	return ok
}
