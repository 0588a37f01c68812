package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/netip"
	"net/url"
	"sync/atomic"
	"syscall"
	"time"
	"unicode/utf8"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/policy/move"
	"github.com/hitless/hitless/internal/policy/supply"
	"github.com/hitless/hitless/internal/transport"
)

const (
	// viewerDialTimeout outlasts the policy, which ends a viewer's dials itself.
	viewerDialTimeout = 10 * time.Minute
	// writeTimeout ends a write that the relay will not take. Silence is noticed
	// long before; this only frees the goroutine.
	writeTimeout = 10 * time.Second
	// noticeID is the subscription that carries notices. Others count from 1.
	noticeID = 0

	cancelled = transport.Code(lite.CodeCancel)
)

// session is a connection to a relay, subscribed to its notices.
type session struct {
	transport.Session
	notices  transport.Stream // the subscription; an update on it asks for the clock
	asked    time.Time        // just before it was sent
	probing  chan struct{}    // full while a probe is being written, which may wait behind media
	standing atomic.Uint32    // a lite.Standing, which each question repeats
	standby  atomic.Uint64    // and a lite.Bound: see lite.NameHash
}

// connect opens a session. params add to the query of the relay's URL.
func (m *Mesh) connect(ctx context.Context, relay string, how dialling, params url.Values) (*session, error) {
	u, err := url.Parse(urlOf(relay))
	if err != nil {
		return nil, err
	}
	if how.borrow {
		u.Scheme = "moql"
	}
	query := u.Query()
	maps.Copy(query, params)
	if m.Token != "" {
		query.Set("jwt", m.Token)
	}
	u.RawQuery = query.Encode()

	dialer := &transport.Dialer{TLS: m.TLS, NetDial: m.dialTCP(how), ListenPacket: m.ListenPacket}
	dialer.Timers, dialer.Workers = m.shared()
	if m.Sockets != nil && overUDP(u.Scheme) {
		dialer = &m.Sockets.dialer
	}
	limit := supply.DialTimeout
	if how.purpose != transport.Publish {
		limit = viewerDialTimeout
	}
	ctx, cancel := context.WithTimeout(transport.WithTicket(ctx, m.ticket), limit)
	defer cancel()
	if m.BeforeDial != nil {
		if m.BeforeDial(ctx); ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	conn, err := m.directory.reach(ctx, relay, how.repeat, func(addrs []netip.Addr) (transport.Session, error) {
		return dialer.DialPaced(transport.WithAddresses(ctx, addrs), u.String(), how.purpose, how.repeat/4)
	})
	if err != nil {
		return nil, err
	}
	s := &session{Session: conn, probing: make(chan struct{}, 1)}
	setup := lite.Setup{Role: lite.RoleSubscriber}
	if how.purpose == transport.Publish {
		setup.Role = lite.RolePublisher
	}
	if kind := conn.Kind(); kind == transport.TLS || kind == transport.QUIC {
		setup.Path = u.RequestURI()
	}
	if err := s.greet(ctx, setup, m.clocks); err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *session) greet(ctx context.Context, setup lite.Setup, c clocks) error {
	stream, err := s.OpenUni(ctx)
	if err != nil {
		return err
	}
	if err := send(stream, setup.Append(nil), true); err != nil {
		return err
	}
	s.asked = c.steady()
	s.notices, err = s.request(ctx, lite.Subscribe{ID: noticeID, Path: lite.NoticePath, Track: lite.NoticeTrack}.Append(nil), false)
	return err
}

// request opens a bidirectional stream with its first message. If that is the last too,
// saying so spares both ends the packets that would otherwise close the stream.
func (s *session) request(ctx context.Context, message []byte, last bool) (transport.Stream, error) {
	stream, err := s.OpenBidi(ctx)
	if err != nil {
		return nil, err
	}
	if err := send(stream, message, last); err != nil {
		abandon(stream, lite.CodeCancel)
		return nil, err
	}
	return stream, nil
}

// probe asks for a clock notice that repeats n.
func (s *session) probe(n uint64) error {
	s.probing <- struct{}{}
	defer func() { <-s.probing }()
	return send(s.notices, lite.Terms{Priority: uint8(s.standing.Load()), Start: lite.At(media.Seq(n)), End: lite.Bound(s.standby.Load())}.Append(nil), false)
}

func (s *session) close() { s.Close(transport.Code(lite.CodeCancel.Closing()), "") }

// abandon is close for a viewer that moves on. A relay that is being left by a crowd may be short of packets.
func (s *session) abandon() {
	if tcp, ok := s.Session.(interface{ Abort() }); ok {
		tcp.Abort()
		return
	}
	s.close()
}

func send(stream transport.SendStream, message []byte, fin bool) error {
	if err := stream.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return err
	}
	return stream.WriteFrames(message, nil, fin)
}

