package state

import (
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/transport/quic/packet"
)

// maxUnacked is how far a stream may run ahead of a byte that the client does not acknowledge. All between is held.
const maxUnacked = 16 << 20

// maxRepairs is how many times in a row that byte may be lost. Past that it is the client's choice, and the connection is closed.
const maxRepairs = 32

type sendSide struct {
	out         outgoing
	firstChunks [3]chunk // saves most streams an allocation
	limit       int64
	told        complaint
	owed        int64 // bytes written and not acknowledged
	reliable    int64 // bytes that outlast a reset

	finished, finDue, finAcked bool
	resetDue, resetAcked       bool
	sendOver, cutShort         bool
	repairs                    uint8
	sendErr                    *StreamError
	inSeries
}

// Write queues bytes, which must not change until the stream is over. The stream must not be finished or reset.
func (s *Stream) Write(data []byte) { s.add(chunk{data: data}, int64(len(data))) }

// WriteFrames is Write for each of a list, which must not change either. It returns their size.
func (s *Stream) WriteFrames(frames []media.Frame) (size int) {
	for _, f := range frames {
		size += len(f)
	}
	if size > 0 {
		s.add(chunk{data: frames[0], frames: frames}, int64(size))
	}
	return size
}

func (s *Stream) add(c chunk, size int64) {
	s.out.add(c, size)
	if s.count(size, size); size > 0 {
		s.conn.queue.push(s)
	}
}

func (s *Stream) count(unsent, owed int64) {
	s.owed += owed
	s.conn.owed += owed
	s.conn.unsent += unsent
}

// Backlog returns how many bytes have not been sent, and how many the client lacks. Each is a change when it reaches 0.
func (s *Stream) Backlog() (unsent, owed int64) {
	if s.sendErr != nil {
		return 0, 0
	}
	return s.out.end - s.out.sent, s.owed
}

// AllSent reports whether every byte has been sent, or had been when the stream was reset.
func (s *Stream) AllSent() bool { return s.out.sent >= s.out.end && !s.cutShort }

// SentAt returns when the rest of the stream will be sent, if only the pace holds that back, and for one burst. Otherwise it returns 0.
func (s *Stream) SentAt() time.Duration {
	c := s.conn
	if c.sendAt == 0 || c.timeouts > 0 || s.sendErr != nil || s.credit() < c.unsent || !c.sender.InNextBurst(c.unsent) {
		return 0
	}
	return c.sendAt
}

// Unwrite takes back up to n of the last bytes, as far as they have not been sent, and any Finish after them. It returns how many.
func (s *Stream) Unwrite(n int64) int64 {
	unsent, _ := s.Backlog()
	if n = min(n, unsent); n > 0 {
		s.out.cut(s.out.end - n)
		s.count(-n, -n)
		s.finished, s.finDue = false, false
	}
	return n
}

// Finish ends the stream after what has been written.
func (s *Stream) Finish() {
	if !s.finished && s.sendErr == nil {
		s.finished, s.finDue = true, true
		s.conn.queue.push(s)
		s.wakeSuccessors()
	}
}

// SendErr returns why the sending side was reset, or nil.
func (s *Stream) SendErr() *StreamError { return s.sendErr }

// Reset abandons the sending side, unless the client has all of it.
func (s *Stream) Reset(code int64) { s.reset(StreamError{Code: code}, s.reliable) }

func (s *Stream) reset(why StreamError, keep int64) {
	if s.sendOver || s.sendErr != nil {
		return
	}
	c := s.conn
	unsent, owed := s.Backlog()
	s.count(-unsent, -owed)
	s.out.cut(keep)
	s.sendErr, s.resetDue, s.finDue, s.cutShort = &why, true, false, unsent > 0
	if s.starved {
		s.starved, c.starved = false, slices.DeleteFunc(c.starved, func(other *Stream) bool { return other == s })
	}
	c.queue.push(s)
	if s.wakeSuccessors(); s.finIn == 0 { // without a FIN it can never finish
		s.leaveSeries()
	}
	s.noteChange()
}

// credit is how many new bytes may be sent.
func (s *Stream) credit() int64 {
	return min(min(s.limit, s.out.acked.whole+maxUnacked)-s.out.sent, s.conn.credit.left())
}

