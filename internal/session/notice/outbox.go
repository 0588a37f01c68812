package notice

import (
	"errors"
	"os"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/transport"
)

// Patience is how long a viewer may leave control messages unread.
const Patience = time.Minute

// callersWait is how much of that is the time of whoever flushes. A subscription that waited
// longer could not give up its groups, and so would keep its seat.
const callersWait = media.DefaultBudget

// Outbox lets many goroutines put messages on one stream, of whom at most one
// waits for it.
type Outbox struct {
	session transport.Session
	stream  transport.SendStream

	mu       sync.Mutex
	pending  []byte
	spare    []byte
	flushing bool
	broken   bool
}

// NewOutbox returns an Outbox for one of a session's streams.
func NewOutbox(session transport.Session, stream transport.SendStream) *Outbox {
	return &Outbox{session: session, stream: stream}
}

// Reset resets the stream.
func (o *Outbox) Reset(code lite.Code) { o.stream.Reset(transport.Code(code)) }

// Put has add append a message, unless more than limit bytes are waiting. If
// flush is returned true, the caller must see that flush is called.
func (o *Outbox) Put(limit int, add func([]byte) []byte) (ok, flush bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.broken || len(o.pending) > limit {
		return false, false
	}
	o.pending = add(o.pending)
	flush, o.flushing = !o.flushing, true
	return true, flush
}

// Flush writes what has been put. It may block, but leaves a write that is stuck to a goroutine of its own.
func (o *Outbox) Flush() {
	const worthKeeping = 512
	o.mu.Lock()
	defer o.mu.Unlock()
	for len(o.pending) > 0 && !o.broken {
		b := o.pending
		o.pending, o.spare = o.spare, nil
		o.mu.Unlock()
		transport.AccountOf(o.session).Wrote(len(b))
		n, err := o.write(b, callersWait)
		o.mu.Lock()
		if errors.Is(err, os.ErrDeadlineExceeded) {
			go o.persist(b[n:])
			return
		}
		o.broken = err != nil
		if cap(b) <= worthKeeping {
			o.spare = b[:0]
		}
	}
	o.flushing = false
}

// persist takes over from a Flush that could not write the rest of some messages.
func (o *Outbox) persist(rest []byte) {
	_, err := o.write(rest, Patience-callersWait)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		o.session.Close(transport.Code(lite.CodeTimeout.Closing()), "the viewer has stopped reading")
	}
	o.mu.Lock()
	o.broken = err != nil
	o.mu.Unlock()
	o.Flush()
}

func (o *Outbox) write(b []byte, within time.Duration) (int, error) {
	_ = o.stream.SetWriteDeadline(time.Now().Add(within))
	return o.stream.Write(b)
}
