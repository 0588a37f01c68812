package send

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/core/room"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/fanout"
	"github.com/hitless/hitless/internal/transport"
)

const (
	// A viewer's first batches are confirmed, to time its line. The quickest counts, since the
	// first are slowed by the connection's slow start. A line that takes less than quickLine for
	// a whole group adds little to a hold, and need not be timed again.
	lineTimings, quickLine = 5, 100 * time.Millisecond
	// On a slowLine, which takes this long for a group, one batch is a tenth of a player's margin. It is
	// clearly under the 500 ms of a line of four times the bitrate, which must not change sides by chance.
	slowLine = 450 * time.Millisecond
	// stallNoticed is how long after a group was due its source may yet turn out to have stalled.
	stallNoticed = 300 * time.Millisecond
	// leastHold is the shortest hold that is worth a write of its own.
	leastHold = 10 * time.Millisecond
	// endMargin is the least of the budget that a hold leaves. The end may wait behind a batch.
	endMargin = 300 * time.Millisecond
)

// sendsAhead reports whether bytes go ahead yet. A newcomer starts with a whole group, at once.
func (s *Subscription) sendsAhead() bool {
	return s.delivery == fanout.Ahead && !s.unbatched.Load() && s.cursor.placed && s.peer.Notices.Taken()
}

// timeLine takes the write that has just been confirmed, to learn the line's time for a group.
func (s *Subscription) timeLine() {
	c := &s.cursor
	rtt := s.peer.Session.Progress().MinRTT // the smoothed one includes this batch's own queue
	perByte := max(time.Since(c.wroteAt)-rtt, 0).Seconds() / float64(max(c.wrote, 1))
	line := rtt + time.Duration(perByte*float64(s.track.Size())*float64(time.Second))
	if s.timings == 0 || line < s.line {
		s.line = line
	}
	s.lineFree = time.Now()
	if s.timings = min(s.timings+1, lineTimings); s.line < quickLine {
		s.timings = lineTimings
	}
	s.offset = room.Turn(s.seat.Slot(), s.line, false)
}

// boundLine takes a whole group that has just been confirmed. A batch that lost packets can make
// the line seem too slow for any other to go ahead, and then only this times it again.
func (s *Subscription) boundLine(g *media.Group, took time.Duration) {
	line := time.Duration(float64(took) * float64(s.track.Size()) / float64(max(g.Size, 1)))
	if line < s.line {
		s.line, s.lineFree = line, time.Now()
		s.offset = room.Turn(s.seat.Slot(), s.line, false)
	}
}

// sendBatch sends one batch of the open group, and reports whether another is ready. One at a
// time lets other viewers' ends go between them, and leaves little on the line when a source dies.
func (s *Subscription) sendBatch(v *fanout.View) (more bool) {
	c, o := &s.cursor, &v.Open
	b := o.NextBatch(c.sent)
	if b == nil || !s.lineTakes(b, v) {
		return false
	}
	if c.stream == nil && !o.CutAt.IsZero() && s.tooLateForLine(o.Born, s.track.Size()) {
		s.peer.sender.stale.Add(1)
		c.next, s.failedAt = o.Seq+1, o.CutAt
		return false
	}
	how := leaveOpen
	// A line that seems slow is timed again with each group, since a crowd may have slowed its first batches.
	// A mover's first has no time for that, and its connection is still starting slowly.
	if s.holdsEnds && !s.resumesWith(o.Seq) && (s.timings < lineTimings || c.stream == nil && s.line > slowLine/2 && o.CutAt.IsZero()) {
		how = leaveOpenConfirmed
	}
	c.attempt = o.Attempt
	if err := s.write(o.Seq, o.Frames[:b.End], b.Joined, s.deadline(o.Born), how); err != nil {
		s.giveUp(o.Seq, err)
		return false
	}
	if how == leaveOpenConfirmed {
		s.timeLine()
	}
	return b.End < o.Batches[len(o.Batches)-1].End
}

// through returns when the line will have carried size bytes more.
func (s *Subscription) through(size int, now time.Time) time.Time {
	return later(now, s.lineFree).Add(s.line * time.Duration(size) / time.Duration(max(s.track.Size(), 1)))
}

// tooLateForLine reports whether a slow line cannot bring a second copy of size bytes within the budget.
// One that is too late has kept the line from the next group, which then breaks the promise to resume.
func (s *Subscription) tooLateForLine(born time.Time, size int) bool {
	// The line's time includes the round trip, so only this is left to allow for: how far
	// the viewer's reading of our clock can drift between two of its questions.
	const drift = 20 * time.Millisecond
	return s.line >= slowLine && s.through(size, time.Now()).After(born.Add(s.terms.MaxLatency-drift-s.cursor.doubt))
}

// bookLine takes a write that is about to begin.
func (s *Subscription) bookLine(size int) {
	if s.line >= slowLine {
		s.lineFree = s.through(size, s.cursor.wroteAt)
	}
}

