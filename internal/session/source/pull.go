package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/hitless/hitless/internal/core/contract"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
	"github.com/hitless/hitless/internal/transport"
)

const (
	// maxOpenGroups is how many unfinished groups a track may have at once.
	maxOpenGroups = 128
	// smallFrame is less than its stream costs anyway.
	smallFrame = 4 << 10
	// A stock publisher never answers a request that came before the track existed, so one that has brought nothing
	// is made again. The first wait is under the 3 s in which a source must count. Later ones grow to a quarter of
	// the time so far, since such a publisher may keep every request in memory.
	firstReask, longestReask = 2 * time.Second, time.Minute
)

// pull is one subscription to a source's track.
type pull struct {
	life   *life
	track  string
	id     uint64
	ctx    context.Context
	cancel context.CancelCauseFunc

	wanted time.Time       // since when the core has wanted the track
	shown  context.Context // done when the publisher has sent something for it, or the pull ends
	show   context.CancelFunc

	informed chan struct{} // closed when the core has the track's info
	settled  chan struct{} // poked when a group ends
	done     chan struct{}
	isState  bool
	repeated bool // the source refused the track last time

	described media.Info // set before informed is closed, and then guarded by life.gate

	wait   wait
	inVain time.Time // since when it has been asked for and has brought nothing; guarded by Session.mu

	// Guarded by life.gate.
	open map[media.Seq]transport.RecvStream
	next media.Seq // one past the highest group begun
	rose time.Time // when that began
	over bool
}

func newPull(l *life, track string, id uint64, wanted time.Time) *pull {
	p := &pull{
		life: l, track: track, id: id, isState: l.session.Origin.IsState(track), wanted: wanted, open: make(map[media.Seq]transport.RecvStream),
		informed: make(chan struct{}), settled: make(chan struct{}, 1), done: make(chan struct{}),
	}
	p.ctx, p.cancel = context.WithCancelCause(l.ctx)
	p.shown, p.show = context.WithCancel(p.ctx)
	return p
}

func (p *pull) run() {
	defer close(p.done)
	defer p.cancel(errReleased)
	err := p.subscribe()
	p.life.session.check(err)

	l := p.life
	l.gate.Lock()
	defer l.gate.Unlock()
	p.over = true
	for seq, stream := range p.open {
		stream.Stop(transport.Code(lite.CodeCancel))
		if l.ingest != nil {
			l.ingest.Abort(p.track, seq)
		}
	}
	clear(p.open)
	switch released := p.ctx.Err() != nil && !errors.Is(context.Cause(p.ctx), errCrowdedOut); {
	case released || l.ingest == nil:
		if err == nil && !p.isState { // its FIN had come
			delete(l.running, p.track)
			l.finished = time.Now()
		} else if l.running[p.track] && l.ctx.Err() == nil {
			l.running[p.track] = false // the core let it go
		}
		return
	case err == nil:
		delete(l.broken, p.track)
		delete(l.running, p.track)
		if l.stated = l.stated || p.isState; !p.isState {
			l.finished = time.Now()
		}
	case l.session.Session.Context().Err() != nil || errors.As(err, new(*transport.SessionError)):
	case p.next > 0 && len(l.broken) < media.MaxTracks:
		l.broken[p.track] = struct{}{}
	case p.next == 0:
		if len(l.refused) >= maxRefused {
			clear(l.refused)
		}
		l.refused[p.track] = struct{}{}
	}
	l.ingest.TrackOver(p.track, err == nil)
}

// request opens a stream that is reset when the pull ends.
func (p *pull) request(message []byte) (transport.Stream, *lite.Reader, error) {
	stream, err := p.openStream()
	if err != nil {
		return nil, nil, err
	}
	context.AfterFunc(p.ctx, func() {
		code := lite.CodeCancel
		if errors.Is(context.Cause(p.ctx), errReplaced) {
			code = lite.CodeReplaced
		}
		hangUp(stream, code)
	})
	return stream, lite.NewReader(stream, p.life.session.Version), ask(stream, message)
}

