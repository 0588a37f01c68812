package quicmux

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/quic-go/http3"
	"github.com/quic-go/webtransport-go"

	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/transport/mux"
)

// The two libraries' streams differ only in the type of their codes.
type (
	code interface{ ~uint32 | ~uint64 }

	writer interface {
		io.WriteCloser
		SetWriteDeadline(t time.Time) error
	}
	sendSide[C code] interface {
		writer
		CancelWrite(code C)
	}
	recvSide[C code] interface {
		io.Reader
		SetReadDeadline(t time.Time) error
		CancelRead(code C)
		StreamID() quic.StreamID
	}
	bothSides[C code] interface {
		sendSide[C]
		recvSide[C]
	}
)

// translate turns the libraries' errors on a stream into mux's.
func (s *session) translate(err error) error {
	if err == nil || err == io.EOF { //nolint:errorlint // only a bare EOF is a FIN
		return err
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return os.ErrDeadlineExceeded
	}
	if s.ctx.Err() != nil {
		return context.Cause(s.ctx)
	}
	if e, ok := errors.AsType[*webtransport.StreamError](err); ok {
		return &mux.StreamError{Code: mux.Code(e.ErrorCode), Remote: e.Remote}
	}
	if e, ok := errors.AsType[*quic.StreamError](err); ok {
		return &mux.StreamError{Code: mux.CodeOf(uint64(e.ErrorCode)), Remote: e.Remote}
	}
	_, closed := errors.AsType[*webtransport.SessionError](err)
	_, failed := errors.AsType[*http3.Error](err)
	if s.Over == mux.QUIC || closed || failed || errors.Is(err, net.ErrClosed) {
		return s.end(err)
	}
	// What is left is a reset with a code outside WebTransport's range.
	return &mux.StreamError{Remote: true}
}

// batch is how much WriteFrames gives the library at once. A write returns when
// its bytes are in packets, so each one costs two goroutine switches and cuts a
// run of packets short.
const batch = 64 << 10

var batches = sync.Pool{New: func() any { return new([batch]byte) }}

// The states of a sender.
const (
	open = iota
	finished
	reset
)

type sender[C code] struct {
	session  *session
	str      sendSide[C]
	raw      *quic.SendStream // under str, if that is unidirectional
	state    atomic.Int32
	writeErr error // why WriteFrames failed
}

func newSender[C code](s *session, str sendSide[C]) *sender[C] {
	return &sender[C]{session: s, str: str, raw: underlying(str)}
}

// JoinSeries does nothing: on QUIC only a relay has series.
func (*sender[C]) JoinSeries(uint64, mux.Code) {}

func (w *sender[C]) cannotWrite() error {
	if w.state.Load() == finished {
		return mux.ErrFinished
	}
	if err := context.Cause(w.session.ctx); err != nil {
		return err
	}
	return w.writeErr
}

func (w *sender[C]) Write(p []byte) (int, error) {
	if err := w.cannotWrite(); err != nil {
		return 0, err
	}
	if len(p) > fullPacket || w.session.watches() {
		w.session.useBBR(w.raw)
	}
	w.session.credit.pay(w.session.gathering.begin)
	n, err := w.str.Write(p)
	return n, w.session.translate(err)
}

// check reports a passed deadline, a reset or a stop, which only a write tells.
func (w *sender[C]) check() error {
	_, err := w.str.Write(nil)
	return w.session.translate(err)
}

func (w *sender[C]) WriteFrames(head []byte, frames []media.Frame, fin bool) error {
	if w.writeErr = w.writeAll(head, frames); w.writeErr != nil {
		return w.writeErr
	}
	if !fin {
		return nil
	}
	// A peer may read the last byte and stop the stream before the FIN is set.
	err := w.Close()
	if stopped, ok := errors.AsType[*mux.StreamError](err); ok && stopped.Remote {
		return nil
	}
	return err
}

// writeAll always writes, since even an empty write reports a passed deadline or a stop.
func (w *sender[C]) writeAll(head []byte, frames []media.Frame) error {
	if len(frames) == 1 && len(frames[0]) > batch {
		if _, err := w.Write(head); err != nil {
			return err
		}
		_, err := w.Write(frames[0])
		return err
	}
	buf := batches.Get().(*[batch]byte)
	defer batches.Put(buf)
	for data := mux.NewGather(head, frames); ; {
		if _, err := w.Write(data.Append(buf[:0], min(data.Len(), batch))); err != nil || data.Len() == 0 {
			return err
		}
	}
}

