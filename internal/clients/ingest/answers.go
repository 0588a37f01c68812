package ingest

import (
	"bytes"
	"io"
	"sync"
)

// answers is an RTMP sender's connection. Some senders never read once they are publishing, so from then
// on a write doesn't wait. It is an acknowledgement or the like, and is left out if many others are waiting.
type answers struct {
	io.ReadWriter
	publishing bool

	mu      sync.Mutex
	waiting [][]byte // of which the first is being written
}

// Write takes whole messages.
func (a *answers) Write(b []byte) (int, error) {
	const most = 16
	if !a.publishing {
		return a.ReadWriter.Write(b)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.waiting) < most {
		if a.waiting = append(a.waiting, bytes.Clone(b)); len(a.waiting) == 1 {
			go a.flush(a.waiting[0])
		}
	}
	return len(b), nil
}

// flush writes all that waits. It leaves it to the reader to find that the connection has failed.
func (a *answers) flush(next []byte) {
	for more := true; more; {
		_, _ = a.ReadWriter.Write(next)
		a.mu.Lock()
		a.waiting = a.waiting[1:]
		if more = len(a.waiting) > 0; more {
			next = a.waiting[0]
		}
		a.mu.Unlock()
	}
}
