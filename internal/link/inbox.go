package link

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/wire"
)

const (
	// An inbox holds no more than this, and is closed while the queue does. Together
	// they are far within the queue's bounds, so it would have refused none of it.
	inboxEntries, inboxBytes, inboxWait = 32 << 10, 8 << 20, time.Second

	// plainBytes is the most that is sent as it came, with no sorting by feed.
	plainBytes = 4 * writeSize
	// keptLetters is the most room that is kept for reuse.
	keptLetters = 8 << 10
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
	mail
}

// mail is what an inbox holds.
type mail struct {
	letters []letter
	bytes   int
	haste   haste
	last    wire.FeedID
	run     int  // of its frames in a row
	burst   bool // some feed sent more frames in a row than a live one does
}

// plain reports whether the letters may all go, and the order in which they came is as good as any.
func (m *mail) plain(now time.Duration) bool {
	return !m.burst && m.bytes <= plainBytes && !slices.ContainsFunc(m.letters, func(l letter) bool { return l.expires.passed(now) })
}

// A letter is a feed's message. A frame is held as it is, which saves an allocation.
type letter struct {
	wire.Frame              // only its ID, if other is set
	other      wire.Message // any other kind
	at         time.Duration
	expires    expiry
}

// An expiry is the time on the link's clock after which a frame is of no use, or 0 for never.
type expiry time.Duration

func (e expiry) passed(now time.Duration) bool { return e != 0 && now > time.Duration(e) }

func (l *letter) entry() entry {
	if l.other != nil {
		return entry{msg: l.other, at: l.at}
	}
	return entry{msg: l.Frame, size: len(l.Data), at: l.at, expires: l.expires}
}

// put reports false if the letter must go to the queue instead.
func (in *inbox) put(l *letter) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.admit(); in.closed.Load() {
		return false
	}
	in.add(l)
	return true
}

// putAll takes letters even if it is closed.
func (in *inbox) putAll(letters []letter) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.admit()
	for i := range letters {
		in.add(&letters[i])
	}
}

// admit notes that something has come, and closes the inbox if it is full.
func (in *inbox) admit() {
	if !in.dirty.Load() {
		in.dirty.Store(true)
		in.now = in.clock.now()
	}
	if n := len(in.letters); n >= inboxEntries || in.bytes >= inboxBytes || n > 0 && in.now-in.letters[0].at > inboxWait {
		in.closed.Store(true)
	}
}

func (in *inbox) add(l *letter) {
	if in.last != l.ID {
		in.last, in.run = l.ID, 0
	}
	if l.other != nil {
		in.haste = max(in.haste, hasteOf(l.other))
	} else if in.run++; in.run > liveFrames {
		in.burst = true
	}
	l.at = in.now
	in.letters, in.bytes = append(in.letters, *l), in.bytes+len(l.Data)
}

// empty returns all that it holds, and goes on with the spare slice, which must be cleared.
func (in *inbox) empty(spare []letter) mail {
	if cap(spare) > keptLetters {
		spare = nil
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	all := in.mail
	in.mail = mail{letters: spare[:0]}
	return all
}

// pending returns what waits. Whoever goes on to see that it is sent says so with flushing.
func (in *inbox) pending(flushing bool) (bytes int, pressing haste) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if flushing {
		in.dirty.Store(false)
	}
	return in.bytes, in.haste
}