// lineTakes reports false if a batch would still be on a slow line when that
// is needed: for the end that is held, or for a second copy after a fault at the group's end.
func (s *Subscription) lineTakes(b *fanout.Batch, v *fanout.View) bool {
	if s.line < slowLine {
		return true
	}
	now := time.Now()
	through := s.through(b.Size, now)
	switch {
	case !v.Open.CutAt.IsZero() || !s.failedAt.IsZero(): // the fault has come, and the line must not rest
		if through.After(s.heldUntil) {
			s.releaseEnd() // behind this batch it could be stale
		}
	case now.Before(s.heldUntil) && through.After(s.heldUntil):
		s.held.awaited.Store(true)
		return false
	case now.Before(v.Due.Add(stallNoticed)) && through.After(v.Due):
		return false
	case !now.Before(s.heldUntil):
		s.releaseEnd() // its timer may be just behind
	}
	return true
}

// crowdsOutNext reports whether g is a second copy that has waited so long that the relay could no
// longer bring everybody the next group in time, where the promise to resume rests on that one.
// A failover may cost a group, but not that promise.
func (s *Subscription) crowdsOutNext(g *media.Group, v *fanout.View, now time.Time) bool {
	const promised = 2900 * time.Millisecond // the port is not kept busy all the while
	const telling = 500 * time.Millisecond   // a wait so long shows the speed of the sends
	if v.ResumesWith != lite.At(g.Seq+1) || s.joining || g != v.Latest() {
		return false
	}
	meter, seen := s.peer.sender.Gate.Meter, 0.0
	if s.waited > telling {
		seen = 8 * float64(meter.Begun()-s.begunBefore) / now.Sub(s.queuedAt).Seconds()
	}
	var next time.Duration
	meter.ForSend(func(r *room.Room, _ time.Time) { next = r.ResumeTime(seen) })
	return next > 0 && now.Add(next).Sub(v.FailedAt) > promised
}

// endTime returns when g, which is whole, should end. A time that has passed means at once.
func (s *Subscription) endTime(g *media.Group, v *fanout.View) time.Time {
	if !s.holdsEnds || g != v.Latest() || !s.peer.Notices.Taken() {
		return time.Time{}
	}
	end := v.UsuallyWhole.Add(room.Hold(s.seat.Slot(), s.line, v.Period))
	if failed := later(v.FailedAt, s.failedAt); !failed.IsZero() {
		end = earlier(end, failed.Add(room.ResumeWithin))
	}
	return earlier(end, s.deadline(g.Born).Add(-endMargin))
}

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}

// heldEnd is the end of a group whose frames have all been sent. The next group's go meanwhile.
type heldEnd struct {
	awaited atomic.Bool // by a batch

	mu       sync.Mutex // held while the end is written, so that no later one overtakes it
	over     alarm
	stream   transport.SendStream // nil if nothing is held
	group    *media.Group
	deadline time.Time
	nextDue  time.Time
	booked   bool // on the port
}

// announceHold tells the viewer that g is whole, and when it will end.
func (s *Subscription) announceHold(g *media.Group, end time.Time) bool {
	s.overdue.Store(false)
	return s.notify(&lite.Notice{Kind: lite.NoticeOpen, Seq: g.Seq, Frames: uint64(len(g.Frames))}, g.Born, end)
}

// holdEnd takes the group under way from the cursor, and ends it at a later time.
func (s *Subscription) holdEnd(g *media.Group, at, nextDue time.Time) {
	h := &s.held
	h.mu.Lock()
	defer h.mu.Unlock()
	h.stream, h.group, h.deadline, h.nextDue = s.cursor.stream, g, s.deadline(g.Born), nextDue
	s.heldUntil, h.booked = at, false
	s.mu.Lock()
	s.heldGroup = h.stream
	s.mu.Unlock()
	s.peer.sender.scheduler.setAlarm(&h.over, time.Until(at))
}

// endHold releases the end once the port has time for its packet. The holds of many viewers are over at the same moment.
func (s *Subscription) endHold() {
	h, wait := &s.held, time.Duration(0)
	h.mu.Lock()
	if h.stream != nil && !h.booked {
		if h.booked, wait = true, s.peer.sender.Gate.Meter.Packet(); wait > 0 {
			s.peer.sender.scheduler.setAlarm(&h.over, wait)
		}
	}
	h.mu.Unlock()
	if wait > 0 {
		return
	}
	if s.releaseEnd(); h.awaited.Swap(false) {
		s.wake()
	}
}

// releaseEnd ends the group that is held, if there is one. So small a write needs no turn.
func (s *Subscription) releaseEnd() {
	h := &s.held
	h.mu.Lock()
	defer h.mu.Unlock()
	stream, g := h.stream, h.group
	if stream == nil {
		return
	}
	h.stream, h.group = nil, nil
	s.peer.sender.scheduler.stopAlarm(&h.over)
	if code, over := s.stopped(); over {
		stream.Reset(transport.Code(code))
		return
	}
	s.peer.Session.Hold() // the notice and the end share a packet
	defer s.peer.Session.Flush()
	if s.vouch(g, h.nextDue) && time.Now().Before(h.deadline) && stream.Close() == nil {
		s.peer.sender.groups.Add(1)
		return
	}
	stream.Reset(transport.Code(lite.CodeStale))
	s.peer.sender.stale.Add(1)
}
