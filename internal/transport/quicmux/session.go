// Package quicmux presents a client's raw QUIC connections and WebTransport sessions, which are quic-go's, as
// mux.Sessions.
package quicmux

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go"
	"github.com/quic-go/webtransport-go"

	"github.com/hitless/hitless/internal/machine"
	"github.com/hitless/hitless/internal/transport/mux"
)

// linger is how long a QUIC connection outlives the WebTransport session that
// this end closed, so that the reason can arrive.
const linger = time.Second

// session is the part that raw QUIC and WebTransport share.
type session struct {
	mux.Info
	conn    *quic.Conn
	ctx     context.Context
	cancel  context.CancelCauseFunc
	workers *machine.Workers

	bbrPath atomic.Value // the peer's net.Addr when useBBR last took effect

	gathering gathering
	credit    credit
}

func (s *session) init(conn *quic.Conn, info mux.Info, gather time.Duration, workers *machine.Workers) {
	s.Info, s.conn, s.gathering.lasts, s.workers = info, conn, gather, workers
	s.gathering.begin()
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
}

// watches reports whether the session is one of our library's viewers.
func (s *session) watches() bool { return s.gathering.lasts > 0 }

func (s *session) RemoteAddr() net.Addr     { return s.conn.RemoteAddr() }
func (s *session) RTT() time.Duration       { return s.conn.ConnectionStats().SmoothedRTT }
func (s *session) Context() context.Context { return s.ctx }

func (s *session) Progress() mux.Progress {
	stats := s.conn.ConnectionStats()
	return mux.Progress{Sent: stats.PacketsSent, Answered: stats.PacketsReceived, Lost: stats.PacketsLost, MinRTT: stats.MinRTT}
}

// Hold and Flush do nothing: a client has too few writes to gain from them.
func (*session) Hold()  {}
func (*session) Flush() {}

// Mark has nothing to wait for: a reset takes a stream's bytes back.
func (s *session) Mark() func() bool { return func() bool { return true } }

// ping sends an empty datagram, which the peer acknowledges and drops. The library has no call for a PING frame.
func (s *session) ping(send func([]byte) error) func() bool {
	before := s.Progress().Answered
	asked := send(nil) == nil
	return func() bool { return !asked || s.Progress().Answered > before }
}

// end records that the library reported the session's end as err, and returns
// the first reason that was recorded.
func (s *session) end(err error) error {
	why := &mux.SessionError{Lost: true, Reason: fmt.Sprintf("%+q", err)}
	if e, ok := errors.AsType[*webtransport.SessionError](err); ok {
		why = &mux.SessionError{Remote: e.Remote, Code: mux.Code(e.ErrorCode), Reason: e.Message}
	} else if e, ok := errors.AsType[*quic.ApplicationError](err); ok && s.Over == mux.QUIC {
		why = &mux.SessionError{Remote: e.Remote, Code: mux.CodeOf(uint64(e.ErrorCode)), Reason: e.ErrorMessage}
	}
	s.cancel(why)
	return context.Cause(s.ctx)
}

// openError translates a failure to open a stream.
func (s *session) openError(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return s.end(err)
}

// openNowOrWait looks at ctx only if the stream cannot be had at once.
func openNowOrWait[S any](ctx context.Context, now func() (S, error), wait func(context.Context) (S, error)) (S, error) {
	if str, err := now(); err == nil {
		return str, nil
	}
	return wait(ctx)
}

// acceptAll hands each stream that accept yields to a goroutine of its own.
func acceptAll[S any](workers *machine.Workers, accept func(context.Context) (S, error), handle func(S)) {
	for {
		str, err := accept(context.Background())
		if err != nil {
			return
		}
		workers.Go(func() { handle(str) })
	}
}

type raw struct{ session }

