package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode"

	"github.com/hitless/hitless/internal/format/lite"
	"github.com/hitless/hitless/internal/format/media"
)

// PublisherConfig configures a Publisher. Relays and Channel are required.
type PublisherConfig struct {
	Mesh
	Channel string
	// Source names this source. The two of a pair need different names; empty
	// means a random one.
	Source string
	// Cost ranks sources: the mesh plays the cheapest that works.
	Cost uint32
	// Slate makes it the channel's slate, in place of Source and Cost. Viewers get its groups only while no real source
	// supplies any, and only if they have the numbers that Timeline gives. It is off because a real source must not
	// yield so. Turn it on for what viewers should see in an outage. See docs/slate.md and journal/slate.md.
	Slate bool
}

// Slate is the Source of a Group that comes from the channel's slate.
const Slate = media.Slate

// Publisher is one source of a channel. No write waits for the network.
type Publisher struct {
	lateness lateness

	cfg     PublisherConfig
	process uint64          // random: it tells relays which connections are this Publisher's
	running context.Context // its cause is why the publisher stopped
	stop    context.CancelCauseFunc
	done    chan struct{} // closed once the connections are too
	taken   chan struct{} // see Accepted
	keeper  *keeper

	mu      sync.Mutex
	tracks  map[string]*Track
	added   broadcast // a track was added
	serving *uplink   // the one in use, if any
	partner Partner
	tokens  tokens
	closing chan struct{} // closed by Close

	furthest atomic.Pointer[Count]
	timeline atomic.Pointer[heardTimeline]
	take     atomic.Pointer[string] // the last lite.NoticeTake's text
	paired   atomic.Bool            // a relay has told of another source
	counts   atomic.Uint32          // that have been ended, by AbortCount or Recount

	flushed bool // a relay knows of the clean finish; read only after done
}

// NewPublisher starts connecting and returns at once. It fails only on a bad config.
func NewPublisher(cfg PublisherConfig) (*Publisher, error) {
	relays, err := cfg.prepare()
	cfg.Channel = media.CleanPath(cfg.Channel)
	if cfg.Slate {
		cfg.Source = Slate
	}
	cfg.Source = cmp.Or(cfg.Source, "source-"+strings.ToLower(rand.Text()[:8]))
	err = cmp.Or(err, checkName("channel", cfg.Channel, media.MaxPath), checkName("source", cfg.Source, media.MaxName))
	if most := media.MaxPath - len(media.SlatePath("")); cfg.Slate && len(cfg.Channel) > most {
		err = fmt.Errorf("a channel with a slate may have a name of only %d bytes", most)
	} else if strings.ContainsFunc(cfg.Source, unicode.IsControl) { // every relay would refuse it, each time
		err = fmt.Errorf("the source's name %q has a control character", cfg.Source)
	} else if cfg.Source != strings.TrimSpace(cfg.Source) {
		err = fmt.Errorf("the source's name %q starts or ends with a space", cfg.Source)
	}
	if cfg.Source == Slate && !cfg.Slate {
		err = fmt.Errorf("the name %q is kept for a channel's slate; give this source another", Slate)
	}
	if cfg.Channel == lite.NoticePath {
		err = fmt.Errorf("the channel name %q is reserved for relays", cfg.Channel)
	}
	if err != nil {
		return nil, err
	}
	p := &Publisher{cfg: cfg, tokens: tokens{latest: cfg.Token, taken: cfg.Token}, process: uint64(seed())<<32 | uint64(seed()), tracks: map[string]*Track{}, done: make(chan struct{}), taken: make(chan struct{}), closing: make(chan struct{})}
	p.running, p.stop = context.WithCancelCause(context.Background())
	p.keeper = newKeeper(p, relays)
	go p.keeper.run()
	return p, nil
}

// AddTrack adds a track.
func (p *Publisher) AddTrack(cfg TrackConfig) (*Track, error) {
	t, err := newTrack(p, cfg)
	if err != nil {
		return nil, err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	switch err := p.writable(); {
	case err != nil:
		return nil, err
	case p.tracks[cfg.Name] != nil:
		return nil, fmt.Errorf("track %q exists already", cfg.Name)
	case len(p.tracks) == media.MaxTracks:
		return nil, fmt.Errorf("a channel may have %d tracks", media.MaxTracks)
	}
	p.tracks[cfg.Name] = t
	p.added.signal()
	return t, nil
}

// awaitsRequest reports whether a relay may be about to ask for the groups of a new track.
func (p *Publisher) awaitsRequest(announced time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, t := range p.tracks {
		if t.awaitsRequest(announced) {
			return true
		}
	}
	return false
}

func (p *Publisher) serve(u *uplink) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.serving = u
}

// Source returns the source's name.
func (p *Publisher) Source() string { return p.cfg.Source }

// Relay returns the URL of the relay in use, or "" while there is none.
func (p *Publisher) Relay() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.serving == nil {
		return ""
	}
	return urlOf(p.serving.relay)
}

// Accepted is closed when a relay has first taken the source: its token, its channel and its name.
func (p *Publisher) Accepted() <-chan struct{} { return p.taken }

// Done is closed when the publisher has stopped; Err then says why.
func (p *Publisher) Done() <-chan struct{} { return p.running.Done() }

// Err returns nil while the publisher runs, and then ErrClosed, ErrReplaced or ErrRefused.
func (p *Publisher) Err() error { return context.Cause(p.running) }

func (p *Publisher) writable() error {
	if err := p.Err(); err != nil || !isClosed(p.closing) {
		return err
	}
	return ErrClosed
}

// Close finishes cleanly: it aborts unfinished groups, waits until the finished
// ones are sent or ctx is done, and until a relay has told the mesh that this source has ended.
// It returns an error if no relay could be told, and looks for one for 10 s at most.
func (p *Publisher) Close(ctx context.Context) error {
	p.mu.Lock()
	if !isClosed(p.closing) {
		close(p.closing)
		for _, t := range p.tracks {
			t.Abort()
		}
	}
	p.mu.Unlock()
	defer context.AfterFunc(ctx, func() { p.stop(ErrClosed) })()
	<-p.done
	if p.flushed {
		return nil
	}
	return fmt.Errorf("no relay was told that the source has finished: %w", cmp.Or(ctx.Err(), p.Err()))
}

// Abort stops as a crash would: viewers are never told that the channel ended.
func (p *Publisher) Abort() {
	p.stop(ErrClosed)
	<-p.done
}

// AbortCount is Abort for a source whose times have gone back. It tells the relay that the next
// publisher of this name counts afresh, which would otherwise be taken for late, for 20 s.
func (p *Publisher) AbortCount() {
	p.counts.Add(1)
	p.Abort()
}

// Recount is for a source that must take lower numbers and stay on the air. It drops the groups that it has,
// ends its count as AbortCount does, and connects again. Each track may then begin at any number.
func (p *Publisher) Recount() {
	p.keeper.update(func(now time.Time) {
		p.counts.Add(1)
		p.keeper.startOver(now)
		p.mu.Lock()
		defer p.mu.Unlock()
		for _, t := range p.tracks {
			t.recount()
		}
	})
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// broadcast wakes those who wait for a change. Its owner does the locking.
type broadcast struct{ c chan struct{} }

func (b *broadcast) wait() <-chan struct{} {
	if b.c == nil {
		b.c = make(chan struct{})
	}
	return b.c
}

func (b *broadcast) signal() {
	if b.c != nil {
		close(b.c)
		b.c = nil
	}
}
