package session

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/machine"
	"github.com/hitless/hitless/internal/session/admit"
	"github.com/hitless/hitless/internal/session/source"
	"github.com/hitless/hitless/internal/session/viewer"
	"github.com/hitless/hitless/internal/transport"
	"github.com/hitless/hitless/internal/transport/ledger"
)

// requestTimeout bounds the wait for the setup message, and for the message that opens a stream.
const requestTimeout = 10 * time.Second

// lastWords lets resets reach a client before its session is closed.
const lastWords = 100 * time.Millisecond

var errNoSetup = errors.New("no setup message came")

// session is one connection, which may both publish and watch.
type session struct {
	server  *Server
	conn    transport.Session
	version lite.Version
	began   time.Time
	account *ledger.Account
	late    bool    // it came during the drain
	caller  *caller // set if it is a named source's; guarded by the Server's lock

	// ready is closed once the session is authorised, and the fields after it are set.
	ready  chan struct{}
	grant  auth.Grant
	viewer *viewer.Viewer
	source *source.Session // nil unless it may publish

	standing atomic.Pointer[auth.Grant] // grant, or that of a later token
	renewing sync.Mutex
	renewed  time.Time

	first       chan struct{} // closed once subscription 0 has been served
	servedFirst sync.Once
	handlers    atomic.Int32 // of streams, running or waiting
	asked       atomic.Bool  // for its channels

	mu       sync.Mutex
	hasSetup bool
	timer    *machine.Timer // for the setup, and then for the token's expiry
}

func (s *session) start() {
	s.account.HeldBy(s)
	context.AfterFunc(s.conn.Context(), func() {
		s.after(0, nil)
		s.server.forget(s)
	})
	switch u := s.conn.URL(); {
	case u != nil:
		if !s.authorize(u.RequestURI()) {
			return
		}
	case s.version < lite.V05:
		if !s.authorize("/") { // lite-04 has nowhere else to put a path
			return
		}
	default:
		s.after(requestTimeout, func() { s.fail(errNoSetup) })
	}
	s.conn.Accept(s.serveUni, s.serveBidi)
	if s.version >= lite.V05 {
		s.sendSetup()
	} else if s.source != nil {
		s.discover()
	}
}

// discover asks a session that may publish for its channels.
func (s *session) discover() {
	if !s.asked.Swap(true) {
		transport.Trust(s.conn, ledger.Source)
		s.server.Sources.Note(s.conn.RemoteAddr())
	}
	s.source.Discover()
}

// after replaces the session's timer; a nil f only stops it.
func (s *session) after(wait time.Duration, f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.timer != nil {
		s.timer.Stop()
	}
	if s.timer = nil; f != nil && s.conn.Context().Err() == nil {
		s.timer = s.server.timers.AfterFunc(wait, func() { go f() })
	}
}

func (s *session) sendSetup() {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	if stream, err := s.conn.OpenUni(ctx); err == nil {
		s.sendOnly(stream, lite.Setup{}.Append(nil))
	}
}

// sendOnly writes a stream's only message.
func (s *session) sendOnly(stream transport.SendStream, message []byte) {
	_ = stream.SetWriteDeadline(time.Now().Add(requestTimeout))
	if stream.WriteFrames(message, nil, true) != nil {
		stream.Reset(transport.Code(lite.CodeTimeout))
	}
}

