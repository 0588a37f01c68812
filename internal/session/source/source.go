// Package source takes in what a session publishes. Each channel that the
// session announces becomes one life of a source in the core, whose tracks are
// subscribed to while the core wants them.
package source

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hitless/hitless/internal/auth"
	"github.com/hitless/hitless/internal/core/contest"
	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/core/lineup"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/transport"
)

// MaxChannels is how many channels one session may publish at once.
const MaxChannels = 1024

// requestTimeout bounds opening a stream, and the rest of a message once it has begun.
const requestTimeout = 10 * time.Second

// ErrLimit is wrapped by the error for a session that exceeds a limit.
var ErrLimit = errors.New("limit exceeded")

// Config describes a publisher's session.
type Config struct {
	Session transport.Session
	Version lite.Version
	Grant   auth.Grant
	Origin  contract.Origin
	Name    string // of the source; may be empty
	Yields  bool   // it replaces no source of that name that is sending
	Paired  bool   // it has, or has had, a partner
	Process uint64 // random, and the same on all of one publisher's connections; 0 if it is not stated
	Cost    uint32
	Slate   bool   // it publishes the slates of its channels
	Hop     uint64 // this relay's id in announcements
	// Declared is what the URL says of the tracks. What the publisher itself says of one goes first.
	Declared Declarations
	Epoch    time.Time // zero of the clock in notices, on which publishers give births
	Log      *slog.Logger
	// Fail closes the session for something that the peer sent.
	Fail func(error)
	// Heard is called for each frame from our library.
	Heard func()
	// Behind is called, for our library, while a link is too slow for its viewers.
	Behind func(link string, all bool)
	// Departed is called when the peer has announced a channel's end, and again when the mesh has been told.
	Departed func(path string, told bool)
}

// Session is the publishing half of a session.
type Session struct {
	Config
	owner   string    // what it takes of the relay is counted against this
	started time.Time // zero of the timestamps given to lite-04 frames

	opening chan struct{} // full while a pull opens a stream
	starved atomic.Bool   // and that has to wait
	library atomic.Bool

	question question
	order    streamOrder

	published atomic.Int32 // the length of channels

	announcing sync.Mutex // orders announcements and refusals; it is taken before mu

	// The core takes mu with its own lock held, so it is never held in a call to the core.
	mu       sync.Mutex
	channels map[string]*life    // by the path on the wire
	refused  map[string]*refusal // likewise: the rest of those that are announced
	pulls    map[uint64]*pull    // by subscription id
	nextID   uint64
}

// New returns a Session that does nothing until Discover.
func New(cfg Config) *Session {
	s := &Session{Config: cfg, started: time.Now(), opening: make(chan struct{}, 1)}
	if s.owner = fmt.Sprint(cfg.Grant.Identity()...); s.owner == "" {
		s.owner = fmt.Sprintf("session %p", s)
	}
	return s
}

// MarkLibrary says that the publisher is our library, which subscribes to notices.
func (s *Session) MarkLibrary() { s.library.Store(true) }

// isLibrary does not wait for MarkLibrary, which an announcement may overtake.
func (s *Session) isLibrary() bool { return s.Process != 0 || s.library.Load() }

// Channels returns how many channels the session publishes. It takes no lock.
func (s *Session) Channels() int { return int(s.published.Load()) }

// ask writes the message that opens a stream.
func ask(stream transport.Stream, message []byte) error {
	_ = stream.SetWriteDeadline(time.Now().Add(requestTimeout))
	_, err := stream.Write(message)
	if err != nil {
		hangUp(stream, lite.CodeCancel)
	}
	return err
}

func hangUp(stream transport.Stream, code lite.Code) {
	stream.Reset(transport.Code(code))
	stream.Stop(transport.Code(code))
}

// check closes the session if err is the peer's fault.
func (s *Session) check(err error) {
	if errors.Is(err, lite.ErrMalformed) || errors.Is(err, ErrLimit) || errors.Is(err, auth.ErrUnauthorized) {
		s.Fail(err)
	}
}

// Discover asks the peer what it publishes, and follows the answers. It keeps no
// goroutine between them, since most peers are viewers with nothing to say.
func (s *Session) Discover() {
	// Nothing would ask again, so a peer that is stalled is waited for as long as its session lasts.
	stream, err := s.Session.OpenBidi(s.Session.Context())
	if err == nil && ask(stream, lite.AnnounceRequest{ExcludeHop: s.Hop}.Append(nil)) == nil {
		s.await(stream, s.Version >= lite.V05)
	}
}

