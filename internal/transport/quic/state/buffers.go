package state

import (
	"math"
	"slices"
	"sort"

	"github.com/hitless/hitless/internal/format/media"
)

// outgoing is the bytes of a stream that the peer may still need. It refers to its writers' own, so
// a group is held once for all of its viewers.
type outgoing struct {
	chunks    []chunk
	sent, end int64 // offsets
	acked     coverage
	lost      spans
}

// chunk is one write: some bytes, or a list of frames.
type chunk struct {
	start, end int64 // offsets; start is that of data
	data       []byte
	frames     []media.Frame
	frame      int // which of them data is
}

func (o *outgoing) write(data []byte) { o.add(chunk{data: data}, int64(len(data))) }

func (o *outgoing) add(c chunk, size int64) {
	if size > 0 {
		c.start, c.end = o.end, o.end+size
		o.chunks, o.end = append(o.chunks, c), c.end
	}
}

// from returns as many of the bytes from an offset on as lie together.
func (c *chunk) from(offset int64) []byte {
	for offset >= c.start+int64(len(c.data)) {
		c.frame++
		c.start, c.data = c.start+int64(len(c.data)), c.frames[c.frame]
	}
	for offset < c.start {
		c.frame--
		c.data = c.frames[c.frame]
		c.start -= int64(len(c.data))
	}
	return c.data[offset-c.start:]
}

func (o *outgoing) chunkAt(offset int64) int {
	return sort.Search(len(o.chunks), func(i int) bool { return o.chunks[i].end > offset })
}

// next returns what to send: a repair, or else up to credit new bytes.
func (o *outgoing) next(credit int64) (offset, length int64) {
	if len(o.lost) > 0 {
		return o.lost[0].From, o.lost[0].To - o.lost[0].From
	}
	return o.sent, max(min(o.end-o.sent, credit), 0)
}

// take appends the start of what next returned.
func (o *outgoing) take(b []byte, offset, length int64) []byte {
	to := offset + length
	if offset < o.sent {
		o.lost.remove(offset, to)
	} else {
		o.sent = to
	}
	for i := o.chunkAt(offset); offset < to; i++ {
		for c := &o.chunks[i]; offset < min(c.end, to); {
			data := c.from(offset)
			n := min(int64(len(data)), c.end-offset, to-offset)
			b, offset = append(b, data[:n]...), offset+n
		}
	}
	return b
}

// ack returns how many of the bytes had not been acknowledged.
func (o *outgoing) ack(from, to int64) int64 {
	if len(o.lost) > 0 {
		o.lost.remove(from, to)
	}
	added := o.acked.add(from, to)
	for len(o.chunks) > 0 && o.chunks[0].end <= o.acked.whole {
		if o.chunks[0] = (chunk{}); len(o.chunks) == 1 {
			o.chunks = o.chunks[:0] // which keeps its place for the next write
		} else {
			o.chunks = o.chunks[1:]
		}
	}
	return added
}

func (o *outgoing) lose(from, to int64) {
	o.lost.add(max(from, o.acked.whole), min(to, o.end))
	for _, s := range o.acked.beyond[o.acked.beyond.after(from):] {
		if s.From >= to {
			break
		}
		o.lost.remove(s.From, s.To)
	}
}

// cut drops the bytes from an offset on.
func (o *outgoing) cut(end int64) {
	i := o.chunkAt(end)
	if i < len(o.chunks) && end > o.acked.whole && (i == 0 || o.chunks[i-1].end < end) {
		o.chunks[i].end = end
		i++
	}
	o.chunks, o.end = slices.Delete(o.chunks, i, len(o.chunks)), end
	o.lost.remove(end, math.MaxInt64)
}

// incoming puts the bytes of a stream in order. Each lies at its own offset in one buffer,
// so flow control bounds the memory however small the frames are.
type incoming struct {
	buffer []byte
	start  int   // where in buffer the next byte to be read is
	read   int64 // its offset
	have   coverage
}

// put reports false if the stream has more gaps than lost packets can explain.
func (in *incoming) put(offset int64, data []byte) bool {
	const fewGaps, bytesPerGap = 64, 256
	end := offset + int64(len(data))
	if end <= in.have.whole || len(data) == 0 {
		return true
	}
	if offset < in.have.whole {
		offset, data = in.have.whole, data[in.have.whole-offset:]
	}
	size := max(int(end-in.read), len(in.buffer)-in.start)
	if in.start+size > cap(in.buffer) {
		unread := in.buffer[in.start:]
		if size > cap(in.buffer)/2 {
			in.buffer = make([]byte, 0, max(size, 2*min(size, cap(in.buffer))))
		}
		in.buffer, in.start = append(in.buffer[:0], unread...), 0
	}
	in.buffer = in.buffer[:in.start+size]
	copy(in.buffer[in.start+int(offset-in.read):], data)
	in.have.add(offset, end)
	return len(in.have.beyond) <= fewGaps+size/bytesPerGap
}

// ready returns the bytes that can be read.
func (in *incoming) ready() []byte { return in.buffer[in.start:][:in.have.whole-in.read] }

// worthKeeping is the largest buffer that outlasts its bytes. It holds a packet, and is part of what any stream costs.
const worthKeeping = 2 << 10

// held is the room that unread bytes take. It must be 0 for a stream that is read promptly, or its client would pass for a hog.
func (in *incoming) held() int {
	if len(in.buffer) == 0 {
		return 0
	}
	return cap(in.buffer)
}

func (in *incoming) skip(n int) {
	in.read += int64(n)
	if in.start += n; in.start < len(in.buffer) {
		return
	}
	if in.buffer, in.start = in.buffer[:0], 0; cap(in.buffer) > worthKeeping {
		in.buffer = nil
	}
}
