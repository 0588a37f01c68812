package link

import (
	"sync"
	"time"

	"github.com/hitless/hitless/internal/wire"
)

// What an inbox holds is far within a queue's bounds, so the queue refuses none of it.
const inboxEntries, inboxBytes, inboxWait = 8192, 1 << 20, 100 * time.Millisecond

// An inbox takes a lane's messages while its sender keeps up. Every frame that a
// relay forwards is queued under one lock, once for each peer; this way that costs an
// append, and each sender sorts its own messages by feed, on a core of its own.
type inbox struct {
	mu      sync.Mutex
	closed  bool // the queue has a backlog, and must judge each message
	letters []letter
	bytes   int
	haste   haste
}

type letter struct {
	id  wire.FeedID
	msg wire.Message
	at  time.Duration
}

// put reports false if the message must go to the queue instead.
func (in *inbox) put(id wire.FeedID, m wire.Message, now time.Duration) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.closed || len(in.letters) >= inboxEntries || in.bytes >= inboxBytes || len(in.letters) > 0 && now-in.letters[0].at > inboxWait {
		return false
	}
	if f, ok := m.(wire.Frame); ok {
		in.bytes += len(f.Data)
	}
	in.letters, in.haste = append(in.letters, letter{id, m, now}), max(in.haste, hasteOf(m))
	return true
}

// empty returns all that it holds, and goes on with the spare slice.
func (in *inbox) empty(spare []letter) ([]letter, haste) {
	in.mu.Lock()
	defer in.mu.Unlock()
	letters, pressing := in.letters, in.haste
	in.letters, in.bytes, in.haste = spare[:0], 0, mayLinger
	return letters, pressing
}

func (in *inbox) pending() (bytes int, pressing haste) {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.bytes, in.haste
}

func (in *inbox) setClosed(closed bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.closed = closed
}