// subscribe returns nil when the publisher has finished the track and its last groups are in.
func (p *pull) subscribe() error {
	p.life.tell(func(contract.Ingest) {
		_, p.repeated = p.life.refused[p.track]
		delete(p.life.refused, p.track)
		p.life.hasMedia = p.life.hasMedia || !p.isState
	})
	if p.repeated {
		if err := p.life.retries.Wait(p.ctx); err != nil {
			return err
		}
	}
	// A publisher may drop a group for a newer one beyond its max latency, and at once if that is 0.
	terms := lite.Terms{Ordered: true, MaxLatency: media.DefaultBudget}
	stream, replies, err := p.request(lite.Subscribe{ID: p.id, Path: p.life.path, Track: p.track, Terms: terms}.Append(nil))
	if err != nil {
		return err
	}
	p.setInVain(time.Now())
	if !p.isState {
		go p.watchWait()
	}
	reask := time.AfterFunc(min(max(time.Since(p.wanted)/4, firstReask), longestReask), p.reask)
	info, err := p.info(stream, replies)
	reask.Stop()
	if err != nil {
		return fmt.Errorf("track info: %w", err)
	}
	p.life.tell(func(ingest contract.Ingest) {
		delete(p.life.broken, p.track)
		if d := cmp.Or(info.Declared, p.life.session.Declared.of(p.track).Declaration); d.Period > 0 {
			ingest.Declare(p.track, d)
		}
		ingest.Info(p.track, info.Info)
	})
	p.described = info.Info
	close(p.informed)

	var end lite.Bound
	for {
		reply, err := replies.Reply()
		switch {
		case errors.Is(err, io.EOF):
			p.awaitTrailing(end)
			return nil
		case err != nil:
			return err
		case reply.Kind == lite.ReplyEnd:
			end = lite.At(reply.Group)
		case reply.Kind == lite.ReplyHeld:
			p.life.tell(func(ingest contract.Ingest) {
				if waiter, ok := ingest.(contract.Waiter); ok {
					waiter.Holding(p.track, reply.Group, reply.Reach)
				}
			})
		}
	}
}

// reask puts a new pull in place of one that has brought nothing, without the core knowing.
func (p *pull) reask() {
	s := p.life.session
	s.mu.Lock()
	defer s.mu.Unlock()
	if p.ctx.Err() == nil && !p.inVain.IsZero() {
		p.life.startPull(p.track, p.wanted)
	}
}

// awaitTrack waits for a sign that a stock publisher has the track. One that is asked for the info of a track
// that it lacks may never answer for that name again. Our library is asked at once: it sends no group until then.
func (p *pull) awaitTrack(subscription transport.Stream) error {
	if p.life.session.library.Load() {
		return nil
	}
	subscription.WhenReadable(p.show)
	<-p.shown.Done()
	return p.ctx.Err()
}

func (p *pull) info(subscription transport.Stream, replies *lite.Reader) (lite.TrackInfo, error) {
	if p.life.session.Version < lite.V05 {
		ok, err := replies.Reply()
		info := media.Info{Priority: ok.Terms.Priority, Ordered: ok.Terms.Ordered, Timescale: lite.LegacyTimescale, Unstamped: p.life.stampsOf(p.track) == nil}
		return lite.TrackInfo{Info: info}, err
	}
	if err := p.awaitTrack(subscription); err != nil {
		return lite.TrackInfo{}, err
	}
	stream, r, err := p.request(lite.TrackRequest{Path: p.life.path, Track: p.track}.Append(nil))
	if err != nil {
		return lite.TrackInfo{}, err
	}
	info, err := r.TrackInfo()
	_ = stream.Close()
	stream.Stop(transport.Code(lite.CodeCancel))
	return info, err
}

// awaitTrailing waits for groups that the subscription's FIN overtook. end is the
// number that the publisher said it would stop before, if it said.
func (p *pull) awaitTrailing(end lite.Bound) {
	const unannounced = 200 * time.Millisecond
	last, known := end.Seq()
	quiet, limit := time.After(unannounced), time.After(trailing)
	for expecting := true; ; {
		p.life.gate.Lock()
		open := len(p.open)
		expecting = expecting && (!known || p.next < last)
		overtaking := unannounced - time.Since(p.rose) // the last group may have overtaken others too
		p.life.gate.Unlock()
		var overtaken <-chan time.Time
		if overtaking > 0 && p.life.session.Session.Context().Err() == nil {
			overtaken = time.After(overtaking)
		} else if open == 0 && !expecting {
			return
		}
		select {
		case <-p.settled:
		case <-overtaken:
		case <-quiet:
			expecting = known
		case <-p.life.session.Session.Context().Done():
			if expecting = false; open > 0 {
				// Its reader is about to find out whether the group came whole.
				select {
				case <-p.settled:
				case <-limit:
					return
				}
			}
		case <-limit:
			return
		case <-p.ctx.Done():
			return
		}
	}
}

