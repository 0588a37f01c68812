package state

import (
	"iter"
	"maps"
	"time"

	"github.com/hitless/hitless/internal/transport/quic/packet"
)

// The directions, as a stream's ID has them in its second bit. Its first is set if the server opened it.
const bidi, uni = 0, 1

// credit is how much the server may send or open.
type credit struct {
	used, limit int64
	told        complaint
}

func (c *credit) left() int64       { return c.limit - c.used }
func (c *credit) raise(limit int64) { c.limit = max(c.limit, limit) }

// window is how much a client may send or open: size beyond what has been released.
type window struct{ used, released, limit, size int64 }

func newWindow(size int64) window { return window{limit: size, size: size} }

// release reports whether the limit has risen. It does so once that would add a third to what the client has left.
func (w *window) release(n int64) bool {
	w.released += n
	gain := w.released + w.size - w.limit
	if gain <= 0 || 3*gain < w.limit-w.used {
		return false
	}
	w.limit += gain
	return true
}

// streamTable is a connection's streams, and their flow control.
type streamTable struct {
	streams map[int64]*Stream
	found   *Stream // by the last look-up
	queue   queue   // of those that may have something to send
	starved []*Stream
	changed []*Stream
	taken   int // of changed

	ours         [2]credit // by direction
	theirs       [2]window
	credit       credit
	window       window
	streamWindow int64

	unsent, owed int64 // bytes, of all streams
	buffered     int64

	series []*Stream     // the newest of each
	expiry time.Duration // none of their streams expires before this
}

// Stream is a stream of either kind. A side that it lacks counts as over.
type Stream struct {
	// Owner is for the connection's owner.
	Owner any

	conn                     *Conn
	id                       int64
	behind                   *Stream // in the queue
	queued, starved, changed bool
	sendSide
	receiveSide
}

// ID returns the stream's number.
func (s *Stream) ID() int64 { return s.id }

// Bidirectional reports whether the stream has both sides.
func (s *Stream) Bidirectional() bool { return direction(s.id) == bidi }

func direction(id int64) int64 { return id >> 1 & 1 }
func isOurs(id int64) bool     { return id&1 == 1 }

// queue is the streams that take turns, a packet each.
type queue struct{ first, last *Stream }

func (q *queue) push(s *Stream) {
	if s.queued {
		return
	}
	if s.queued = true; q.first == nil {
		q.first = s
	} else {
		q.last.behind = s
	}
	q.last = s
}

func (q *queue) pop() {
	s := q.first
	if q.first, s.behind, s.queued = s.behind, nil, false; q.first == nil {
		q.last = nil
	}
}

func (c *Conn) setLimits(l Limits) {
	c.window, c.streamWindow = newWindow(l.Data), l.StreamData
	c.theirs = [2]window{bidi: newWindow(l.BidiStreams), uni: newWindow(l.UniStreams)}
}

// Widen raises how many unread bytes and unidirectional streams the client may have.
func (c *Conn) Widen(bytes, streams int64) {
	c.window.size, c.theirs[uni].size = max(c.window.size, bytes), max(c.theirs[uni].size, streams)
	c.releaseBytes(0)
	c.releaseStreams(uni, 0)
}

func (c *Conn) releaseBytes(n int64) {
	if c.window.release(n) {
		c.due |= maxDataDue
	}
}

func (c *Conn) releaseStreams(direction, n int64) {
	if c.theirs[direction].release(n) {
		c.due |= maxStreamsDue << direction
	}
}

// Load returns what the client makes the connection hold: streams that it has opened, and room for bytes that it has sent and for packets that it has not acknowledged.
func (c *Conn) Load() (bidiStreams, uniStreams, bytes int64) {
	return c.theirs[bidi].used - c.theirs[bidi].released, c.theirs[uni].used - c.theirs[uni].released, c.buffered + c.app.history.excess()
}

// Backlog returns how many bytes of all streams have not been sent, and how many the client lacks.
func (c *Conn) Backlog() (unsent, owed int64) { return c.unsent, c.owed }

// Streams lists the streams that are not over.
func (c *Conn) Streams() iter.Seq[*Stream] { return maps.Values(c.streams) }

func directionOf(bidirectional bool) int64 {
	if bidirectional {
		return bidi
	}
	return uni
}

// CanOpen reports whether the client's limit allows another stream, and maxOwnStreams does.
func (c *Conn) CanOpen(bidirectional bool) bool {
	const maxOwnStreams = 8192
	theirBidi, theirUni, _ := c.Load()
	return c.ours[directionOf(bidirectional)].left() > 0 && int64(len(c.streams))-theirBidi-theirUni < maxOwnStreams
}

