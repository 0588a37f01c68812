package transport

import (
	"sync"
	"time"

	"golang.org/x/net/http2"
)

// sequelWait is how long part of an answer waits for more. None comes if it has just used up the client's window, or its turn.
const sequelWait = time.Millisecond

// frames follows those of HTTP/2 in one direction.
type frames struct {
	header [9]byte // of the latest
	filled int     // bytes of the next one's
	rest   int     // of the latest one's payload
}

// scan passes over p as far as the end of a header, and reports whether it came to one.
func (f *frames) scan(p []byte) (rest []byte, began bool) {
	skipped := min(f.rest, len(p))
	taken := copy(f.header[f.filled:], p[skipped:])
	if f.rest, f.filled = f.rest-skipped, f.filled+taken; f.filled == len(f.header) {
		f.rest, f.filled, began = int(f.header[0])<<16|int(f.header[1])<<8|int(f.header[2]), 0, true
	}
	return p[skipped+taken:], began
}

func (f *frames) is(kind http2.FrameType) bool { return http2.FrameType(f.header[3]) == kind }

func (f *frames) has(flag http2.Flags) bool { return http2.Flags(f.header[4]).Has(flag) }

// frameBatcher sends an answer in as few system calls as it takes. The library writes its header fields, each frame
// of its body and its end by themselves. See journal/hls-speed.md.
type frameBatcher struct {
	mu     sync.Mutex
	out    records
	frames frames
	sequel bool // the latest frame is part of an answer that goes on
	timer  *time.Timer
	armed  bool
	err    error
}

func (b *frameBatcher) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for rest := p; len(rest) > 0; {
		var began bool
		if rest, began = b.frames.scan(rest); began {
			b.sequel = (b.frames.is(http2.FrameData) || b.frames.is(http2.FrameHeaders)) && !b.frames.has(http2.FlagDataEndStream)
		}
	}
	if b.err == nil {
		b.err = b.out.stage(p)
	}
	switch {
	case b.err != nil:
	case !b.sequel:
		b.send()
	case b.timer == nil:
		b.timer, b.armed = time.AfterFunc(sequelWait, b.giveUp), true
	case !b.armed:
		b.timer.Reset(sequelWait)
		b.armed = true
	}
	if b.err != nil {
		return 0, b.err
	}
	return len(p), nil
}

func (b *frameBatcher) giveUp() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.err == nil {
		b.send()
	}
}

func (b *frameBatcher) send() {
	if b.armed {
		b.timer.Stop()
	}
	b.armed, b.err = false, b.out.send()
}