func (w *sender[C]) WriteConfirmed(head []byte, frames []media.Frame) error {
	return w.WriteFrames(head, frames, false)
}

func (w *sender[C]) FinishConfirmed(head []byte, frames []media.Frame) error {
	return w.WriteFrames(head, frames, true)
}

func (w *sender[C]) SetWriteDeadline(t time.Time) error { return w.str.SetWriteDeadline(t) }

func (w *sender[C]) Close() error {
	if w.state.Load() == finished {
		return nil
	}
	if err := w.cannotWrite(); err != nil {
		return err
	}
	if w.state.CompareAndSwap(open, finished) && w.str.Close() == nil {
		return nil
	}
	w.state.Store(reset)
	return w.check()
}

func (w *sender[C]) Reset(code mux.Code) {
	if w.state.CompareAndSwap(open, reset) {
		w.session.gathering.begin()
		w.str.CancelWrite(C(code))
	}
}

// receiver reads a little ahead, so that parsing a varint is not one call into
// the library for each byte.
type receiver[C code] struct {
	session *session
	str     recvSide[C]
	ahead   []byte
	err     error // follows ahead; never a timeout
	stopped atomic.Pointer[mux.StreamError]
	buf     [64]byte
	reading sync.Mutex // a Read may come while WhenReadable still waits
}

func newReceiver[C code](s *session, str recvSide[C]) *receiver[C] {
	return &receiver[C]{session: s, str: str}
}

// read reads from the library, and returns an error only with no bytes.
func (r *receiver[C]) read(p []byte) (n int, err error) {
	for n == 0 && r.err == nil {
		n, err = r.str.Read(p)
		err = r.session.translate(err)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			r.err = err
		} else if n == 0 {
			return 0, err
		}
	}
	if n > 0 {
		return n, nil
	}
	return 0, r.err
}

func (r *receiver[C]) fill() error {
	if len(r.ahead) > 0 {
		return nil
	}
	n, err := r.read(r.buf[:])
	r.ahead = r.buf[:n]
	return err
}

func (r *receiver[C]) Read(p []byte) (int, error) {
	if err := r.stopped.Load(); err != nil {
		return 0, err
	}
	r.reading.Lock()
	defer r.reading.Unlock()
	if len(r.ahead) == 0 && len(p) >= len(r.buf) {
		return r.read(p)
	}
	err := r.fill()
	n := copy(p, r.ahead)
	r.ahead = r.ahead[n:]
	return n, err
}

func (r *receiver[C]) ReadByte() (byte, error) {
	if err := r.stopped.Load(); err != nil {
		return 0, err
	}
	r.reading.Lock()
	defer r.reading.Unlock()
	if err := r.fill(); err != nil {
		return 0, err
	}
	b := r.ahead[0]
	r.ahead = r.ahead[1:]
	return b, nil
}

func (r *receiver[C]) WhenReadable(f func()) {
	r.session.workers.Go(func() {
		r.reading.Lock()
		_ = r.fill() // the next Read reports it
		r.reading.Unlock()
		f()
	})
}

// Postpone does nothing: no stream holds up another.
func (r *receiver[C]) Postpone() {}

func (r *receiver[C]) FinishRank() uint64 {
	if r.err != io.EOF { //nolint:errorlint // only a bare EOF is a FIN
		return 0
	}
	return r.session.finishRank(r.str.StreamID())
}

func (r *receiver[C]) SetReadDeadline(t time.Time) error { return r.str.SetReadDeadline(t) }

func (r *receiver[C]) Stop(code mux.Code) {
	r.stopped.CompareAndSwap(nil, &mux.StreamError{Code: code})
	r.str.CancelRead(C(code))
}

type stream[C code] struct {
	*sender[C]
	*receiver[C]
}

func (s stream[C]) Stop(code mux.Code) {
	s.sender.session.gathering.begin()
	s.receiver.Stop(code)
}

func newStream[C code](s *session, str bothSides[C]) mux.Stream {
	return stream[C]{newSender[C](s, str), newReceiver[C](s, str)}
}
