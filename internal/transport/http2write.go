package transport

import (
	"io"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/transport/socket"
)

const (
	// fullFrame is the most that a browser takes in one frame of HTTP/2, with its header.
	fullFrame = 9 + 16<<10
	// sequelWait is how long full frames wait for more. None comes if they have just used up the client's window.
	sequelWait = time.Millisecond
)

// frameBatcher lets the full frames of an answer share a system call. The library
// writes each by itself, and TLS makes two records and two calls of it. See journal/transport-costs.md.
type frameBatcher struct {
	secure io.Writer
	sock   *socket.Conn

	mu     sync.Mutex
	staged int
	timer  *time.Timer
	err    error
}

func (b *frameBatcher) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case b.err != nil:
	case len(p) == fullFrame && b.staged+len(p) < answerCost:
		b.stage(p)
	case b.staged > 0:
		b.send(p)
	default:
		b.err = b.sock.Send(b.secure, p)
	}
	if b.err != nil {
		return 0, b.err
	}
	return len(p), nil
}

func (b *frameBatcher) stage(p []byte) {
	if b.timer == nil {
		b.timer = time.AfterFunc(sequelWait, b.giveUp)
	} else if b.staged == 0 {
		b.timer.Reset(sequelWait)
	}
	b.staged, b.err = b.staged+len(p), b.sock.Stage(b.secure, p)
}

func (b *frameBatcher) giveUp() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.staged > 0 && b.err == nil {
		b.send(nil)
	}
}

// send writes what is staged, and then p. A client that takes none of it keeps it in memory.
func (b *frameBatcher) send(p []byte) {
	b.timer.Stop()
	b.sock.Account.Add(int64(b.staged))
	defer b.sock.Account.Add(-int64(b.staged))
	b.staged, b.err = 0, b.sock.Send(b.secure, p)
}
