package record

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/hitless/hitless/client"
	"github.com/hitless/hitless/internal/format/catalog"
	"github.com/hitless/hitless/internal/format/media"
)

// lingering is how long a track that has left the catalog is still watched, since its last groups may be on their way.
const lingering = 5 * time.Second

// A recorder asks for the groups from where its recording left off. If none comes within resumeWait the channel
// may have a new count, so it asks from earliestGroup, which brings all that is within its budget.
const resumeWait, earliestGroup = 3 * time.Second, 1

var errNoRelay = errors.New("no relay can be reached")

// watch feeds the channel until ctx is done. It calls refused each time that the relays refuse it before they have ever answered.
func (c *channel) watch(ctx context.Context, mesh client.Mesh, refused func(error)) error {
	mesh.Logger = c.log
	c.health.watching(errNoRelay)
	for pause, answered := time.Second, false; ; pause = min(2*pause, 30*time.Second) {
		f := &follower{channel: c, tracks: map[string]*followed{}, events: make(chan event), connected: map[int]bool{}}
		f.from, f.began = c.leftOff(ctx), time.Now()
		var err error
		if f.watcher, err = client.NewWatcher(client.WatcherConfig{Mesh: mesh, Trace: f.trace}); err != nil {
			return err
		}
		err = f.follow(ctx)
		f.watcher.Close()
		if ctx.Err() != nil {
			return nil
		}
		f.note(func() { f.failed = true })
		c.health.watching(err)
		if answered = answered || len(f.tracks) > 1; !answered && errors.Is(err, client.ErrRefused) {
			refused(fmt.Errorf("%s: %w", c.name, err))
		}
		if f.heard {
			pause = time.Second
		}
		c.log.Error("cannot record the channel", "error", err, "retry", pause)
		if !sleep(ctx, pause) {
			return nil
		}
	}
}

// leftOff returns the channel's number for one of the last groups that are saved, or 0. Relays may still have those since.
func (c *channel) leftOff(ctx context.Context) uint64 {
	ctx, cancel := context.WithTimeout(ctx, resumeWait)
	defer cancel()
	newest, err1 := c.newest(ctx)
	known, err2 := c.listedRuns.current(ctx, 0)
	if err1 != nil || err2 != nil {
		return earliestGroup
	} else if len(known) == 0 || newest.number < known.lastCount()[0].Number {
		return 0
	}
	r := known[known.of(newest.number)]
	return uint64(max(r.Seq+newest.number-r.Number, trailing+1) - trailing)
}

// A follower keeps a subscription to each track of the latest catalog.
type follower struct {
	*channel
	watcher *client.Watcher
	tracks  map[string]*followed
	events  chan event
	from    uint64 // see leftOff
	began   time.Time

	mu            sync.Mutex
	connected     map[int]bool
	heard, failed bool // a relay has answered; the watcher is no more
}

type followed struct {
	sub      *client.Subscription
	label    catalog.Label // that the catalog gives it
	began    time.Time
	resuming bool      // it has asked for the past, and has had nothing yet
	unlisted time.Time // when the catalog dropped it, if it has
	strayed  bool      // it has had another language than the catalog's, which it would keep
	renewals int       // for that reason, since it last had the catalog's
}

type event struct {
	track string
	sub   *client.Subscription
	client.Event
	err error
}

func (f *follower) trace(t client.Trace) {
	switch t.Kind {
	case client.TraceConnected:
		f.note(func() { f.connected[t.Conn] = true })
	case client.TraceDisconnected:
		f.note(func() { delete(f.connected, t.Conn) })
	}
}

// note makes a change to what is known of the relays, and passes it on. A connection alone does not end a refusal.
func (f *follower) note(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch change(); {
	case f.failed, !f.heard && f.health.blind() != nil && !errors.Is(f.health.blind(), errNoRelay):
	case len(f.connected) == 0:
		f.health.watching(errNoRelay)
	default:
		f.health.watching(nil)
	}
}