// Raw returns the session on a connection that negotiated moq-lite by ALPN. What a client
// writes within gather from now, or from beginning or ending a request, shares packets.
func Raw(conn *quic.Conn, info mux.Info, gather time.Duration, workers *machine.Workers) mux.Session {
	s := new(raw)
	s.init(conn, info, gather, workers)
	context.AfterFunc(conn.Context(), func() { _ = s.end(context.Cause(conn.Context())) })
	return s
}

// Accept needs the connection to have been made with RequireStreamCreditRelease.
func (s *raw) Accept(uni func(mux.RecvStream), bidi func(mux.Stream)) {
	go acceptAll(s.workers, s.conn.AcceptUniStream, func(str *quic.ReceiveStream) {
		s.credit.owe(str)
		uni(newReceiver(&s.session, str))
	})
	go acceptAll(s.workers, s.conn.AcceptStream, func(str *quic.Stream) {
		str.ReleaseStreamCredit()
		bidi(newStream(&s.session, str))
	})
}

func (s *raw) OpenUni(ctx context.Context) (mux.SendStream, error) {
	str, err := openNowOrWait(ctx, s.conn.OpenUniStream, s.conn.OpenUniStreamSync)
	if err != nil {
		return nil, s.openError(ctx, err)
	}
	return newSender(&s.session, str), nil
}

func (s *raw) OpenBidi(ctx context.Context) (mux.Stream, error) {
	s.gathering.begin()
	str, err := s.conn.OpenStreamSync(ctx)
	if err != nil {
		return nil, s.openError(ctx, err)
	}
	return newStream(&s.session, str), nil
}

func (s *raw) Ping() func() bool { return s.ping(s.conn.SendDatagram) }

func (s *raw) Close(code mux.Code, reason string) {
	s.cancel(&mux.SessionError{Code: code, Reason: reason})
	_ = s.conn.CloseWithError(quic.ApplicationErrorCode(code), reason)
}

type web struct {
	session
	wt *webtransport.Session
}

// Web returns the session for wt, which must be the only one on conn. The
// connection ends with it.
func Web(conn *quic.Conn, wt *webtransport.Session, info mux.Info, gather time.Duration, workers *machine.Workers) mux.Session {
	s := &web{wt: wt}
	s.init(conn, info, gather, workers)
	context.AfterFunc(wt.Context(), func() {
		// The library gives the reason only as the error of a later call.
		_, err := wt.OpenUniStream()
		if why, ok := errors.AsType[*mux.SessionError](s.end(err)); ok && !why.Remote && !why.Lost {
			select {
			case <-conn.Context().Done():
			case <-time.After(linger):
			}
		}
		_ = conn.CloseWithError(H3NoError, "")
	})
	return s
}

// H3NoError is the code with which an HTTP/3 connection closes normally.
const H3NoError quic.ApplicationErrorCode = 0x100

func (s *web) Ping() func() bool { return s.ping(s.wt.SendDatagram) }

func (s *web) Accept(uni func(mux.RecvStream), bidi func(mux.Stream)) {
	go acceptAll(s.workers, s.wt.AcceptUniStream, func(str *webtransport.ReceiveStream) { uni(newReceiver(&s.session, str)) })
	go acceptAll(s.workers, s.wt.AcceptStream, func(str *webtransport.Stream) { bidi(newStream(&s.session, str)) })
}

func (s *web) OpenUni(ctx context.Context) (mux.SendStream, error) {
	str, err := openNowOrWait(ctx, s.wt.OpenUniStream, s.wt.OpenUniStreamSync)
	if err != nil {
		return nil, s.openError(ctx, err)
	}
	return newSender(&s.session, str), nil
}

func (s *web) OpenBidi(ctx context.Context) (mux.Stream, error) {
	s.gathering.begin()
	str, err := s.wt.OpenStreamSync(ctx)
	if err != nil {
		return nil, s.openError(ctx, err)
	}
	return newStream(&s.session, str), nil
}

func (s *web) Close(code mux.Code, reason string) {
	s.cancel(&mux.SessionError{Code: code, Reason: reason})
	go func() { _ = s.wt.CloseWithError(webtransport.SessionErrorCode(code), reason) }()
}