// Open opens a stream, if CanOpen. Any header waits for what is written next. It arrives even if the stream is reset, where the client allows for that.
func (c *Conn) Open(bidirectional bool, header []byte) *Stream {
	direction := directionOf(bidirectional)
	if c.ours[direction].used++; c.ours[direction].used == 1 {
		c.mtu.wanted = true // so that a spare connection's first group takes no more packets than the rest
	}
	s := c.newStream((c.ours[direction].used-1)<<2 | direction<<1 | 1)
	s.out.write(header)
	if s.count(s.out.end, s.out.end); c.peer.ResetAt {
		s.reliable = s.out.end
	}
	return s
}

func (c *Conn) newStream(id int64) *Stream {
	s := &Stream{conn: c, id: id}
	s.out.chunks, s.window, s.final = s.firstChunks[:0], newWindow(c.streamWindow), -1
	switch {
	case direction(id) == uni:
		s.limit, s.sendOver, s.receiveOver = c.peer.UniData, !isOurs(id), isOurs(id)
	case isOurs(id):
		s.limit = c.peer.BidiData
	default:
		s.limit = c.peer.OwnBidiData
	}
	if c.streams == nil {
		c.streams = map[int64]*Stream{}
	}
	c.streams[id] = s
	return s
}

func (c *Conn) find(id int64) *Stream {
	if c.found == nil || c.found.id != id {
		c.found = c.streams[id]
	}
	return c.found
}

// NextChanged returns a stream that the client has opened, or whose reader or writer may have something to learn. It is nil if there are no more.
func (c *Conn) NextChanged() *Stream {
	if c.taken == len(c.changed) {
		c.changed, c.taken = c.changed[:0], 0
		return nil
	}
	s := c.changed[c.taken]
	c.changed[c.taken], s.changed = nil, false
	c.taken++
	return s
}

func (s *Stream) noteChange() {
	if !s.changed {
		s.changed, s.conn.changed = true, append(s.conn.changed, s)
	}
}

// forgetIfOver drops a stream once both of its sides are over, and lets the client open another. One in the queue
// counts until its turn, or a client that acknowledges nothing could leave any number there.
func (s *Stream) forgetIfOver() {
	c := s.conn
	if !s.sendOver || !s.receiveOver || s.queued || c.find(s.id) == nil {
		return
	}
	delete(c.streams, s.id)
	if c.found = nil; !isOurs(s.id) {
		c.releaseStreams(direction(s.id), 1)
	}
}

func (c *Conn) onStreamFrame(f *packet.Frame) *Error {
	id, direction := f.Stream, direction(f.Stream)
	forSender := f.Type == packet.StopSending || f.Type == packet.MaxStreamData
	theirs := &c.theirs[direction]
	switch {
	case direction == uni && forSender != isOurs(id), isOurs(id) && id>>2 >= c.ours[direction].used:
		return fault(streamStateError, "a frame for a side of a stream that does not exist")
	case isOurs(id):
	case id>>2 >= theirs.limit:
		return fault(streamLimitError, "too many streams")
	case id>>2 >= theirs.used:
		for ; theirs.used <= id>>2; theirs.used++ {
			c.newStream(theirs.used<<2 | direction<<1).noteChange()
		}
		c.releaseStreams(direction, 0)
	}
	switch s := c.find(id); {
	case s == nil: // it is over
	case f.Type == packet.Stream:
		return s.onData(f)
	case f.Type == packet.ResetStream || f.Type == packet.ResetStreamAt:
		return s.onReset(f)
	case f.Type == packet.StopSending:
		s.reset(StreamError{Code: f.Code, Remote: true}, 0)
	case f.Type == packet.MaxStreamData && f.Offset > s.limit:
		if s.limit = f.Offset; s.out.sent < s.out.end {
			c.queue.push(s)
		}
	}
	return nil
}

func (c *Conn) onMaxData(limit int64) {
	if c.credit.raise(limit); c.credit.left() == 0 {
		return
	}
	for _, s := range c.starved {
		s.starved = false
		c.queue.push(s)
	}
	c.starved = nil
}

// appendStreams fills a packet from the streams whose turn it is.
func (c *Conn) appendStreams(d *draft) {
	for q := &c.queue; q.first != nil && d.room() >= 3*controlRoom; {
		s := q.first
		s.appendReceiverFrames(d)
		if s.appendSenderFrames(d) {
			q.pop()
			s.forgetIfOver()
			continue
		}
		if s.behind != nil {
			q.pop()
			q.push(s)
		}
		return
	}
}

// StreamError is why a side of a stream was abandoned.
type StreamError struct {
	Code   int64
	Remote bool
}
