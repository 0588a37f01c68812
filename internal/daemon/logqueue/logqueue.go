// Package logqueue keeps a log's reader from holding up the program that writes
// it: a paused terminal, a full pipe or a stuck log daemon must not stop video.
package logqueue

import (
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"
)

const (
	// maxQueued is some 5,000 lines.
	maxQueued = 1 << 20
	// flushWait bounds the wait for the reader at exit.
	flushWait = time.Second
)

// Format makes a handler that writes each record with one call.
type Format func(io.Writer) slog.Handler

// New returns a logger that never waits for out. Lines that find the queue full are
// dropped, and a later line counts them. Call flush before the process exits.
func New(out io.Writer, format Format) (log *slog.Logger, flush func()) {
	q := &queue{out: out, direct: slog.New(format(out))}
	return slog.New(format(q)), q.flush
}

type queue struct {
	out    io.Writer
	direct *slog.Logger // for the goroutine that writes

	mu      sync.Mutex
	lines   [][]byte
	size    int
	dropped int           // since the last of lines
	emptied chan struct{} // closed when the goroutine ends; nil while there is none
}

func (q *queue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.dropped > 0 || q.size+len(line) > maxQueued {
		q.dropped++
	} else {
		q.lines, q.size = append(q.lines, slices.Clone(line)), q.size+len(line)
	}
	if q.emptied == nil {
		q.emptied = make(chan struct{})
		go q.run()
	}
	return len(line), nil
}

func (q *queue) run() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.lines) > 0 || q.dropped > 0 {
		lines, dropped := q.lines, q.dropped
		q.lines, q.size, q.dropped = nil, 0, 0
		q.mu.Unlock()
		for _, line := range lines {
			_, _ = q.out.Write(line) // there is nowhere to report a failure
		}
		if dropped > 0 {
			q.direct.Error("the log was not being read, so lines were dropped", "lines", dropped)
		}
		q.mu.Lock()
	}
	close(q.emptied)
	q.emptied = nil
}

func (q *queue) flush() {
	q.mu.Lock()
	emptied := q.emptied
	q.mu.Unlock()
	if emptied != nil {
		select {
		case <-emptied:
		case <-time.After(flushWait):
		}
	}
}