func (f *follower) follow(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	err := f.subscribe(ctx, catalog.Track)
	for tick := time.Tick(time.Second); err == nil; {
		select {
		case e := <-f.events:
			if t := f.tracks[e.track]; t != nil && t.sub == e.sub {
				err = f.handle(ctx, e, t)
			}
		case <-tick:
			err = f.review(ctx)
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

// subscribe takes the place of any subscription that the track has.
func (f *follower) subscribe(ctx context.Context, name string) error {
	// With the longest budget, a relay makes up for what a move, a stall or a restart has missed.
	t, options := f.tracks[name], client.SubscribeOptions{Budget: media.MaxBudget, Age: client.AtOnce, Sparse: name == catalog.CueTrack}
	if t != nil {
		if t.sub.Close(); t.resuming {
			options.Start = earliestGroup
		}
	} else if t = new(followed); name != catalog.Track && !options.Sparse && time.Since(f.began) < troubleAfter {
		options.Start = f.from
	}
	sub, err := f.watcher.Subscribe(f.name, name, options)
	if err != nil {
		return err
	}
	t.sub, t.began, t.resuming, t.strayed, f.tracks[name] = sub, time.Now(), options.Start > earliestGroup, false, t
	go func() {
		for e := (event{track: name, sub: sub}); e.err == nil; {
			e.Event, e.err = sub.Next(ctx)
			select {
			case f.events <- e:
			case <-ctx.Done():
			}
		}
	}()
	return nil
}

func (f *follower) handle(ctx context.Context, e event, t *followed) error {
	if errors.Is(e.err, client.ErrRenumbered) {
		return f.subscribe(ctx, e.track)
	}
	if e.err == nil && !f.heard {
		f.note(func() { f.heard = true })
	}
	switch got := e.Event.(type) {
	case client.Signal:
		if e.track != catalog.Track || len(f.tracks) == 1 {
			f.log.Warn(got.Kind.String(), "track", e.track, "detail", got.Detail)
		}
	case *client.Group:
		if e.track == catalog.Track {
			return f.catalog(ctx, got)
		}
		t.resuming = false
		f.Group(e.track, got)
		if known := f.channel.tracks[e.track]; known != nil && known.header != nil {
			if t.strayed = !known.header.label.Fits(t.label); !t.strayed {
				t.renewals = 0
			}
		}
	}
	return e.err
}

// catalog follows a new one. A subscription keeps the language that it began with, so a name that has another needs a new one.
func (f *follower) catalog(ctx context.Context, g *client.Group) error {
	if len(g.Frames) == 0 {
		return nil
	}
	list, err := catalog.Parse(g.Frames[0].Payload)
	if err != nil {
		f.warn("cannot read the catalog", "error", err)
		return nil
	}
	wanted := f.Tracks(list)
	for name, t := range f.tracks {
		if slices.Contains(wanted, name) || name == catalog.Track {
			t.unlisted = time.Time{}
		} else if t.unlisted.IsZero() {
			t.unlisted = time.Now()
		}
	}
	f.drop(media.MaxTracks - 1 - len(wanted))
	for _, name := range wanted {
		r, _ := list.Rendition(name)
		if t := f.tracks[name]; t == nil || !t.label.Fits(r.Label()) {
			if err := f.subscribe(ctx, name); err != nil {
				return err
			}
		}
		if t := f.tracks[name]; r.Language != "" || t.label.Role != r.Label().Role {
			t.label = r.Label()
		}
	}
	return nil
}

// drop ends the tracks that have lingered, and all but so many of those that still do.
func (f *follower) drop(room int) {
	for name, t := range f.tracks {
		if t.unlisted.IsZero() {
			continue
		}
		if room--; room < 0 || time.Since(t.unlisted) > lingering {
			t.sub.Close()
			delete(f.tracks, name)
			delete(f.channel.tracks, name)
		}
	}
}

// review also begins anew with a listed track that has another language, no past to resume from, or no groups while others have.
func (f *follower) review(ctx context.Context) error {
	f.drop(media.MaxTracks)
	missing := f.health.missingTracks()
	for name, t := range f.tracks {
		strayed := t.strayed && t.unlisted.IsZero() && time.Since(t.began) > time.Second<<min(t.renewals, 10)
		if strayed {
			t.renewals++
		}
		if strayed || t.resuming && time.Since(t.began) > resumeWait || slices.Contains(missing, name) && time.Since(t.began) > media.MaxBudget {
			if err := f.subscribe(ctx, name); err != nil {
				return err
			}
		}
	}
	return nil
}