// appendSenderFrames reports false if the packet had no room for all that the stream can send.
func (s *Stream) appendSenderFrames(d *draft) bool {
	c := s.conn
	for {
		offset, length := s.out.next(s.credit())
		if length == 0 {
			break
		}
		if d.room() < controlRoom {
			return false
		}
		s.appendData(d, offset, length, s.finDue && s.before == nil)
	}
	switch {
	case s.out.sent < s.out.end:
		if c.credit.left() == 0 && !s.starved {
			s.starved, c.starved = true, append(c.starved, s)
		}
		return s.appendBlocked(d)
	case s.finDue:
		return s.appendFins(d)
	case !s.resetDue:
	case d.room() < controlRoom:
		return false
	default:
		s.appendReset(d)
	}
	return true
}

func (s *Stream) appendReset(d *draft) {
	if s.resetDue, s.finIn = false, d.space.next+1; s.out.end == 0 {
		d.b = packet.Append(d.b, packet.ResetStream, s.id, s.sendErr.Code, s.out.sent)
	} else {
		d.b = packet.Append(d.b, packet.ResetStreamAt, s.id, s.sendErr.Code, s.out.sent, s.out.end)
	}
	d.record(record{kind: packet.ResetStream, stream: s.id})
}

// appendData appends a STREAM frame with as many of these bytes as fit. It may end the stream if mayEnd is set.
func (s *Stream) appendData(d *draft, offset, length int64, mayEnd bool) {
	kindAt, repair := len(d.b), offset < s.out.sent
	d.b = packet.Append(append(d.b, packet.Stream|packet.WithOffset), s.id, offset)
	if room := int64(d.room()); length >= room {
		length = room
	} else {
		length = min(length, room-2)
		d.b[kindAt] |= packet.WithLength
		d.b = packet.Append(d.b, length)
	}
	if offset == s.out.sent && length > 0 {
		if s.conn.credit.used += length; s.sendErr == nil {
			s.conn.unsent -= length
		}
		if offset+length == s.out.end {
			s.noteChange()
		}
	}
	d.b = s.out.take(d.b, offset, length)
	fin := mayEnd && offset+length == s.out.end
	if fin {
		d.b[kindAt] |= packet.WithFin
		s.finDue, s.finIn = false, d.space.next+1
	}
	d.record(record{kind: packet.Stream, stream: s.id, offset: offset, length: uint16(length), fin: fin, repair: repair})
}

func (s *Stream) onAcked(r *record) {
	if s.sendOver {
		return
	}
	if s.out.sent-s.out.acked.whole >= maxUnacked {
		s.conn.queue.push(s)
	}
	s.finAcked, s.resetAcked = s.finAcked || r.fin, s.resetAcked || r.kind == packet.ResetStream
	if s.finDue = s.finDue && !s.finAcked; s.waitsFor(r) {
		s.repairs = 0
	}
	if n := s.out.ack(r.offset, r.end()); n > 0 && s.sendErr == nil {
		if s.count(0, -n); s.owed == 0 {
			s.noteChange()
			s.wakeSuccessors()
		}
	}
	if len(s.out.chunks) == 0 {
		s.firstChunks = [len(s.firstChunks)]chunk{}
		s.out.chunks = s.firstChunks[:0]
	}
	if s.resetAcked {
		s.leaveSeries()
	}
	if s.out.acked.whole >= s.out.end && (s.resetAcked || s.finAcked && s.sendErr == nil) {
		s.sendOver, s.resetDue = true, false
		s.leaveSeries()
		s.forgetIfOver()
	}
}

// waitsFor reports whether a record has the first byte that the client lacks.
func (s *Stream) waitsFor(r *record) bool {
	return r.offset <= s.out.acked.whole && s.out.acked.whole < r.end()
}

func (s *Stream) onLost(r *record) {
	if s.waitsFor(r) {
		s.repairs++
		s.conn.stalled = s.conn.stalled || s.repairs > maxRepairs
	}
	switch r.kind {
	case packet.Stream:
		s.out.lose(r.offset, r.end())
		s.finDue = s.finDue || r.fin && !s.finAcked && s.sendErr == nil
	case packet.ResetStream:
		s.resetDue = !s.resetAcked
	case packet.StopSending:
		s.stopDue = true
	case packet.MaxStreamData:
		s.windowDue = true
	}
	s.conn.queue.push(s)
}
