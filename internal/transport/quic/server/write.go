package server

import (
	"os"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/transport/mux"
	"github.com/hitless/hitless/internal/transport/quic/state"
)

const (
	// fewPackets is how many bytes a connection may have unsent with no write waiting. Any stream may have a packet's worth.
	fewPackets = 16 << 10
	// copyAtOnce is how much of a Write is copied before that has to be sent.
	copyAtOnce = 64 << 10
	// slowestLine is the rate, in bytes a second, that a line is trusted to keep however it worsens.
	slowestLine = 8 << 10
)

// SetWriteDeadline implements mux.SendStream.
func (s *Stream) SetWriteDeadline(t time.Time) error { return s.setDeadline(&s.writeBy, t) }

// JoinSeries implements mux.SendStream.
func (s *Stream) JoinSeries(series uint64, late mux.Code) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	s.inSeries, s.late = true, late
	s.state.Join(series)
}

// writeError returns why the stream can be neither written nor finished, or nil.
func (s *Stream) writeError() error {
	switch {
	case s.finished:
		return mux.ErrFinished
	case s.conn.err != nil:
		return s.conn.err
	case s.state.SendErr() != nil:
		return s.translate(s.state.SendErr())
	}
	return s.torn
}

func (s *Stream) check() error {
	if err := s.writeError(); err != nil || !s.isPast(s.writeBy) {
		return err
	}
	return os.ErrDeadlineExceeded
}

// write queues a copy of head and then the frames themselves, and waits until they are sent, unless they are few or are sure to be within a burst.
// If it fails, it takes back those that are not, and returns how many.
func (s *Stream) write(head []byte, frames []media.Frame, fin bool) (unwritten int, err error) {
	size := len(head)
	if err := s.check(); err != nil {
		return size, err
	}
	s.state.Write(slices.Clone(head))
	if size += s.state.WriteFrames(frames); fin {
		s.state.Finish()
	}
	own, _ := s.state.Backlog()
	if all, _ := s.conn.state.Backlog(); own <= state.MaxSize || all <= fewPackets && s.inSeries {
		return 0, nil
	}
	for s.conn.flush(); !s.state.AllSent() && !s.leavesInTime(); s.wait(s.writeBy) {
		if err := s.check(); err != nil {
			return int(s.state.Unwrite(int64(size))), err
		}
	}
	return 0, nil
}

func (s *Stream) leavesInTime() bool {
	const lateTimer = 50 * time.Millisecond
	at := s.state.SentAt()
	return at != 0 && (s.writeBy == 0 || at+lateTimer < s.writeBy)
}

// Write implements mux.SendStream.
func (s *Stream) Write(p []byte) (n int, err error) {
	s.conn.mu.Lock()
	defer s.conn.release()
	for {
		part := p[n:min(n+copyAtOnce, len(p))]
		unwritten, err := s.write(part, nil, false)
		if n += len(part) - unwritten; err != nil || n == len(p) {
			return n, err
		}
	}
}

// WriteFrames implements mux.SendStream.
func (s *Stream) WriteFrames(head []byte, frames []media.Frame, fin bool) error {
	s.conn.loop.sendPaced()
	s.conn.mu.Lock()
	defer s.conn.release()
	if _, s.torn = s.write(head, frames, fin); s.torn == nil && fin {
		s.finish()
	}
	return s.torn
}

// WriteConfirmed implements mux.SendStream.
func (s *Stream) WriteConfirmed(head []byte, frames []media.Frame) error {
	s.conn.loop.sendPaced()
	s.conn.mu.Lock()
	defer s.conn.release()
	s.torn = s.writeConfirmed(head, frames)
	return s.torn
}

func (s *Stream) writeConfirmed(head []byte, frames []media.Frame) error {
	c := s.conn
	if _, err := s.write(head, frames, false); err != nil || !s.inSeries || s.confirmed(c.loop.server.now()) {
		return err
	}
	c.confirming = append(c.confirming, s)
	for c.flush(); s.check() == nil && !s.confirmed(c.loop.server.now()); {
		s.wait(s.writeBy)
	}
	c.confirming = slices.DeleteFunc(c.confirming, func(other *Stream) bool { return other == s })
	return s.check()
}

// confirmed reports whether the client has all of the stream, or lacks so little that any line meets the deadline.
func (s *Stream) confirmed(now time.Duration) bool {
	c := s.conn
	_, own := s.state.Backlog()
	_, all := c.state.Backlog()
	// The latest round trip includes the queue on a slow line, which may still be growing.
	return own == 0 || float64(all) < slowestLine*(s.writeBy-now-4*c.state.Stats().LatestRTT).Seconds()
}

// FinishConfirmed implements mux.SendStream.
func (s *Stream) FinishConfirmed(head []byte, frames []media.Frame) error {
	c := s.conn
	c.loop.sendPaced()
	c.mu.Lock()
	defer c.release()
	if s.torn = s.writeConfirmed(head, frames); s.torn != nil {
		return s.torn
	}
	// The FIN must pass any queue that the frames met, which in slow start doubles with each round trip.
	if s.inSeries && s.writeBy != 0 {
		stats, left := c.state.Stats(), s.writeBy-c.loop.server.now()
		if left < 2*(stats.LatestRTT-stats.MinRTT) {
			s.torn = os.ErrDeadlineExceeded
		}
		// A loss may mean a full queue that no round trip has shown yet, so nothing is sent again at the last moment.
		const fullQueue, ackDelay = 100 * time.Millisecond, 25 * time.Millisecond
		s.writeBy -= min(max(left-stats.LatestRTT-ackDelay, 0), fullQueue)
	}
	return s.close()
}

// Close implements mux.SendStream.
func (s *Stream) Close() error {
	s.conn.mu.Lock()
	defer s.conn.release()
	return s.close()
}

func (s *Stream) close() error {
	if s.finished {
		return nil
	}
	err := s.writeError()
	if err == nil {
		s.finish()
	}
	return err
}

func (s *Stream) finish() {
	s.finished = true
	s.state.Finish()
	s.state.ExpireAt(s.writeBy, s.conn.codes.ToWire(s.late))
	if !s.conn.state.HasFrames() { // the FIN has left with the last bytes, so nothing else sets the timer
		s.conn.settle(s.conn.loop.server.now())
	}
}

// Reset implements mux.SendStream.
func (s *Stream) Reset(code mux.Code) {
	s.change(func() {
		if !s.finished {
			s.state.Reset(s.conn.codes.ToWire(code))
		}
	})
}
