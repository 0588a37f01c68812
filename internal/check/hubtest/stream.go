package hubtest

import (
	"context"
	"io"
	"os"
	"time"

	"github.com/quic-go/quic-go/quicvarint"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/transport"
)

// Stream records what the relay writes. The client never writes on it.
type Stream struct {
	transport.Stream
	Client   *Client
	Data     []byte
	Writes   int
	deadline time.Time
	Leave    func()
	repaired time.Duration
	follows  *Stream       // in its series
	End      string        // "fin", or the reset's code
	EndedAt  time.Duration // when the application sees that
}

// Write implements transport.Stream.
func (s *Stream) Write(p []byte) (int, error) { return len(p), s.WriteFrames(p, nil, false) }

// WriteFrames implements transport.Stream.
func (s *Stream) WriteFrames(head []byte, frames []media.Frame, fin bool) error {
	c := s.Client
	if len(frames) > 0 && c.Stopped.Load() {
		time.Sleep(time.Until(s.deadline))
		return os.ErrDeadlineExceeded
	}
	if len(frames) > 0 {
		const stint = 3 // so that each runner takes one turn
		time.Sleep(stint * time.Duration(c.rig.TurnTime.Load()))
	}
	c.Mu.Lock()
	defer c.Mu.Unlock()
	if s.End != "" {
		return transport.ErrFinished
	}
	s.Writes++
	before := len(s.Data)
	s.Data = append(s.Data, head...)
	for _, f := range frames {
		// Only notices need their payloads, and they come as head.
		for range framesIn(f) {
			s.Data = media.AppendFrame(s.Data, 0, nil)
		}
		before -= len(f)
	}
	c.sendPackets(len(s.Data) - before)
	if now := time.Now(); c.Drained.Before(now) {
		c.Drained = now
	}
	if c.rate > 0 {
		c.Drained = c.Drained.Add(time.Duration(8 * float64(len(s.Data)-before) / c.rate * float64(time.Second)))
	}
	if len(frames) > 0 && c.Repair != nil {
		s.repaired = c.Drained.Add(c.Repair()).Sub(c.rig.Start)
	}
	if fin {
		s.End, s.EndedAt = "fin", max(c.Drained.Sub(c.rig.Start), s.repaired)
		if s.follows != nil {
			s.EndedAt = max(s.EndedAt, s.follows.EndedAt+1)
		}
	}
	return nil
}

// JoinSeries implements transport.Stream.
func (s *Stream) JoinSeries(series uint64, _ transport.Code) {
	c := s.Client
	c.Mu.Lock()
	defer c.Mu.Unlock()
	if c.Over == transport.QUIC {
		s.follows, c.series[series] = c.series[series], s
	}
}

// WriteConfirmed implements transport.Stream.
func (s *Stream) WriteConfirmed(head []byte, frames []media.Frame) error {
	if err := s.WriteFrames(head, frames, false); err != nil {
		return err
	}
	s.Client.Mu.Lock()
	drained, deadline := s.Client.Drained, s.deadline
	s.Client.Mu.Unlock()
	if s.Client.Over == transport.TLS {
		drained = drained.Add(s.Client.RoundTrip + s.Client.Sluggish)
	}
	if drained.After(deadline) {
		time.Sleep(time.Until(deadline))
		return os.ErrDeadlineExceeded
	}
	time.Sleep(time.Until(drained))
	return nil
}

// FinishConfirmed implements transport.Stream.
func (s *Stream) FinishConfirmed(head []byte, frames []media.Frame) error {
	if err := s.WriteConfirmed(head, frames); err != nil {
		return err
	}
	return s.Close()
}

// SetWriteDeadline implements transport.Stream.
func (s *Stream) SetWriteDeadline(t time.Time) error {
	s.Client.Mu.Lock()
	defer s.Client.Mu.Unlock()
	s.deadline = t
	return nil
}

// Close implements transport.Stream.
func (s *Stream) Close() error { return s.WriteFrames(nil, nil, true) }

// Reset implements transport.Stream.
func (s *Stream) Reset(code transport.Code) {
	s.Client.Mu.Lock()
	defer s.Client.Mu.Unlock()
	if s.End == "" {
		s.End, s.EndedAt = lite.Code(code).String(), time.Since(s.Client.rig.Start)
	}
}

// ExpectEnd checks how and when the stream ended.
func (s *Stream) ExpectEnd(want string, at time.Duration) {
	s.Client.rig.Helper()
	s.Client.Mu.Lock()
	defer s.Client.Mu.Unlock()
	if s.End != want || s.EndedAt.Round(100*time.Millisecond) != at {
		s.Client.rig.Errorf("the stream ended with %q at %v, want %q at %v", s.End, s.EndedAt, want, at)
	}
}

// WhenReadable calls f once the client has left the stream or the session.
func (s *Stream) WhenReadable(f func()) {
	ctx, leave := context.WithCancel(s.Client.Ctx)
	s.Leave = leave
	context.AfterFunc(ctx, f)
}

// Read implements transport.Stream.
func (*Stream) Read([]byte) (int, error) { return 0, io.EOF }

// SetReadDeadline implements transport.Stream.
func (*Stream) SetReadDeadline(time.Time) error { return nil }

// Stop implements transport.Stream.
func (*Stream) Stop(transport.Code) {}

// framesIn counts the frames that a sender has joined into b.
func framesIn(b []byte) (n int) {
	for ; len(b) > 0; n++ {
		_, stamp, _ := quicvarint.Parse(b)
		size, length, err := quicvarint.Parse(b[stamp:])
		if err != nil { // it is in an older version's encoding, and so alone
			return 1
		}
		b = b[min(stamp+length+int(size), len(b)):]
	}
	return n
}