// receive passes a group to the core, and returns the code to stop its stream with.
func (p *pull) receive(stream transport.RecvStream, header lite.GroupHeader, turn turn) lite.Code {
	seq := header.Seq
	p.wait.end()
	p.setInVain(time.Time{})
	p.show()
	select {
	case <-p.informed:
	default:
		stream.Postpone() // the track's info may be behind this group
		select {
		case <-p.informed:
		case <-p.ctx.Done():
			return lite.CodeCancel
		}
	}
	came := time.Now()
	isEvent := p.holdsEvents()
	if !isEvent {
		turn.leave()
	}
	waited := isEvent && turn.await(p.ctx, stream, p, seq)
	began := false
	var stamps stampReader
	p.life.tell(func(ingest contract.Ingest) {
		if began = !p.over && p.open[seq] == nil; began {
			p.makeRoom(ingest)
			if _, known := p.life.running[p.track]; !p.isState && (known || len(p.life.running) < maxRefused) {
				p.life.running[p.track] = true
			}
			if p.open[seq] = stream; seq >= p.next {
				p.next, p.rose = seq+1, time.Now()
			}
			stamps = p.chooseStamps(ingest)
			ingest.Begin(p.track, seq)
			if b := header.Birth; b.Now > 0 {
				// No birth lies ahead, and one that is older than any budget is only that.
				epoch := p.life.session.Epoch
				ingest.Born(p.track, seq, epoch.Add(min(b.Now, time.Since(epoch))-min(b.Age, time.Hour)), b.Cover)
			} else if waited {
				ingest.Born(p.track, seq, came, 0)
			}
		}
	})
	if !began {
		return lite.CodeLimit
	}
	err := p.readFrames(stream, seq, stamps, func() {
		if isEvent {
			turn.begin(p, seq)
		}
	})
	p.life.tell(func(ingest contract.Ingest) {
		if p.open[seq] != stream {
			return
		}
		delete(p.open, seq)
		if err == nil {
			ingest.End(p.track, seq)
		} else {
			ingest.Abort(p.track, seq)
		}
	})
	select {
	case p.settled <- struct{}{}:
	default:
	}
	if errors.Is(err, ErrLimit) || errors.Is(err, lite.ErrFrameTooLarge) {
		err = fmt.Errorf("channel %q, track %q, group %d: %w", p.life.channel, p.track, seq, err)
		if s := p.life.session; p.track == catalog.Track || s.isLibrary() || !p.life.Content(p.track).Aside() {
			s.Fail(err)
		} else if p.life.toldOversize.CompareAndSwap(false, true) {
			s.Log.Warn("dropping the groups of an unlisted track that are over a limit", "source", s.Name, "reason", err.Error())
		}
		return lite.CodeLimit
	}
	return lite.CodeCancel
}

// holdsEvents reports whether the core takes the track for one of events.
func (p *pull) holdsEvents() (events bool) {
	p.life.tell(func(ingest contract.Ingest) {
		sorter, ok := ingest.(contract.Sorter)
		events = ok && sorter.HoldsEvents(p.track)
	})
	return events
}

// makeRoom gives up the lowest open group if there are too many. It needs life.gate.
func (p *pull) makeRoom(ingest contract.Ingest) {
	if len(p.open) < maxOpenGroups {
		return
	}
	lowest := slices.Min(slices.Collect(maps.Keys(p.open)))
	p.open[lowest].Stop(transport.Code(lite.CodeLimit))
	delete(p.open, lowest)
	ingest.Abort(p.track, lowest)
}

// readFrames returns nil only if the stream finished between two frames. It calls begun after the first.
func (p *pull) readFrames(stream transport.RecvStream, seq media.Seq, stamps stampReader, begun func()) error {
	s := p.life.session
	r := lite.NewReader(stream, s.Version)
	var total int
	var stamp int64
	for count := 1; ; count++ {
		delta, size, err := r.FrameHeader()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if total += size; total > media.MaxGroup || count > media.MaxGroupFrames {
			return fmt.Errorf("%w: a group may have %d bytes and %d frames", ErrLimit, media.MaxGroup, media.MaxGroupFrames)
		}
		if s.Version < lite.V05 && stamps == nil {
			delta = time.Since(s.started).Microseconds() - stamp
			stamp += delta
		}
		frame, err := s.readFrame(stream, r, delta, size)
		if err != nil {
			return err
		}
		if stamps != nil {
			frame, stamp = restamp(frame, stamps, stamp)
		}
		if p.track == catalog.Track {
			p.life.listings.take(frame, s.Version)
		}
		if s.library.Load() {
			s.Heard()
		}
		p.life.tell(func(ingest contract.Ingest) {
			if p.open[seq] == stream {
				ingest.Frame(p.track, seq, frame)
			}
		})
		if count == 1 {
			begun()
		}
	}
}

// readFrame reads a frame's payload. Until that is whole no cache counts it, so the relay does.
func (s *Session) readFrame(stream transport.RecvStream, r *lite.Reader, delta int64, size int) (media.Frame, error) {
	if size > smallFrame {
		release := s.Origin.Reserve(s.owner, size, func() { stream.Stop(transport.Code(lite.CodeLimit)) })
		defer release()
	}
	return r.FrameBody(delta, size)
}
