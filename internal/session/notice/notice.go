// Package notice writes what a relay tells our libraries beside the groups, to viewers and publishers alike.
package notice

import (
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
)

// maxUnread is how many bytes of notices may wait for one client.
const maxUnread = 32 << 10

// Stream is one session's notices. Until the client subscribes to them, they are discarded.
type Stream struct {
	version lite.Version
	epoch   time.Time // zero of the clock in notices
	out     atomic.Pointer[Outbox]
}

// NewStream returns a Stream whose clock counts from epoch.
func NewStream(version lite.Version, epoch time.Time) *Stream {
	return &Stream{version: version, epoch: epoch}
}

// Open sends notices to out from now on, unless they already go to another.
func (s *Stream) Open(out *Outbox) bool { return s.out.CompareAndSwap(nil, out) }

// Close undoes Open.
func (s *Stream) Close(out *Outbox) { s.out.CompareAndSwap(out, nil) }

// Taken reports whether the client takes notices, as our libraries do and stock clients don't.
func (s *Stream) Taken() bool { return s.out.Load() != nil }

// Tell is Send for a notice with no Age or Next to fill in.
func (s *Stream) Tell(n *lite.Notice) { s.Send(n, time.Time{}, time.Time{}) }

// Send stamps a notice and sends it, if the client takes notices. Its Age and
// Next come from born and next, where those are set. It reports false only if the
// client has left too many unread.
func (s *Stream) Send(n *lite.Notice, born, next time.Time) bool {
	return s.SendUnless(nil, n, born, next)
}

// SendUnless is Send, but sends nothing once moot is set. So it never follows a notice that was sent after that.
func (s *Stream) SendUnless(moot *atomic.Bool, n *lite.Notice, born, next time.Time) bool {
	out := s.out.Load()
	if out == nil {
		return true
	}
	limit := maxUnread
	if n.Kind == lite.NoticeAlive {
		limit /= 8
	}
	ok, flush := out.Put(limit, func(b []byte) []byte {
		if moot != nil && moot.Load() {
			return b
		}
		now := time.Now()
		n.Now = now.Sub(s.epoch)
		if !born.IsZero() {
			n.Age = now.Sub(born)
		}
		if !next.IsZero() {
			n.Next = max(next.Sub(now), time.Millisecond)
		}
		return n.AppendFrame(b, s.version)
	})
	if flush {
		out.Flush()
	}
	return ok
}
