package notice

import (
	"errors"
	"os"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/transport"
)

// Patience is how long a viewer may leave control messages unread.
const Patience = time.Minute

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

// Flush writes what has been put. It may block.
func (o *Outbox) Flush() {
	const worthKeeping = 512
	o.mu.Lock()
	defer o.mu.Unlock()
	for len(o.pending) > 0 && !o.broken {
		b := o.pending
		o.pending, o.spare = o.spare, nil
		o.mu.Unlock()
		transport.AccountOf(o.session).Wrote(len(b))
		_ = o.stream.SetWriteDeadline(time.Now().Add(Patience))
		_, err := o.stream.Write(b)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			o.session.Close(transport.Code(lite.CodeTimeout.Closing()), "the viewer has stopped reading")
		}
		o.mu.Lock()
		o.broken = err != nil
		if cap(b) <= worthKeeping {
			o.spare = b[:0]
		}
	}
	o.flushing = false
}
