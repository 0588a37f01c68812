package session

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/session/source"
	"github.com/hitless/hitless/internal/session/viewer"
	"github.com/hitless/hitless/internal/transport"
)

// This file hands each stream that a client opens to whoever serves its kind.

// overtaking is the longest that subscription 1 waits for subscription 0.
const overtaking = 20 * time.Millisecond

// refusal returns the code for a stream whose opening message could not be read,
// and closes the session if the message was malformed.
func (s *session) refusal(err error) lite.Code {
	switch {
	case errors.Is(err, lite.ErrMalformed), errors.Is(err, io.ErrUnexpectedEOF):
		s.fail(err)
		return lite.CodeProtocol
	case errors.Is(err, errors.ErrUnsupported):
		return lite.CodeUnsupported
	case errors.Is(err, os.ErrDeadlineExceeded):
		return lite.CodeTimeout
	}
	return lite.CodeCancel
}

// A stream that its client has cancelled no longer counts against the transport's limit, though its handler
// may still wait for the setup or for its turn. So handlers have limits of their own. The larger is above
// what the transport lets a client keep open.
const maxHandlers, maxBeforeSetup = 9000, 600

// enter counts a stream's handler, which must take itself off again. Past the limit it closes the session.
func (s *session) enter() bool {
	limit := int32(maxHandlers)
	if !s.isReady() {
		limit = maxBeforeSetup
	}
	n := s.handlers.Add(1)
	if n > limit && s.conn.Context().Err() == nil {
		s.fail(fmt.Errorf("%w: over %d streams wait to be served", source.ErrLimit, limit))
	}
	return n <= limit
}

func (s *session) serveBidi(stream transport.Stream) {
	defer s.handlers.Add(-1)
	if !s.enter() || !s.awaitReady() {
		return
	}
	if err := s.dispatchBidi(stream); err != nil {
		viewer.Refuse(stream, s.refusal(err))
	}
}

// dispatch reads the message that opens a stream, and hands both to serve.
func dispatch[S, M any](stream S, read func() (M, error), serve func(S, M)) error {
	m, err := read()
	if err == nil {
		serve(stream, m)
	}
	return err
}

func (s *session) dispatchBidi(stream transport.Stream) error {
	_ = stream.SetReadDeadline(time.Now().Add(requestTimeout))
	r := lite.NewReader(stream, s.version)
	switch typ, err := r.Type(); {
	case err != nil:
		return err
	case typ == lite.StreamAnnounce:
		return dispatch(stream, r.AnnounceRequest, s.viewer.Announcements)
	case typ == lite.StreamSubscribe:
		return dispatch(stream, r.Subscribe, s.subscribe)
	case typ == lite.StreamTrack && s.version >= lite.V05:
		return dispatch(stream, r.TrackRequest, s.viewer.TrackInfo)
	}
	return errors.ErrUnsupported
}

// subscribe keeps the first two subscriptions in order. Our libraries ask for notices
// and for a track in one packet, and a first group that overtook the notices would
// be sent as to a stock client, a round trip later.
func (s *session) subscribe(stream transport.Stream, m lite.Subscribe) {
	switch m.ID {
	case 0:
		defer s.servedFirst.Do(func() { close(s.first) })
	case 1:
		select {
		case <-s.first:
		case <-time.After(overtaking):
		}
	}
	if m.Path == lite.NoticePath && s.source != nil {
		s.source.MarkLibrary()
	}
	s.viewer.Subscribe(stream, m)
}

func (s *session) serveUni(stream transport.RecvStream) {
	defer s.handlers.Add(-1)
	if s.enter() {
		stream.Stop(transport.Code(s.refusal(s.dispatchUni(stream))))
	}
}

func (s *session) dispatchUni(stream transport.RecvStream) error {
	_ = stream.SetReadDeadline(time.Now().Add(requestTimeout))
	r := lite.NewReader(stream, s.version)
	switch typ, err := r.Type(); {
	case err != nil:
		return err
	case typ == lite.StreamSetup && s.version >= lite.V05:
		return dispatch(stream, r.Setup, s.setup)
	case typ == lite.StreamGroup && s.awaitReady() && s.source != nil:
		header, err := r.GroupHeader()
		if err != nil {
			return err
		}
		_ = stream.SetReadDeadline(time.Time{})
		s.source.Group(stream, header)
		return nil
	}
	return errors.ErrUnsupported
}

func (s *session) setup(_ transport.RecvStream, m lite.Setup) {
	s.mu.Lock()
	again := s.hasSetup
	s.hasSetup = true
	s.mu.Unlock()
	switch {
	case again:
		s.fail(fmt.Errorf("%w: a second setup", lite.ErrMalformed))
	case s.conn.URL() == nil && !s.authorize(m.Path):
	case m.Role == lite.RolePublisher && s.source == nil:
		s.fail(fmt.Errorf("%w: the token does not allow publishing", auth.ErrUnauthorized))
	case m.Role != lite.RoleSubscriber && s.source != nil:
		s.source.Discover()
	}
}
