package state

import "github.com/hitless/hitless/internal/transport/quic/packet"

type receiveSide struct {
	in     incoming
	window window
	final  int64 // the stream's size, or -1 until the client has said
	// After a reset, the reader gets the bytes before readable, and then receiveErr.
	receiveErr *StreamError
	readable   int64

	windowDue, stopDue bool
	readerDone         bool // it has been told of the end, or has stopped
	receiveOver        bool
}

// reach counts the stream's bytes up to an offset against the windows. If final, there are no more.
func (s *Stream) reach(end int64, final bool) *Error {
	c := s.conn
	if s.final >= 0 && end > s.final || final && end < s.window.used {
		return fault(finalSizeError, "a stream's size has changed")
	}
	more := max(end-s.window.used, 0)
	if end > s.window.limit || more > c.window.limit-c.window.used {
		return fault(flowControlError, "more bytes than the window allows")
	}
	s.window.used += more
	if c.window.used += more; final {
		s.final = end
	}
	return nil
}

func (s *Stream) onData(f *packet.Frame) *Error {
	if err := s.reach(f.Offset+int64(len(f.Data)), f.Fin); err != nil {
		return err
	}
	if !s.abandoned() {
		before := s.in.held()
		ok := s.in.put(f.Offset, f.Data)
		if s.conn.buffered += int64(s.in.held() - before); !ok {
			return fault(protocolViolation, "too many gaps in a stream")
		}
	}
	s.settleReceiver()
	if s.Readable() {
		s.noteChange()
	}
	return nil
}

func (s *Stream) onReset(f *packet.Frame) *Error {
	// A stream that has come whole stays so.
	whole := s.receiveErr == nil && s.in.have.whole == s.final
	if err := s.reach(f.Offset, true); err != nil || whole {
		return err
	}
	if s.receiveErr == nil {
		s.receiveErr, s.readable = &StreamError{Code: f.Code, Remote: true}, f.Floor
	}
	s.readable = min(s.readable, f.Floor)
	s.settleReceiver()
	s.noteChange()
	return nil
}

// abandoned reports that the reader is to get an error, and no more bytes.
func (s *Stream) abandoned() bool { return s.receiveErr != nil && s.in.read >= s.readable }

// Readable reports whether Read has anything to say.
func (s *Stream) Readable() bool {
	return s.in.have.whole > s.in.read || s.in.read == s.final || s.abandoned()
}

// Read returns bytes if there are any. Otherwise it says whether the stream has finished, or was abandoned.
func (s *Stream) Read(p []byte) (n int, finished bool, err *StreamError) {
	switch {
	case s.abandoned():
		s.readerDone, err = true, s.receiveErr
	case s.in.read == s.final:
		s.readerDone, finished = true, true
	default:
		if s.receiveErr != nil {
			p = p[:min(int64(len(p)), s.readable-s.in.read)]
		}
		before := s.in.held()
		n = copy(p, s.in.ready())
		s.in.skip(n)
		s.conn.buffered += int64(s.in.held() - before)
		s.readerDone = s.in.read == s.final // it need not ask again
	}
	s.settleReceiver()
	return n, finished, err
}

// Stop discards what is unread, and asks the client to send no more.
func (s *Stream) Stop(code int64) {
	if !s.abandoned() {
		s.receiveErr, s.readable = &StreamError{Code: code}, 0
		if s.stopDue = s.final < 0 && !s.receiveOver; s.stopDue {
			s.conn.queue.push(s)
		}
		s.noteChange()
	}
	s.readerDone = true
	s.settleReceiver()
}

// settleReceiver gives the client back the room of what has been read or discarded.
func (s *Stream) settleReceiver() {
	c, done := s.conn, s.in.read
	if s.abandoned() || s.in.read == s.final {
		c.buffered -= int64(s.in.held())
		done, s.in = s.window.used, incoming{read: s.in.read, have: coverage{whole: s.in.read}}
	}
	n := done - s.window.released
	c.releaseBytes(n)
	if s.window.release(n) && s.final < 0 && s.receiveErr == nil {
		s.windowDue = true
		c.queue.push(s)
	}
	if s.readerDone && s.final >= 0 {
		s.receiveOver = true
		s.forgetIfOver()
	}
}

func (s *Stream) appendReceiverFrames(d *draft) {
	if s.stopDue && s.final < 0 {
		d.control(packet.StopSending, s.id, s.receiveErr.Code)
	} else if s.windowDue && s.final < 0 {
		d.control(packet.MaxStreamData, s.id, s.window.limit)
	}
	s.stopDue, s.windowDue = false, false
}