func abandon(stream transport.Stream, code lite.Code) {
	stream.Stop(transport.Code(code))
	stream.Reset(transport.Code(code))
}

// groupHeader reads the start of a unidirectional stream. It disposes of the
// stream and reports false unless that is a group's.
func groupHeader(stream transport.RecvStream, r *lite.Reader) (lite.GroupHeader, bool) {
	if kind, err := r.Type(); err == nil && kind == lite.StreamGroup {
		if header, err := r.GroupHeader(); err == nil {
			return header, true
		}
	}
	stream.Stop(cancelled)
	return lite.GroupHeader{}, false
}

// readNotices hands each notice to handle, and then the stream's error to end.
// It holds no goroutine between notices.
func readNotices(stream transport.RecvStream, r *lite.Reader, handle func(lite.Notice), end func(error)) {
	var next func()
	next = func() {
		frame, err := r.Frame()
		var notice lite.Notice
		if err == nil {
			_, payload, _ := frame.Split()
			notice, err = lite.ParseNotice(payload)
		}
		if err != nil {
			end(fmt.Errorf("reading notices: %w", err))
			return
		}
		handle(notice)
		stream.WhenReadable(next)
	}
	stream.WhenReadable(next)
}

// codeOf returns the code with which the relay ended a stream or a session. A
// finished stream counts as ended, and any other failure as cancelled.
func codeOf(err error) lite.Code {
	if reset, ok := errors.AsType[*transport.StreamError](err); ok && reset.Remote {
		return lite.Code(reset.Code)
	}
	if closed, ok := errors.AsType[*transport.SessionError](err); ok && closed.Remote {
		return lite.ClosedWith(uint32(closed.Code))
	}
	if err == io.EOF { //nolint:errorlint // a wrapped EOF is a broken connection, not a finished stream
		return lite.CodeEnded
	}
	return lite.CodeCancel
}

// rejected reports whether err will recur however often the relay is asked.
func rejected(err error) bool {
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return untrusted || codeOf(err) == lite.CodeUnauthorized
}

// turnedAway reports whether the relay works, but does not want this client now.
func turnedAway(err error) bool {
	return rejected(err) || full(err) || codeOf(err) == lite.CodeLimit
}

// full reports whether the relay has no room or no time for this client.
func full(err error) bool {
	return errors.Is(err, transport.ErrBusy) || codeOf(err) == lite.CodeOverloaded
}

// reachedNobody reports whether a dial failed before it came to a relay, as when this machine is off the network.
func reachedNobody(err error) bool {
	_, unresolved := errors.AsType[*net.DNSError](err)
	errno, _ := errors.AsType[syscall.Errno](err)
	return unresolved || errno == syscall.ECONNREFUSED || errno == syscall.ENETUNREACH || errno == syscall.EHOSTUNREACH || errno == syscall.ENETDOWN
}

func timedOut(err error) bool {
	failure, ok := errors.AsType[net.Error](err)
	return ok && failure.Timeout()
}

// causeOf sorts the failure of a connection or a request.
func causeOf(err error) move.Cause {
	switch {
	case rejected(err):
		return move.Rejected
	case full(err):
		return move.Full
	case codeOf(err) == lite.CodeLimit:
		return move.Limit
	case reachedNobody(err) || codeOf(err) == lite.CodeDraining:
		return move.Gone
	case timedOut(err):
		return move.Silent
	}
	return move.Lost
}

func checkName(what, name string, limit int) error {
	if name == "" || len(name) > limit || !utf8.ValidString(name) {
		return fmt.Errorf("a %s's name must be 1 to %d bytes of UTF-8", what, limit)
	}
	if auth.HoldsToken(name) { // names are logged and shown
		return fmt.Errorf("a %s's name holds a token", what)
	}
	return nil
}

func isSessionError(err error) bool {
	_, ok := errors.AsType[*transport.SessionError](err)
	return ok
}