// authorize makes the session ready, or else closes it and reports false.
func (s *session) authorize(target string) bool {
	srv := s.server
	req, err := parseRequest(target)
	if err != nil {
		s.fail(err)
		return false
	}
	if s.late && req.source == "" {
		s.closeAsDraining()
		return false
	}
	grant, err := srv.auth.Authorize(req.path, req.token)
	if err != nil {
		s.fail(err)
		return false
	}
	named := grant.Publishes() && req.source != ""
	if named && !srv.enter(s, req) || !named && s.late {
		s.closeAsDraining()
		return false
	}
	spare := req.purpose == transport.Spare.String()
	mover := spare || req.purpose == transport.Move.String()
	switch excess := srv.count() > srv.spareRoom; {
	case spare && (excess || !srv.hub.WantsSpares()): // a browser, which cannot say so in its hello
		s.conn.Close(transport.Code(lite.CodeOverloaded), admit.NoSpareRoom)
		return false
	case !grant.Publishes() && transport.HasASourcesFile(s.conn):
		srv.hub.CountRefusal()
		s.conn.Close(transport.Code(lite.CodeOverloaded), srv.hub.Refusal("this relay keeps its last open files for sources and peers", mover))
		return false
	case excess || srv.hub.NeedsSparesMemory():
		srv.hub.EvictSpares(false)
	}
	s.viewer = srv.hub.NewViewer(viewer.Config{
		Session: s.conn, Version: s.version, Grant: grant, Stream: req.stream, Buffer: req.buffer, Ahead: req.ahead, Holds: req.holds, Fail: s.fail,
		Mover: mover, Rejoins: req.purpose == "rejoin", Waited: req.waited, Preview: req.preview, Unseen: req.unseen,
		Spare: spare, Standby: req.standby, Near: req.near, Parks: req.parks,
	})
	if grant.Publishes() {
		s.source = source.New(source.Config{
			Session: s.conn, Version: s.version, Grant: grant, Origin: srv.origin,
			Declared: req.declared, Epoch: srv.hub.Epoch(),
			Name: req.name(), Slate: req.slate, Yields: req.yields, Paired: req.paired, Process: req.process, Cost: req.cost, Hop: srv.hub.Hop(), Fail: s.fail, Heard: s.viewer.Publisher.Heard,
			Behind:   s.viewer.Publisher.TellBehind,
			Departed: func(path string, told bool) { s.viewer.Publisher.TellWhether(lite.NoticeDeparted, path, told) },
			Log:      srv.log.With("remote", s.conn.RemoteAddr().String()).With(grant.Identity()...),
		})
		s.viewer.Publisher.Confined = s.source.Confined
	}
	s.grant = grant
	transport.Trust(s.conn, ledger.Viewer)
	close(s.ready)
	if s.late { // a stock source would take a GOAWAY for an order, and it has nowhere to go
		time.AfterFunc(settling, s.viewer.Move)
	}
	if named {
		go s.tellCounts(srv.origin)
		go s.tellNeed(srv.origin, s.keepTake(req.take))
		go s.tellPartner(srv.origin)
		go s.warnOfNamesakes(srv.origin)
		go s.viewer.Publisher.TellCuts(s.conn.Context())
	}
	s.hold(grant)
	return true
}

func (s *session) isReady() bool {
	select {
	case <-s.ready:
		return true
	default:
		return false
	}
}

// awaitReady reports false if the session ended without being authorised.
func (s *session) awaitReady() bool {
	select {
	case <-s.ready:
		return true
	case <-s.conn.Context().Done():
		return s.isReady()
	}
}

func (s *session) publishes() bool { return s.isReady() && s.source != nil && s.source.Channels() > 0 }

// fail closes the session for something that the peer did.
func (s *session) fail(err error) {
	srv := s.server
	code, counter := lite.CodeProtocol, &srv.malformed
	switch clash, shared := errors.AsType[source.SharedName](err); {
	case errors.Is(err, contract.ErrNameInUse): // it asked for this, and will ask again
		s.conn.Close(transport.Code(lite.CodeNameInUse), contract.ErrNameInUse.Error())
		return
	case shared:
		if srv.clashes.Allow() {
			s.source.Log.Warn("refusing a source", "channel", clash.Channel, "source", s.source.Name, "reason", clash.Error())
		}
		s.conn.Close(transport.Code(lite.CodeNameInUse), clash.Error())
		return
	case errors.Is(err, auth.ErrUnauthorized):
		code, counter = lite.CodeUnauthorized, &srv.unauthorized
	case errors.Is(err, source.ErrLimit), errors.Is(err, lite.ErrFrameTooLarge):
		code = lite.CodeLimit
	case errors.Is(err, errNoSetup):
		code = lite.CodeTimeout
	}
	counter.Add(1)
	if srv.complaints.Allow() {
		srv.log.Warn("closing a session", "remote", s.conn.RemoteAddr().String(), "code", code.String(), "reason", err.Error())
	}
	s.conn.Close(transport.Code(code.Closing()), err.Error())
}

// dismiss closes a session that has done nothing wrong.
func (s *session) dismiss(code lite.Code, reason string) {
	if s.isReady() {
		s.viewer.Stop(code)
		select {
		case <-time.After(lastWords):
		case <-s.conn.Context().Done():
		}
	}
	s.conn.Close(transport.Code(code.Closing()), reason)
}
