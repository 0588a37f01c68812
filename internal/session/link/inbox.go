package link

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/core/sendqueue"
	"github.com/hitless/hitless/internal/format/wire"
)

const (
	// An inbox holds no more than this, and is closed while the queue does. Together
	// they are far within the queue's bounds, so it would have refused none of it.
	inboxEntries, inboxBytes, inboxWait = 32 << 10, 8 << 20, time.Second

	// plainBytes is the most that is sent as it came, with no sorting by feed.
	plainBytes = 4 * writeSize
	// keptItems is the most room that is kept for reuse.
	keptItems = 8 << 10
)

// An inbox takes a lane's messages unless it is far behind. Every frame that a
// relay forwards is queued under its shard's lock, once for each peer; this way that costs an
// append, and each sender orders its own messages, on a core of its own.
type inbox struct {
	clock  *clock
	closed atomic.Bool // the queue must judge each message
	dirty  atomic.Bool // something has come since pending was called

	mu  sync.Mutex
	now time.Duration // when it became dirty
	contents
}

// contents is what an inbox holds.
type contents struct {
	items   []item
	bytes   int
	urgency urgency
	last    wire.FeedID
	run     int  // of its frames in a row
	spare   bool // some item is
	burst   bool // some feed sent more frames in a row than a live one does
}

// plain reports whether the items may all go, and the order in which they came is as good as any.
func (c *contents) plain(now time.Duration) bool {
	return !c.burst && c.bytes <= plainBytes && !slices.ContainsFunc(c.items, func(it item) bool { return it.expires.Passed(now) })
}

// An item is a feed's message. A frame is held as it is, which saves an allocation.
type item struct {
	wire.Frame              // only its ID, if other is set
	other      wire.Message // any other kind
	at         time.Duration
	expires    sendqueue.Expiry
	spare      bool // its feed is; see wire.Want
}

func (it *item) entry() sendqueue.Entry {
	if it.other != nil {
		return sendqueue.NewEntry(it.other, it.at, 0)
	}
	return sendqueue.NewEntry(it.Frame, it.at, it.expires)
}

// put reports false if the item must go to the queue instead.
func (in *inbox) put(it *item) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.noteArrival(); in.closed.Load() {
		return false
	}
	in.add(it)
	return true
}

// putAll takes items even if it is closed.
func (in *inbox) putAll(items []item) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.noteArrival()
	for i := range items {
		in.add(&items[i])
	}
}

// noteArrival notes that something has come, and closes the inbox if it is full.
func (in *inbox) noteArrival() {
	if !in.dirty.Load() {
		in.dirty.Store(true)
		in.now = in.clock.now()
	}
	if n := len(in.items); n >= inboxEntries || in.bytes >= inboxBytes || n > 0 && in.now-in.items[0].at > inboxWait {
		in.closed.Store(true)
	}
}

func (in *inbox) add(it *item) {
	if in.last != it.ID {
		in.last, in.run = it.ID, 0
	}
	if it.other != nil {
		in.urgency = max(in.urgency, urgencyOf(it.other))
	} else if in.run++; in.run > sendqueue.LiveFrames {
		in.burst = true
	}
	it.at, in.spare = in.now, in.spare || it.spare
	in.items, in.bytes = append(in.items, *it), in.bytes+len(it.Data)
}

// empty returns all that it holds, and goes on with the given slice, which must be cleared.
func (in *inbox) empty(next []item) contents {
	if cap(next) > keptItems {
		next = nil
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	all := in.contents
	in.contents = contents{items: next[:0]}
	return all
}

// pending returns what waits. Whoever goes on to see that it is sent says so with flushing.
func (in *inbox) pending(flushing bool) (bytes int, pressing urgency) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if flushing {
		in.dirty.Store(false)
	}
	return in.bytes, in.urgency
}
