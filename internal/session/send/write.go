package send

import (
	"context"
	"time"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/session/cursor"
	"github.com/hitless/hitless/internal/session/fanout"
	"github.com/hitless/hitless/internal/transport"
)

// write carries out a cursor.Write or a cursor.Pad.
func (s *Subscription) write(a *cursor.Action, t *cursor.Turn) error {
	if a.Kind == cursor.Pad {
		return s.pad(a.Size, a.At)
	}
	if t.Parcel.Group != nil && s.peer.sender.pauses.starved.Load() {
		// The viewer would take a slow write for its own line's doing.
		defer time.AfterFunc(cursor.StarvedWrite, func() { s.adviseStarved() }).Stop()
	}
	var head []byte
	if s.stream == nil {
		if err := s.open(t, a.At); err != nil {
			return err
		}
		head = s.request.AppendHeader(s.head[:0], t.Parcel.Seq)
	}
	frames, differs := s.request.Encode(a.Frames)
	if !differs && a.Joined != nil && s.cursor.Line.Revocable {
		frames = a.Joined() // QUIC then copies nothing
	}
	_ = s.stream.SetWriteDeadline(a.At)
	if a.InParts {
		return s.writeParts(head, frames, a)
	}
	return s.writeFrames(head, frames, a.Size, a.Then, a.At)
}

func (s *Subscription) writeFrames(head []byte, frames []media.Frame, size int, then cursor.Then, by time.Time) (err error) {
	sender := s.peer.sender
	w := sender.Gate.Meter.Send(s.peer.Session, size, s.prepaid, head != nil, lite.Bound(s.first.Load()) == s.opened)
	switch s.prepaid = 0; then {
	case cursor.LeaveOpen, cursor.End:
		err = s.stream.WriteFrames(head, frames, then == cursor.End)
	case cursor.Confirm:
		err = s.stream.WriteConfirmed(head, frames)
	case cursor.ConfirmAndEnd:
		err = s.stream.FinishConfirmed(head, frames)
	case cursor.ConfirmAndEndBehind: // the FIN is allowed what the frames took
		if err = s.stream.WriteConfirmed(head, frames); err == nil && time.Until(by) < time.Since(w.Began)-s.cursor.Line.RTT {
			err = context.DeadlineExceeded
		} else if err == nil {
			err = s.stream.Close()
		}
	}
	if sender.Gate.Meter.Done(w, err); err == nil {
		sender.bytes.Add(uint64(size))
	}
	return err
}

// writeParts keeps the line busy, and leaves about a quarter of a group on it.
func (s *Subscription) writeParts(head []byte, frames []media.Frame, a *cursor.Action) error {
	const parts = 8
	for before := func() bool { return true }; ; head = nil {
		n, size := 0, 0
		for ; n < len(frames) && (n == 0 || size+len(frames[n]) <= max(a.Size/parts, fanout.SmallGroup)); n++ {
			size += len(frames[n])
		}
		if n == len(frames) {
			return s.writeFrames(head, frames, size, a.Then, a.At)
		}
		if err := s.writeFrames(head, frames[:n], size, cursor.LeaveOpen, a.At); err != nil {
			return err
		}
		read := s.peer.Session.Mark()
		// If two more parts at that pace would be late, the line is left to empty. It may only have stalled.
		if 2*s.await(before, a.At) >= time.Until(a.At) && s.await(read, a.At) >= time.Until(a.At) {
			return context.DeadlineExceeded
		}
		before, frames = read, frames[n:]
	}
}

// await waits for a mark to be passed, until by at the latest, and returns how long that took.
func (s *Subscription) await(passed func() bool, by time.Time) time.Duration {
	const poll = 10 * time.Millisecond
	began := time.Now()
	for _, over := s.stopped(); !over && !passed() && time.Now().Before(by); _, over = s.stopped() {
		time.Sleep(poll)
	}
	return time.Since(began)
}

func (s *Subscription) pad(size int, by time.Time) (err error) {
	line, ok := s.peer.Session.(tcpSession)
	if !ok {
		return nil
	}
	if meter := s.peer.sender.Gate.Meter; size > 0 {
		w := meter.Send(s.peer.Session, size, s.prepaid, false, s.cursor.Joining())
		s.prepaid = 0
		defer func() { meter.Done(w, err) }()
	}
	return line.Pad(size, by)
}

// chaseEnd carries out a cursor.Chase.
func (s *Subscription) chaseEnd() {
	const pings, spacing = 4, 8 * time.Millisecond
	time.Sleep(spacing)
	arrived := s.peer.Session.Mark()
	for range pings - 1 {
		if time.Sleep(spacing); arrived() {
			return
		}
		s.peer.Session.Mark()
	}
}

// expired makes OpenUni fail rather than wait.
var expired = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

// open opens a group's stream. It seldom has to wait, and only then pays for a timer.
func (s *Subscription) open(t *cursor.Turn, by time.Time) error {
	seq := t.Parcel.Seq
	s.markFirst(seq)
	if s.dropBefore(seq); s.opened == 0 {
		s.peer.endWait(s.track.Key)
	}
	s.opened = lite.At(seq)
	stream, err := s.peer.Session.OpenUni(expired)
	if err != nil {
		s.peer.Session.Flush()
		ctx, cancel := context.WithDeadline(context.Background(), by)
		defer cancel()
		if stream, err = s.peer.Session.OpenUni(ctx); err != nil {
			return err
		}
	}
	if t.KeepsOrder() {
		stream.JoinSeries(s.id, transport.Code(lite.CodeStale))
	}
	s.setStream(stream)
	return nil
}

// abandon resets the group under way, if there is one.
func (s *Subscription) abandon(code lite.Code) {
	if s.stream != nil {
		s.stream.Reset(transport.Code(code))
		s.setStream(nil)
	}
}

func (s *Subscription) setStream(stream transport.SendStream) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stream = stream; s.over && stream != nil {
		stream.Reset(transport.Code(s.code))
	}
}

func (s *Subscription) markFirst(seq media.Seq) {
	if s.first.Load() == 0 {
		s.first.Store(uint64(lite.At(seq)))
		s.reply(lite.Reply{Kind: lite.ReplyStart, Group: seq})
	}
}

// dropBefore accounts for the groups that were passed over on the way to seq.
func (s *Subscription) dropBefore(seq media.Seq) {
	if last, ok := s.opened.Seq(); ok && seq > last+1 {
		s.reply(lite.Reply{Kind: lite.ReplyDrop, Group: last + 1, Last: seq - 1, Code: lite.CodeStale})
	}
}
