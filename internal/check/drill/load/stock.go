package load

import (
	"context"
	"errors"
	"io"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/hitless/hitless/internal/check/drill/plan"
	"github.com/hitless/hitless/internal/check/drill/probe"
	"github.com/hitless/hitless/internal/check/drill/record"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/transport"
)

const stockRetry = 500 * time.Millisecond

// stockPlayer is a plain moq-lite client. It knows one relay, asks for no
// notices, and takes every finished group stream for a whole group.
type stockPlayer struct {
	*viewer
	dialer transport.Dialer

	dialling sync.Mutex
	session  transport.Session

	subscribing sync.Mutex
	lastID      uint64
	byID        map[uint64]*stockTrack
}

// stockTrack is one track's record, and the readers of its groups.
type stockTrack struct {
	*record.Subscription
	readers sync.WaitGroup
}

// awaitReaders reports false if ctx ends first. A late reader's group would otherwise be recorded
// among those of the next connection, and its place on the wire be compared with theirs.
func (s *stockTrack) awaitReaders(ctx context.Context) bool {
	done := make(chan struct{})
	go func() { s.readers.Wait(); close(done) }()
	select {
	case <-done:
		return true
	case <-ctx.Done():
		return false
	}
}

func newStockPlayer(v *viewer) (player, error) {
	p := &stockPlayer{viewer: v, byID: map[uint64]*stockTrack{}}
	p.dialer.TLS, p.dialer.StockWindows = v.TLS, true
	p.dialer.NetDial, p.dialer.ListenPacket = v.line.from(v.Home, v.address), v.ListenPacket
	if v.address != nil {
		p.dialer.SharedSockets, p.dialer.SharedAddr = 1, v.address
	}
	return p, nil
}

func (p *stockPlayer) close() {
	if p.session != nil {
		p.session.Close(0, "")
	}
	p.dialer.Close()
}

func (p *stockPlayer) event(kind record.Kind) record.Event {
	return record.Event{Kind: kind, Relay: int16(p.Relays[0])}
}

func (p *stockPlayer) play(ctx context.Context, s *record.Subscription) error {
	track := &stockTrack{Subscription: s}
	for start := p.start(s); ; start = 0 {
		err := p.subscribe(ctx, track, start)
		kind := record.Disconnected
		if errors.Is(err, io.EOF) {
			kind = record.Ended
		} else if reset, ok := errors.AsType[*transport.StreamError](err); ok && reset.Remote {
			switch lite.Code(reset.Code) {
			case lite.CodeUnavailable, lite.CodeRenumbered, lite.CodeTooLong:
				kind = record.Unavailable
			case lite.CodeOverloaded:
				kind = record.Refused
			case lite.CodeUnauthorized:
				return err
			}
		} else if closed, ok := errors.AsType[*transport.SessionError](err); ok && closed.Remote && lite.Code(closed.Code) == lite.CodeOverloaded {
			kind = record.Refused
		}
		p.note(s, p.event(kind), "")
		if !plan.SleepUntil(ctx, time.Now().Add(stockRetry)) || !track.awaitReaders(ctx) {
			return nil
		}
		p.note(s, p.event(record.Restarted), "")
	}
}

// connect returns the session, and dials if there is none that lives.
func (p *stockPlayer) connect(ctx context.Context) (transport.Session, error) {
	p.dialling.Lock()
	defer p.dialling.Unlock()
	if p.session != nil && p.session.Context().Err() == nil {
		return p.session, nil
	}
	query := url.Values{}
	for key, value := range map[string]string{"jwt": p.Token, "delivery": p.Audience.Delivery} {
		if value != "" {
			query.Set(key, value)
		}
	}
	p.awaitDial(ctx)
	session, err := p.dialer.Dial(transport.RankFinishes(ctx), p.url(p.Relays[0], p.Transport)+"?"+query.Encode())
	p.ledger.dialled(p.Clock.Now(), err == nil)
	if err != nil {
		return nil, err
	}
	p.session = session
	session.Accept(p.receive, func(s transport.Stream) { s.Stop(0); s.Reset(0) })
	setup := lite.Setup{Role: lite.RoleSubscriber}
	if p.Transport == plan.TLS || p.Transport == plan.QUIC {
		setup.Path = "/?" + query.Encode()
	}
	stream, err := session.OpenUni(ctx)
	if err != nil {
		return nil, err
	}
	return session, stream.WriteFrames(setup.Append(nil), nil, true)
}

// subscribe returns what ended the subscription: io.EOF if the relay finished it.
func (p *stockPlayer) subscribe(ctx context.Context, s *stockTrack, start uint64) error {
	session, err := p.connect(ctx)
	if err != nil {
		if _, closed := errors.AsType[*transport.SessionError](err); closed {
			return err
		}
		return errors.New(err.Error()) // it must not pass for the end of a subscription
	}
	stream, err := session.OpenBidi(ctx)
	if err != nil {
		return err
	}
	hangUp := func() { stream.Stop(0); stream.Reset(0) }
	defer hangUp()
	defer context.AfterFunc(ctx, hangUp)()

	request := lite.Subscribe{ID: p.register(s), Path: s.Channel.Path, Track: s.Channel.Tracks[s.Track]}
	defer p.forget(request.ID)
	request.MaxLatency = p.Audience.Budget
	if start > 0 {
		request.Start = lite.At(media.Seq(start))
	}
	p.note(s.Subscription, p.event(record.Asked), "")
	_, err = stream.Write(request.Append(nil))
	for replies := lite.NewReader(stream, lite.V05); err == nil; {
		_, err = replies.Reply()
	}
	return err
}

func (p *stockPlayer) register(s *stockTrack) uint64 {
	p.subscribing.Lock()
	defer p.subscribing.Unlock()
	p.lastID++
	p.byID[p.lastID] = s
	return p.lastID
}

func (p *stockPlayer) forget(id uint64) {
	p.subscribing.Lock()
	defer p.subscribing.Unlock()
	delete(p.byID, id)
}

// addReader returns the track of a subscription, or nil if that has ended.
func (p *stockPlayer) addReader(id uint64) *stockTrack {
	p.subscribing.Lock()
	defer p.subscribing.Unlock()
	s := p.byID[id]
	if s != nil {
		s.readers.Add(1)
	}
	return s
}

var payloads = sync.Pool{New: func() any { return new([]byte) }}

// receive reads one stream that the relay opened.
func (p *stockPlayer) receive(stream transport.RecvStream) {
	defer stream.Stop(0)
	reader := lite.NewReader(stream, lite.V05)
	if kind, err := reader.Type(); err != nil || kind != lite.StreamGroup {
		_, _ = io.Copy(io.Discard, stream) // the setup says nothing that matters here
		return
	}
	header, err := reader.GroupHeader()
	if err != nil {
		return
	}
	s := p.addReader(header.Subscription)
	if s == nil {
		return
	}
	defer s.readers.Done()
	check := probe.NewCheck(s.Channel, s.Track, uint64(header.Seq))
	buffer := payloads.Get().(*[]byte)
	defer payloads.Put(buffer)
	for err == nil {
		var size int
		if _, size, err = reader.FrameHeader(); err == nil {
			*buffer = slices.Grow((*buffer)[:0], size)
			var n int
			n, err = io.ReadFull(stream, (*buffer)[:size])
			check.Frame((*buffer)[:n])
		}
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		e := p.event(record.Delivered)
		e.Seq, e.Place = uint64(header.Seq), uint16(stream.FinishRank())
		p.noteGroup(s.Subscription, e, &check)
	}
}