func (s *Session) await(stream transport.Stream, expectOK bool) {
	_ = stream.SetReadDeadline(time.Time{})
	stream.WhenReadable(func() {
		_ = stream.SetReadDeadline(time.Now().Add(requestTimeout))
		err := s.readAnnouncement(lite.NewReader(stream, s.Version), expectOK)
		if err == nil {
			s.await(stream, false)
			return
		}
		s.check(err)
		hangUp(stream, lite.CodeCancel)
		// The end of the stream withdraws everything, but does not say that it finished.
		s.announcing.Lock()
		defer s.announcing.Unlock()
		s.mu.Lock()
		channels := s.channels
		s.channels, s.refused = nil, nil
		s.published.Store(0)
		s.mu.Unlock()
		for _, l := range channels {
			go l.leave(false, errors.Is(err, io.EOF))
		}
	})
}

func (s *Session) readAnnouncement(r *lite.Reader, expectOK bool) error {
	if expectOK {
		_, err := r.AnnounceOK()
		return err
	}
	m, err := r.Announce()
	if err != nil {
		return err
	}
	s.announcing.Lock()
	defer s.announcing.Unlock()
	s.mu.Lock()
	l, refused, count := s.channels[m.Suffix], s.refused[m.Suffix] != nil, len(s.channels)+len(s.refused)
	if !m.Active {
		delete(s.refused, m.Suffix)
		delete(s.channels, m.Suffix)
		s.published.Store(int32(len(s.channels)))
	}
	s.mu.Unlock()
	switch {
	case m.Active && m.Track != "":
		if l != nil && len(m.Track) <= media.MaxName {
			l.tell(func(ingest contract.Ingest) { ingest.Declare(m.Track, m.Declared) })
		}
	case !m.Active && l != nil:
		go l.depart()
	case m.Active && l == nil && !refused && !slices.Contains(m.Hops, s.Hop):
		if count >= MaxChannels {
			return fmt.Errorf("%w: a session may publish %d channels", ErrLimit, MaxChannels)
		}
		if len(m.Suffix) > media.MaxPath { // too long to be remembered
			return s.attach(m.Suffix)
		}
		if err := s.attach(m.Suffix); err != nil {
			s.refuse(m.Suffix, err, true)
		}
	}
	return nil
}

func (s *Session) attach(path string) error {
	channel := s.Grant.Channel(path)
	switch {
	case len(channel) > media.MaxPath || channel == "" || path == lite.NoticePath || channel == lite.NoticePath:
		return fmt.Errorf("%w: a channel's path has 1 to %d bytes, and is not %q", ErrLimit, media.MaxPath, lite.NoticePath)
	case auth.HoldsToken(channel): // names are logged and shown
		return fmt.Errorf("%w: the channel's path holds a token, which belongs after ?jwt=", auth.ErrUnauthorized)
	case !s.Grant.CanPublish(channel):
		return fmt.Errorf("%w: the token does not allow publishing %q", auth.ErrUnauthorized, channel)
	}
	if s.Slate {
		channel = media.SlatePath(channel)
	}
	l := newLife(s, path, channel)
	s.mu.Lock()
	if s.channels == nil {
		s.channels = make(map[string]*life)
	}
	s.channels[path] = l
	s.published.Store(int32(len(s.channels)))
	s.mu.Unlock()
	err := l.attach()
	if err == nil {
		return nil
	}
	switch s.drop(l); {
	case errors.Is(err, contest.ErrShared):
		return fmt.Errorf("%w: %w", ErrLimit, SharedName{channel})
	case errors.Is(err, lineup.ErrWrongName): // publishers give up at this, and try their other relays after a limit
		return fmt.Errorf("%w: channel %s: %w", auth.ErrUnauthorized, channel, err)
	default:
		return fmt.Errorf("%w: channel %q: %w", ErrLimit, channel, err)
	}
}

// drop takes a life off the session's channels, and reports whether it was one.
func (s *Session) drop(l *life) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	current := s.channels[l.path] == l
	if current {
		delete(s.channels, l.path)
		s.published.Store(int32(len(s.channels)))
	}
	return current
}

// Setup takes note of the stream that the publisher's first group follows.
func (s *Session) Setup(stream transport.RecvStream) { s.order.enter(stream).leave() }

// Group takes in a group stream whose header has been read.
func (s *Session) Group(stream transport.RecvStream, header lite.GroupHeader) {
	s.mu.Lock()
	p := s.pulls[header.Subscription]
	s.mu.Unlock()
	code, turn := lite.CodeCancel, s.order.enter(stream)
	defer turn.leave()
	if p != nil {
		code = p.receive(stream, header, turn)
	}
	stream.Stop(transport.Code(code))
}
